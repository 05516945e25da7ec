//! Selection of the parts of a payload that a read returns.

use serde_json::Value;

use crate::{PathStep, Payload, PayloadSelector};

impl PayloadSelector {
    /// Returns `None` only for `PayloadSelector::None`.
    pub fn project_payload(&self, payload: &Payload) -> Option<Payload> {
        match self {
            Self::None => None,
            Self::All => Some(payload.clone()),
            Self::Include(paths) | Self::Exclude(paths) => {
                let mut root = Value::Object(payload.to_object());
                let paths: Vec<_> = paths.iter().map(|path| path.steps.as_slice()).collect();
                project_value(&mut root, &paths, matches!(self, Self::Include(_)));
                root.as_object().map(Payload::from_object)
            }
        }
    }
}

/// Removes the unselected descendants of `value`, to which `paths` are relative, and returns
/// whether `value` itself is kept. A container on an included path is kept even if it is empty.
fn project_value(value: &mut Value, paths: &[&[PathStep]], is_inclusion: bool) -> bool {
    let project_child = |child: &mut Value, matches_step: &dyn Fn(&PathStep) -> bool| {
        let suffixes: Vec<_> = paths
            .iter()
            .filter_map(|path| path.split_first())
            .filter_map(|(step, suffix)| matches_step(step).then_some(suffix))
            .collect();
        if suffixes.is_empty() {
            !is_inclusion
        } else if suffixes.iter().any(|suffix| suffix.is_empty()) {
            is_inclusion
        } else {
            project_value(child, &suffixes, is_inclusion)
        }
    };
    match value {
        Value::Object(object) => object.retain(|key, child| {
            project_child(
                child,
                &|step| matches!(step, PathStep::Key(name) if name == key),
            )
        }),
        Value::Array(elements) => {
            let mut next_index = 0;
            elements.retain_mut(|child| {
                let steps = [PathStep::EveryElement, PathStep::Index(next_index)];
                next_index += 1;
                project_child(child, &|step| steps.contains(step))
            });
        }
        _ => return !is_inclusion,
    }
    true
}
