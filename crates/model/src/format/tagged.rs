//! Embeds MessagePack in postcard, and postcard in MessagePack. Both require cluster version 4.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Encodes `T` as a MessagePack byte string. The field and variant names of a derived encoding are then
/// part of the format, and a new field needs only `#[serde(default)]`.
///
/// `is_human_readable` is true inside it, by which a type distinguishes it from postcard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tagged<T>(pub T);

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut encoder = rmp_serde::Serializer::new(Vec::new())
            .with_struct_map()
            .with_human_readable();
        self.0.serialize(&mut encoder).map_err(ser::Error::custom)?;
        serializer.serialize_bytes(&encoder.into_inner())
    }
}

impl<'de, T: de::DeserializeOwned> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let content = Bytes::deserialize(deserializer)?;
        decode_tagged(&content).map(Self).map_err(de::Error::custom)
    }
}

pub(super) fn decode_tagged<T: de::DeserializeOwned>(
    content: &[u8],
) -> Result<T, rmp_serde::decode::Error> {
    T::deserialize(&mut rmp_serde::Deserializer::from_read_ref(content).with_human_readable())
}

/// Inside [`Tagged`], encodes `T` with postcard unless a tagged field within it is set. Only the
/// structs that contain such a field grow.
pub struct Compact<T>(pub T);

#[derive(Serialize, Deserialize)]
enum Encoding<T> {
    #[serde(rename = "p")]
    Positional(Bytes),
    #[serde(rename = "t")]
    Tagged(T),
}

impl<T: Serialize> Serialize for Compact<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoding = match postcard::to_stdvec(&self.0) {
            Ok(content) => Encoding::Positional(content.into()),
            Err(_) => Encoding::Tagged(&self.0),
        };
        encoding.serialize(serializer)
    }
}

impl<'de, T: de::DeserializeOwned> Deserialize<'de> for Compact<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match Encoding::deserialize(deserializer)? {
            Encoding::Positional(content) => {
                postcard::from_bytes(&content).map_err(de::Error::custom)?
            }
            Encoding::Tagged(value) => value,
        }))
    }
}
