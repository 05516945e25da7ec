//! `#[serde(with)]` for an `Option` of a struct that has tagged fields, within a positional type.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

use super::{Tagged, has_positional_encoding};

/// postcard encodes the first two variants like an `Option`.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "T: DeserializeOwned"))]
enum StoredOption<T> {
    None,
    Positional(T),
    Tagged(Tagged<T>),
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

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(match StoredOption::deserialize(deserializer)? {
        StoredOption::None => None,
        StoredOption::Positional(value) | StoredOption::Tagged(Tagged(value)) => Some(value),
    })
}
