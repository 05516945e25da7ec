//! Converts the JSON text of a payload to protobuf without building a tree of values.
//! See `journal/decisions/grpc-responses.md`.

use std::fmt;

use liveshard_model::Payload;
use prost::encoding::{WireType, bool, double, encode_key, encode_varint, int64};
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

/// The field numbers of a map entry.
const KEY_TAG: u32 = 1;
const VALUE_TAG: u32 = 2;
/// The field number of `Struct.fields` and of `ListValue.values`.
const ELEMENT_TAG: u32 = 1;
/// The field numbers of `Value`.
const NULL_TAG: u32 = 1;
const DOUBLE_TAG: u32 = 2;
const INTEGER_TAG: u32 = 3;
const STRING_TAG: u32 = 4;
const BOOL_TAG: u32 = 5;
const STRUCT_TAG: u32 = 6;
const LIST_TAG: u32 = 7;

/// Appends `payload` to the encoded `message`, as its field `tag` of type `map<string, Value>`.
pub fn append_payload(message: &mut Vec<u8>, tag: u32, payload: &Payload) {
    serde_json::Deserializer::from_slice(payload.as_bytes())
        .deserialize_map(MapWriter(message, tag))
        .expect("a payload holds a JSON object");
}

/// Appends the length-delimited field `tag`, unless `write_content` returns `None`.
fn write_field<E>(
    buffer: &mut Vec<u8>,
    tag: u32,
    write_content: impl FnOnce(&mut Vec<u8>) -> Result<Option<()>, E>,
) -> Result<Option<()>, E> {
    let field_offset = buffer.len();
    encode_key(tag, WireType::LengthDelimited, buffer);
    // Most lengths take one byte.
    buffer.push(0);
    let content_offset = buffer.len();
    if write_content(buffer)?.is_none() {
        buffer.truncate(field_offset);
        return Ok(None);
    }
    match buffer.len() - content_offset {
        length @ ..128 => buffer[content_offset - 1] = length as u8,
        length => {
            let mut varint = Vec::new();
            encode_varint(length as u64, &mut varint);
            buffer.splice(content_offset - 1..content_offset, varint);
        }
    }
    Ok(Some(()))
}

/// Writes the entries of an object under the given field number.
struct MapWriter<'a>(&'a mut Vec<u8>, u32);

impl<'de> Visitor<'de> for MapWriter<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let mut write_entry = |buffer: &mut Vec<u8>| {
            if map.next_key_seed(ValueWriter(buffer, KEY_TAG))?.is_none() {
                return Ok(None);
            }
            write_field(buffer, VALUE_TAG, |buffer| {
                map.next_value_seed(ValueWriter(buffer, STRING_TAG))
                    .map(Some)
            })
        };
        while write_field(self.0, self.1, &mut write_entry)?.is_some() {}
        Ok(())
    }
}

/// Writes the content of a `Value`, or a key. Holds the field number of a string.
struct ValueWriter<'a>(&'a mut Vec<u8>, u32);

impl<'de> DeserializeSeed<'de> for ValueWriter<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ValueWriter<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        int64::encode(NULL_TAG, &0, self.0);
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        bool::encode(BOOL_TAG, &value, self.0);
        Ok(())
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        int64::encode(INTEGER_TAG, &value, self.0);
        Ok(())
    }

    fn visit_u64<E: serde::de::Error>(self, value: u64) -> Result<(), E> {
        match i64::try_from(value) {
            Ok(value) => self.visit_i64(value),
            Err(_) => self.visit_f64(value as f64),
        }
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        double::encode(DOUBLE_TAG, &value, self.0);
        Ok(())
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        encode_key(self.1, WireType::LengthDelimited, self.0);
        encode_varint(text.len() as u64, self.0);
        self.0.extend_from_slice(text.as_bytes());
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let mut write_element =
            |buffer: &mut Vec<u8>| elements.next_element_seed(ValueWriter(buffer, STRING_TAG));
        let write_list = |buffer: &mut Vec<u8>| {
            while write_field(buffer, ELEMENT_TAG, &mut write_element)?.is_some() {}
            Ok(Some(()))
        };
        write_field(self.0, LIST_TAG, write_list).map(drop)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<(), A::Error> {
        let write_struct =
            |buffer: &mut Vec<u8>| MapWriter(buffer, ELEMENT_TAG).visit_map(map).map(Some);
        write_field(self.0, STRUCT_TAG, write_struct).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use qdrant_client::qdrant as proto;
    use serde_json::json;

    use super::*;

    #[test]
    fn encoding_decodes_to_the_values_of_the_client_library() {
        // These lengths cross the sizes of a varint at each level of nesting.
        let lengths = (0..140).chain(16_340..16_390);
        let payloads = lengths.map(|length| {
            let text = "x".repeat(length);
            json!({
                "": null,
                "quote\"é\n": ["tab\t\u{1f600}", "", true, false, [], {}, [[null]]],
                "numbers": [0, -1, i64::MIN, i64::MAX, u64::MAX, 0.0, -0.5, 1e300],
                &text: {"nested": [{"text": text}, 1], "last": 2},
            })
        });
        for object in payloads.chain([json!({})]) {
            let payload = Payload::from_object(object.as_object().unwrap());
            let mut message = Vec::new();
            append_payload(&mut message, ELEMENT_TAG, &payload);
            let decoded = proto::Struct::decode(&message[..]).unwrap();
            assert_eq!(decoded.fields, payload.parse_object());
        }
    }
}
