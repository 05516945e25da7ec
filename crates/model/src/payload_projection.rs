//! Selection of the parts of a payload that a read returns.

use std::cmp::Ordering;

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
                let mut paths: Vec<_> = paths.iter().map(|path| path.steps.as_slice()).collect();
                paths.sort_unstable();
                project_value(&mut root, &[&paths], 0, matches!(self, Self::Include(_)));
                root.as_object().map(Payload::from_object)
            }
        }
    }
}

/// Sorted paths with a common prefix.
type PathGroup<'a> = &'a [&'a [PathStep]];

/// Returns the paths of `groups` whose step at `depth` is equal according to `compare_step`.
fn select_paths<'a>(
    groups: &[PathGroup<'a>],
    depth: usize,
    compare_step: impl Fn(&PathStep) -> Ordering,
) -> impl Iterator<Item = PathGroup<'a>> {
    groups.iter().filter_map(move |paths| {
        let compare_path =
            |path: &[PathStep]| path.get(depth).map_or(Ordering::Less, &compare_step);
        let start = paths.partition_point(|path| compare_path(path).is_lt());
        let end = paths.partition_point(|path| compare_path(path).is_le());
        (start < end).then(|| &paths[start..end])
    })
}

/// Removes the unselected descendants of `value`, which the first `depth` steps of the paths in
/// `groups` select, and returns whether `value` itself is kept. A container on an included path is
/// kept even if it is empty.
fn project_value(
    value: &mut Value,
    groups: &[PathGroup],
    depth: usize,
    is_inclusion: bool,
) -> bool {
    let project_child = |child: &mut Value, groups: Vec<PathGroup>| {
        if groups.is_empty() {
            !is_inclusion
        } else if groups.iter().any(|paths| paths[0].len() == depth + 1) {
            is_inclusion
        } else {
            project_value(child, &groups, depth + 1, is_inclusion)
        }
    };
    match value {
        Value::Object(object) => object.retain(|key, child| {
            let compare_step = |step: &PathStep| match step {
                PathStep::Key(name) => name.cmp(key),
                _ => step.cmp(&PathStep::Key(String::new())),
            };
            project_child(child, select_paths(groups, depth, compare_step).collect())
        }),
        Value::Array(elements) => {
            let mut next_index = 0;
            elements.retain_mut(|child| {
                let steps = [PathStep::EveryElement, PathStep::Index(next_index)];
                next_index += 1;
                let groups = (steps.iter())
                    .flat_map(|expected| select_paths(groups, depth, |step| step.cmp(expected)));
                project_child(child, groups.collect())
            });
        }
        _ => return !is_inclusion,
    }
    true
}
