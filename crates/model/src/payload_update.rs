//! Application of payload updates. Replicas apply them independently, so the result, including
//! its key order, depends only on the update and the stored payload.

use serde_json::Value;

use crate::{JsonObject, JsonPath, PathStep, Payload, PayloadUpdate, Result, limits};

impl PayloadUpdate {
    /// Fails with `Error::OutOfRange` if the updated payload could exceed its size limit. Merges
    /// accumulate, and a key with `[]` copies the new values into every element of an array.
    pub fn check_result_size(&self, stored: &Payload) -> Result<()> {
        let Self::Merge { payload, key } = self else {
            return Ok(());
        };
        let mut added_byte_count = payload.as_bytes().len();
        if let Some(key) = key {
            // Each key step can add `,"key":{}`, and JSON escapes a byte as at most 6.
            added_byte_count += 6 * (key.to_string().len() + key.steps.len());
            if key.steps.contains(&PathStep::EveryElement) {
                let object = stored.to_object();
                let value_counts = (1..=key.steps.len()).map(|step_count| {
                    let steps = key.steps[..step_count].to_vec();
                    JsonPath { steps }.find_values(&object).len()
                });
                added_byte_count *= value_counts.fold(1, usize::max);
            }
        }
        limits::MERGED_PAYLOAD_BYTE_COUNT.check_value(stored.as_bytes().len() + added_byte_count)
    }

    /// Returns the updated payload. The update must have passed validation and
    /// `check_result_size`.
    pub fn apply_to_payload(&self, stored: &Payload) -> Payload {
        match self {
            Self::Replace(payload) => payload.clone(),
            Self::Merge { payload, key } => stored.edit_value(|root| {
                let steps = key.as_ref().map_or(&[][..], |key| &key.steps);
                merge_at_path(root, steps, &payload.to_object());
            }),
            Self::DeleteKeys(keys) => stored.edit_value(|root| {
                keys.iter().for_each(|key| delete_at_path(root, &key.steps));
            }),
        }
    }
}

impl Payload {
    /// `edit_root` must leave the root an object.
    pub(crate) fn edit_value(&self, edit_root: impl FnOnce(&mut Value)) -> Self {
        let mut root = Value::Object(self.to_object());
        edit_root(&mut root);
        Self::from_object(root.as_object().expect("a JSON path starts with a key"))
    }
}

fn coerce_to_object(value: &mut Value) -> &mut JsonObject {
    if !value.is_object() {
        *value = JsonObject::new().into();
    }
    value.as_object_mut().expect("the value is an object")
}

/// Replaces each missing or differently typed value on the path with an empty container. Arrays
/// are never extended, so an index cannot cause a large allocation.
fn merge_at_path(target: &mut Value, steps: &[PathStep], patch: &JsonObject) {
    match steps {
        [] => {
            let object = coerce_to_object(target);
            object.extend(patch.clone());
            object.retain(|key, _| !patch.get(key).is_some_and(Value::is_null));
        }
        [PathStep::Key(key), steps @ ..] => {
            let child = coerce_to_object(target).entry(key).or_insert(Value::Null);
            merge_at_path(child, steps, patch);
        }
        _ if !target.is_array() => *target = Value::Array(Vec::new()),
        [step, steps @ ..] => {
            for child in select_children(target, step) {
                merge_at_path(child, steps, patch);
            }
        }
    }
}

/// A path that ends in an index deletes nothing: removal would shift the later elements, so a
/// client's retry would delete another one.
fn delete_at_path(target: &mut Value, steps: &[PathStep]) {
    match (steps, target) {
        ([], _) => {}
        ([PathStep::Key(key)], Value::Object(object)) => {
            object.shift_remove(key);
        }
        ([PathStep::EveryElement], Value::Array(elements)) => elements.clear(),
        ([step, steps @ ..], target) => {
            for child in select_children(target, step) {
                delete_at_path(child, steps);
            }
        }
    }
}

fn select_children<'a>(value: &'a mut Value, step: &PathStep) -> &'a mut [Value] {
    match step {
        PathStep::Key(key) => value.get_mut(key).map(std::slice::from_mut),
        PathStep::Index(index) => value.get_mut(index).map(std::slice::from_mut),
        PathStep::EveryElement => value.as_array_mut().map(Vec::as_mut_slice),
    }
    .unwrap_or_default()
}
