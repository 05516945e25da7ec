//! `#[serde(with)]` for an `Option` of a struct that has tagged fields, within a positional type.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Tagged, has_positional_encoding};

/// postcard encodes the first two variants like an `Option`.
#[derive(Serialize, Deserialize)]
enum StoredOption<T, Content> {
    None,
    Positional(T),
    Tagged(Content),
}

pub fn serialize<T: Serialize, S: Serializer>(
    option: &Option<T>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let stored = match option {
        None => StoredOption::None,
        Some(value) if has_positional_encoding(value) => StoredOption::Positional(value),
        Some(value) => StoredOption::Tagged(Tagged(value)),
    };
    stored.serialize(serializer)
}

pub fn deserialize<'de, T: Deserialize<'de> + TaggedContent, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(match StoredOption::deserialize(deserializer)? {
        StoredOption::None => None,
        StoredOption::Positional(value) => Some(value),
        StoredOption::Tagged(content) => Some(T::from_content(content).map_err(D::Error::custom)?),
    })
}

/// Decodes the byte string of a [`Tagged`] value. Equal ones can share their memory.
pub trait TaggedContent: Sized {
    fn from_content(content: Bytes) -> Result<Self, rmp_serde::decode::Error>;
}
