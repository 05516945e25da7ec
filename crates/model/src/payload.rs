//! Payloads, their updates and their projections.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    JsonPath,
    json_text::{Position, visit_children},
};

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

/// `serde_json` interprets an object that starts with this key as embedded JSON text, so a stored
/// payload that contains the key might not parse again.
pub const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// Estimates the peak memory of parsing the JSON `text` one element at a time.
pub fn estimate_json_string_bytes(text: &[u8]) -> usize {
    2 * text.len()
}

/// Estimates the peak memory of parsing the JSON `text` into a tree of values.
pub fn estimate_json_tree_bytes(text: &[u8]) -> usize {
    let count_bytes = |byte| memchr::memchr_iter(byte, text).count();
    estimate_json_string_bytes(text)
        + 150 * count_bytes(b',')
        + 500 * (count_bytes(b'{') + count_bytes(b'['))
}

/// A JSON object, held as compact text so that it is stored and forwarded without parsing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload(Bytes);

impl Payload {
    pub fn from_object(object: &JsonObject) -> Self {
        Self(
            serde_json::to_vec(object)
                .expect("a JSON object is serializable")
                .into(),
        )
    }

    /// `bytes` must be the checksum-verified result of `as_bytes`.
    pub fn from_stored_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a payload holds JSON text")
    }

    /// Returns the number of members and elements at all depths. An empty container counts as one.
    pub fn count_values(&self) -> usize {
        let (mut value_count, mut is_in_string) = (0, false);
        let mut bytes = self.0.iter();
        while let Some(byte) = bytes.next() {
            match byte {
                b'\\' => _ = bytes.next(),
                b'"' => is_in_string = !is_in_string,
                b',' | b'[' | b'{' if !is_in_string => value_count += 1,
                _ => {}
            }
        }
        value_count
    }

    /// Whether deserialized bytes are a JSON object without [`RESERVED_KEY`], which the other
    /// methods require.
    pub fn is_valid(&self) -> bool {
        // Parsing can remove the key, and encoding removes the escape sequences that can hide it.
        !self.has_reserved_key()
            && serde_json::from_slice(&self.0)
                .is_ok_and(|object| !Self::from_object(&object).has_reserved_key())
    }

    fn has_reserved_key(&self) -> bool {
        let text = String::from_utf8_lossy(&self.0);
        (text.split(RESERVED_KEY).skip(1)).any(|suffix| suffix.starts_with("\":"))
    }

    pub fn to_object(&self) -> JsonObject {
        self.parse_object()
    }

    /// `T` must be able to represent every JSON object.
    pub fn parse_object<T: DeserializeOwned>(&self) -> T {
        serde_json::from_slice(&self.0).expect("a payload holds a JSON object")
    }

    /// Returns the top-level keys for which `is_selected` is true. The others cost no allocation.
    pub fn parse_selected_keys(&self, is_selected: impl Fn(&str) -> bool) -> JsonObject {
        let mut object = JsonObject::new();
        visit_children(self.as_str(), |position, text| {
            if let Position::Key(key) = position
                && is_selected(&key)
            {
                let value = text.parse().expect("a payload holds valid JSON");
                object.insert(key.into_owned(), value);
            }
        });
        object
    }

    /// Returns the JSON text of the value of each of the sorted top-level `keys`.
    pub fn find_value_texts(&self, keys: &[&str]) -> Vec<Option<&str>> {
        let mut texts = vec![None; keys.len()];
        visit_children(self.as_str(), |position, text| {
            if let Position::Key(key) = position
                && let Ok(index) = keys.binary_search(&&*key)
            {
                texts[index] = Some(text);
            }
        });
        texts
    }
}

impl Default for Payload {
    fn default() -> Self {
        Self(Bytes::from_static(b"{}"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PayloadUpdate {
    /// Sets the top-level keys of `payload` in the object at `key`. A null value deletes its key.
    Merge {
        payload: Payload,
        key: Option<JsonPath>,
    },
    /// Replaces the whole payload. An empty payload clears it.
    Replace(Payload),
    DeleteKeys(Vec<JsonPath>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum PayloadSelector {
    #[default]
    None,
    All,
    Include(Vec<JsonPath>),
    Exclude(Vec<JsonPath>),
}
