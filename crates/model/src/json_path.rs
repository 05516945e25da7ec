//! Paths into a payload, such as `a.b`, `a[].b` and `a[1]`.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    Error, JsonObject, Payload, Result,
    json_text::{Position, find_member_text, iterate_element_texts, visit_children},
    limits,
};

/// Starts with a `PathStep::Key`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JsonPath {
    pub steps: Vec<PathStep>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PathStep {
    Key(String),
    Index(usize),
    EveryElement,
}

type TextIterator<'a> = Box<dyn Iterator<Item = &'a str> + Send + 'a>;

impl JsonPath {
    /// Returns the values at this path, in document order. An array at the end of the path is one
    /// value, and a key step does not enter an array.
    pub fn find_values<'a>(&self, object: &'a JsonObject) -> Vec<&'a Value> {
        let mut values = Vec::new();
        if let [PathStep::Key(key), steps @ ..] = self.steps.as_slice()
            && let Some(value) = object.get(key)
        {
            collect_values(value, steps, &mut values);
        }
        values
    }

    /// Visits what `flatten_values` gives for `find_values`, and `None` for each null that it omits.
    /// `top_level_text` is the JSON value of the path's first key. An element is parsed only as far
    /// as an index reads it: an inner array is empty, and an object has only its coordinates.
    pub fn visit_elements(&self, top_level_text: &str, mut visit: impl FnMut(Option<&Value>)) {
        visit_selected_texts(top_level_text, &self.steps[1..], &mut |text| {
            if text.starts_with('[') {
                visit_children(text, |_, child| visit(Some(&parse_element(child))));
            } else {
                visit(Some(&parse_element(text)).filter(|value| !value.is_null()));
            }
        });
    }

    /// Like `find_values`, for the JSON `text` of an object.
    pub(crate) fn iterate_value_texts<'a>(&'a self, text: &'a str) -> TextIterator<'a> {
        let root: TextIterator = Box::new(std::iter::once(text.trim_start()));
        self.steps.iter().fold(root, |texts, step| match step {
            PathStep::Key(key) => Box::new(texts.filter_map(|text| find_member_text(text, key))),
            PathStep::Index(index) => {
                Box::new(texts.filter_map(|text| iterate_element_texts(text).nth(*index)))
            }
            PathStep::EveryElement => Box::new(texts.flat_map(iterate_element_texts)),
        })
    }

    /// Returns what `flatten_values` gives for `find_values`, without a tree of `payload`. Elements
    /// are parsed as in `visit_elements`.
    pub fn iterate_elements<'a>(
        &'a self,
        payload: &'a Payload,
    ) -> impl Iterator<Item = Value> + Send {
        (self.iterate_value_texts(payload.as_str()))
            .filter_map(parse_elements)
            .flatten()
    }

    pub fn validate(&self) -> Result<()> {
        limits::PATH_STEP_COUNT.check_value(self.steps.len())?;
        if !matches!(self.steps[0], PathStep::Key(_)) {
            return Err(Error::InvalidInput(format!(
                "JSON path `{self}` must start with a key"
            )));
        }
        Ok(())
    }
}

fn collect_values<'a>(value: &'a Value, steps: &[PathStep], values: &mut Vec<&'a Value>) {
    let Some((step, steps)) = steps.split_first() else {
        return values.push(value);
    };
    let children = match step {
        PathStep::Key(key) => value.get(key).map(std::slice::from_ref),
        PathStep::Index(index) => value.get(index).map(std::slice::from_ref),
        PathStep::EveryElement => value.as_array().map(Vec::as_slice),
    };
    for child in children.unwrap_or_default() {
        collect_values(child, steps, values);
    }
}

fn visit_selected_texts(text: &str, steps: &[PathStep], visit: &mut impl FnMut(&str)) {
    let Some((step, steps)) = steps.split_first() else {
        return visit(text);
    };
    visit_children(text, |position, child| {
        if position.is_selected_by(step) {
            visit_selected_texts(child, steps, visit);
        }
    });
}

/// Returns `None` for a null, the elements of an array, and every other value itself.
pub(crate) fn parse_elements(text: &str) -> Option<impl Iterator<Item = Value> + Send> {
    let single_value = (!text.starts_with('[')).then_some(text);
    (text != "null").then(|| (iterate_element_texts(text).chain(single_value)).map(parse_element))
}

fn parse_element(text: &str) -> Value {
    if text.starts_with('[') {
        return Value::Array(Vec::new());
    } else if !text.starts_with('{') {
        return text.parse().expect("a payload holds valid JSON");
    }
    let mut object = JsonObject::new();
    visit_children(text, |position, child| {
        if let Position::Key(key) = position
            && matches!(&*key, "lat" | "lon")
            && !child.starts_with('{')
        {
            object.insert(key.into_owned(), parse_element(child));
        }
    });
    Value::Object(object)
}

fn is_unquoted_key_character(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '_' | '-')
}

/// Returns the key at the start of `text` and the text after it.
fn split_key(text: &str) -> Option<(&str, &str)> {
    if let Some(quoted) = text.strip_prefix('"') {
        return quoted.split_once('"');
    }
    let remainder = text.trim_start_matches(is_unquoted_key_character);
    (remainder.len() < text.len()).then(|| text.split_at(text.len() - remainder.len()))
}

fn parse_steps(mut text: &str) -> Option<Vec<PathStep>> {
    let mut steps = Vec::new();
    loop {
        let key;
        (key, text) = split_key(text)?;
        steps.push(PathStep::Key(key.to_owned()));
        while let Some(subscript) = text.strip_prefix('[') {
            let index;
            (index, text) = subscript.split_once(']')?;
            steps.push(match index {
                "" => PathStep::EveryElement,
                _ => PathStep::Index(index.parse().ok()?),
            });
        }
        if text.is_empty() {
            return Some(steps);
        }
        text = text.strip_prefix('.')?;
    }
}

impl FromStr for JsonPath {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        limits::PATH_BYTE_COUNT.check_value(text.len())?;
        let steps = parse_steps(text).ok_or_else(|| {
            Error::InvalidInput(format!(
                "invalid JSON path `{text}`: expected a form such as `a.b`, `a[].b` or `a[1]`, with \
                 double quotes around a key that has characters other than letters, digits, `_` and `-`"
            ))
        })?;
        let path = Self { steps };
        path.validate()?;
        Ok(path)
    }
}

impl fmt::Display for JsonPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (step_index, step) in self.steps.iter().enumerate() {
            let separator = if step_index == 0 { "" } else { "." };
            match step {
                PathStep::Key(key)
                    if !key.is_empty() && key.chars().all(is_unquoted_key_character) =>
                {
                    write!(formatter, "{separator}{key}")?
                }
                PathStep::Key(key) => write!(formatter, "{separator}\"{key}\"")?,
                PathStep::Index(index) => write!(formatter, "[{index}]")?,
                PathStep::EveryElement => formatter.write_str("[]")?,
            }
        }
        Ok(())
    }
}
