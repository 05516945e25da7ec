//! Application of payload updates. Replicas apply them independently, so the result, including
//! its key order, depends only on the update and the stored payload.

use std::collections::BTreeMap;

use crate::{
    PathStep, Payload, PayloadUpdate, Result,
    json_text::{Position, visit_children, write_position},
    limits,
};

impl PayloadUpdate {
    /// Fails with `Error::OutOfRange` if the updated payload could exceed its size limit. Merges
    /// accumulate, and a key with `[]` copies the new values into every element of an array.
    pub fn check_result_size(&self, stored: &Payload) -> Result<()> {
        let Self::Merge { key, .. } = self else {
            return Ok(());
        };
        let mut added_byte_count = self.count_added_bytes();
        if let Some(key) = key
            && self.is_repeated_per_element()
        {
            let mut value_counts = vec![0; key.steps.len()];
            count_values(stored.as_str(), &key.steps, &mut value_counts);
            added_byte_count *= value_counts.into_iter().fold(1, usize::max);
        }
        limits::MERGED_PAYLOAD_BYTE_COUNT.check_value(stored.as_bytes().len() + added_byte_count)
    }

    /// Returns the most that the update adds to a payload, or to each element if its key has `[]`.
    pub fn count_added_bytes(&self) -> usize {
        let key_bytes = match self {
            // Each key step can add `,"key":{}`, and JSON escapes a byte as at most 6.
            Self::Merge { key: Some(key), .. } => 6 * (key.to_string().len() + key.steps.len()),
            _ => 0,
        };
        self.get_value_bytes() + key_bytes
    }

    /// Whether a path of the update has `[]`.
    pub fn is_repeated_per_element(&self) -> bool {
        let paths = match self {
            Self::Merge { key, .. } => key.as_slice(),
            Self::Replace(_) => &[],
            Self::DeleteKeys(keys) => keys,
        };
        (paths.iter()).any(|path| path.steps.contains(&PathStep::EveryElement))
    }

    /// Returns the size of the values that the update sets.
    pub fn get_value_bytes(&self) -> usize {
        match self {
            Self::Merge { payload, .. } | Self::Replace(payload) => payload.as_bytes().len(),
            Self::DeleteKeys(_) => 0,
        }
    }

    /// Returns the updated payload. The update must have passed validation and
    /// `check_result_size`.
    pub fn apply_to_payload(&self, stored: &Payload) -> Payload {
        let capacity = stored.as_bytes().len() + self.get_value_bytes();
        let mut output;
        match self {
            Self::Replace(payload) => return payload.clone(),
            Self::Merge { payload, key } => {
                let steps = key.as_ref().map_or(&[][..], |key| &key.steps);
                output = Vec::with_capacity(capacity);
                merge_at_path(stored.as_str(), steps, payload.as_str(), &mut output);
            }
            Self::DeleteKeys(keys) => {
                let paths: Vec<_> = keys.iter().map(|key| key.steps.as_slice()).collect();
                output = Vec::with_capacity(capacity);
                delete_at_paths(stored.as_str(), &paths, &mut output);
            }
        }
        Payload::from_stored_bytes(output.into_boxed_slice().into())
    }
}

/// Adds the number of values that each prefix of `steps` selects to its element of `counts`.
fn count_values(text: &str, steps: &[PathStep], counts: &mut [usize]) {
    if let [step, steps @ ..] = steps {
        visit_children(text, |position, child| {
            if position.is_selected_by(step) {
                counts[0] += 1;
                count_values(child, steps, &mut counts[1..]);
            }
        });
    }
}

/// Replaces each missing or differently typed value on the path with an empty container. Arrays
/// are never extended, so an index cannot cause a large allocation.
fn merge_at_path(target: &str, steps: &[PathStep], patch: &str, output: &mut Vec<u8>) {
    let brackets = match steps.first() {
        None | Some(PathStep::Key(_)) => "{}",
        Some(_) => "[]",
    };
    let target = match target.starts_with(&brackets[..1]) {
        true => target,
        false => brackets,
    };
    output.push(brackets.as_bytes()[0]);
    if let [step, steps @ ..] = steps {
        let mut is_found = false;
        visit_children(target, |position, child| {
            write_position(&position, output);
            if position.is_selected_by(step) {
                is_found = true;
                merge_at_path(child, steps, patch, output);
            } else {
                output.extend(child.as_bytes());
            }
        });
        if let (false, PathStep::Key(key)) = (is_found, step) {
            write_position(&Position::Key(key.into()), output);
            merge_at_path("null", steps, patch, output);
        }
    } else {
        merge_members(target, patch, output);
    }
    output.push(brackets.as_bytes()[1]);
}

/// Existing keys keep their positions, and new ones follow in the order of `patch`.
fn merge_members(object: &str, patch: &str, output: &mut Vec<u8>) {
    let mut unwritten_values = BTreeMap::new();
    visit_children(patch, |position, value| {
        if let Position::Key(key) = position {
            unwritten_values.insert(key, value);
        }
    });
    for (source, is_stored) in [(object, true), (patch, false)] {
        visit_children(source, |position, value| {
            let Position::Key(key) = &position else {
                unreachable!("both sources are objects");
            };
            let value = match unwritten_values.remove(key) {
                Some(new_value) if new_value != "null" => new_value,
                None if is_stored => value,
                _ => return,
            };
            write_position(&position, output);
            output.extend(value.as_bytes());
        });
    }
}

/// A path that ends in an index deletes nothing: removal would shift the later elements, so a
/// client's retry would delete another one.
fn delete_at_paths(target: &str, paths: &[&[PathStep]], output: &mut Vec<u8>) {
    let text = target.as_bytes();
    if paths.is_empty() || !target.starts_with(['{', '[']) {
        return output.extend(text);
    }
    output.push(text[0]);
    visit_children(target, |position, child| {
        let mut child_paths = Vec::new();
        for path in paths
            .iter()
            .filter(|path| position.is_selected_by(&path[0]))
        {
            match path {
                [PathStep::Index(_)] => {}
                [_] => return,
                _ => child_paths.push(&path[1..]),
            }
        }
        write_position(&position, output);
        delete_at_paths(child, &child_paths, output);
    });
    output.push(text[text.len() - 1]);
}
