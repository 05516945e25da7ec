//! Visits the children of a JSON value in its compact text. A tree of values can take 40 times
//! the memory of that text.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::PathStep;

/// The position of a value in its parent.
pub(crate) enum Position<'a> {
    Key(Cow<'a, str>),
    Index(usize),
}

impl Position<'_> {
    pub fn is_selected_by(&self, step: &PathStep) -> bool {
        match (self, step) {
            (Self::Key(key), PathStep::Key(selected_key)) => key == selected_key,
            (Self::Index(index), PathStep::Index(selected_index)) => index == selected_index,
            (Self::Index(_), PathStep::EveryElement) => true,
            _ => false,
        }
    }
}

/// Calls `visit_child` with the text of each member of an object or element of an array.
pub(crate) fn visit_children<'a>(text: &'a str, visit_child: impl FnMut(Position<'a>, &'a str)) {
    if text.starts_with(['{', '[']) {
        serde_json::Deserializer::from_str(text)
            .deserialize_any(ChildVisitor(visit_child))
            .expect("a payload holds valid JSON");
    }
}

/// Returns the texts of the elements if `text` is an array. Unlike `visit_children`, it lets the
/// caller stop or yield between them.
pub(crate) fn iterate_element_texts(text: &str) -> impl Iterator<Item = &str> + Send {
    let mut remainder = text.strip_prefix('[').unwrap_or("]");
    std::iter::from_fn(move || {
        remainder = remainder.trim_start_matches([',', ' ', '\t', '\n', '\r']);
        if remainder.starts_with(']') {
            return None;
        }
        let child = <&RawValue>::deserialize(&mut serde_json::Deserializer::from_str(remainder));
        let child = child.expect("a payload holds valid JSON").get();
        remainder = &remainder[child.len()..];
        Some(child)
    })
}

/// Returns the text of the value of `key`. As in a parsed object, the last duplicate applies.
pub(crate) fn find_member_text<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    let mut member_text = None;
    visit_children(text, |position, child| {
        if matches!(position, Position::Key(child_key) if child_key == key) {
            member_text = Some(child);
        }
    });
    member_text
}

/// Appends what precedes the next value of the unfinished object or array in `output`.
pub(crate) fn write_position(position: &Position, output: &mut Vec<u8>) {
    if !matches!(output.last(), Some(b'{' | b'[')) {
        output.push(b',');
    }
    if let Position::Key(key) = position {
        serde_json::to_writer(&mut *output, key).expect("a string is serializable");
        output.push(b':');
    }
}

struct ChildVisitor<F>(F);

impl<'de, F: FnMut(Position<'de>, &'de str)> Visitor<'de> for ChildVisitor<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object or array")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        #[derive(Deserialize)]
        struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

        while let Some((Key(key), value)) = members.next_entry::<_, &RawValue>()? {
            self.0(Position::Key(key), value.get());
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        let mut index = 0;
        while let Some(value) = elements.next_element::<&RawValue>()? {
            self.0(Position::Index(index), value.get());
            index += 1;
        }
        Ok(())
    }
}
