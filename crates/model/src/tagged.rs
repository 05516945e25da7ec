//! An encoding with tagged fields, for the metadata of cluster version 4 and later.
//!
//! postcard encodes fields by position, so a released type can never gain one. [`Tagged`] embeds
//! its value as a MessagePack byte string, in which fields and variants are tagged by name. A new
//! field needs only `#[serde(default)]`. See `journal/decisions/tagged-metadata.md`.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Encodes `T` with tagged fields. The field and variant names of `T` are part of the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tagged<T>(pub T);

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&rmp_serde::to_vec_named(&self.0).map_err(ser::Error::custom)?)
    }
}

impl<'de, T: de::DeserializeOwned> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        rmp_serde::from_slice(&Bytes::deserialize(deserializer)?)
            .map(Self)
            .map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize)]
    struct EarlierRecord {
        point_count: u16,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct LaterRecord {
        #[serde(default)]
        name: Option<String>,
        point_count: u64,
    }

    #[test]
    fn added_and_widened_fields_decode_earlier_bytes() {
        let encoded =
            postcard::to_stdvec(&(Tagged(EarlierRecord { point_count: 7 }), "suffix")).unwrap();
        let expected = LaterRecord {
            name: None,
            point_count: 7,
        };
        assert_eq!(
            postcard::from_bytes(&encoded),
            Ok((Tagged(expected), "suffix"))
        );
    }
}
