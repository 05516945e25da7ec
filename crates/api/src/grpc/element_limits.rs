//! Limits on the elements of repeated fields, checked before a request is decoded. An empty message
//! has 2 bytes when encoded, and can have over 1,000 when decoded.

use std::collections::BTreeMap;

use liveshard_model::{
    Result,
    limits::{self, Limit},
};
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{Kind, MessageDescriptor};

use crate::requests::estimate_path_bytes;

/// The recursion limit of `prost`.
pub const MAX_MESSAGE_DEPTH: usize = 100;

const OTHER_ELEMENT_COUNT: Limit = Limit {
    name: "the number of conditions, expressions, examples and alias operations in a gRPC request",
    ..limits::FILTER_TERM_COUNT
};

/// The running total of each limit, by its name.
type Totals = BTreeMap<&'static str, usize>;

/// The memory of a decoded field, with its converted form: of a point or a query, of another
/// message, and of a string or an integer.
const LIMITED_ELEMENT_BYTES: usize = 1024;
const MESSAGE_BYTES: usize = 192;
const SCALAR_BYTES: usize = 64;

/// Returns an estimate of the memory that the decoded fields need besides their content. Leaves
/// malformed input to the decoder, which stops at the same position.
pub fn check_element_counts(descriptor: &MessageDescriptor, message: &[u8]) -> Result<usize> {
    count_elements(descriptor, message, 0, &mut Totals::new())
}

/// Returns the last value of the top-level integer field with `field_number`.
pub fn find_integer_field(message: &[u8], field_number: u32) -> Option<u64> {
    decode_varint(&mut find_last_value(
        message,
        field_number,
        WireType::Varint,
    )?)
    .ok()
}

/// Like `find_integer_field`, for a string.
pub fn find_text_field(message: &[u8], field_number: u32) -> Option<&str> {
    let mut value = find_last_value(message, field_number, WireType::LengthDelimited)?;
    let length = decode_varint(&mut value).ok()?;
    str::from_utf8(value.get(..length.try_into().ok()?)?).ok()
}

/// Returns `message` from the last value of a field, which is the one that a decoder keeps.
fn find_last_value(mut message: &[u8], field_number: u32, field_type: WireType) -> Option<&[u8]> {
    let mut value = None;
    while !message.is_empty() {
        let (number, wire_type) = decode_key(&mut message).ok()?;
        if (number, wire_type) == (field_number, field_type) {
            value = Some(message);
        }
        skip_field(wire_type, number, &mut message, DecodeContext::default()).ok()?;
    }
    value
}

/// Returns `None` for the types that are small when decoded.
fn find_limit(element: &MessageDescriptor) -> Option<Limit> {
    match element.name() {
        "DenseVector" | "GeoPoint" | "PointId" | "Value" => None,
        "DiscoverPoints" | "QueryPoints" | "RecommendPoints" | "SearchPoints" => {
            Some(limits::BATCH_QUERY_COUNT)
        }
        "PrefetchQuery" => Some(limits::BATCH_PREFETCH_COUNT),
        "PointsUpdateOperation" => Some(limits::BATCH_OPERATION_COUNT),
        "PointStruct" | "PointVectors" => Some(limits::BATCH_POINT_COUNT),
        _ => Some(OTHER_ELEMENT_COUNT),
    }
}

fn count_elements(
    descriptor: &MessageDescriptor,
    mut message: &[u8],
    depth: usize,
    totals: &mut Totals,
) -> Result<usize> {
    let mut byte_count = 0;
    while depth < MAX_MESSAGE_DEPTH
        && let Some((number, content)) = take_delimited_field(&mut message)
    {
        let Some(field) = descriptor.get_field(number) else {
            continue;
        };
        byte_count += match field.kind() {
            Kind::Message(element) => {
                let limit = field.is_list().then(|| find_limit(&element)).flatten();
                if let Some(limit) = limit {
                    let total = totals.entry(limit.name).or_default();
                    *total += 1;
                    limit.check_value(*total)?;
                }
                limit.map_or(MESSAGE_BYTES, |_| LIMITED_ELEMENT_BYTES)
                    + count_elements(&element, content, depth + 1, totals)?
            }
            Kind::Int64 => SCALAR_BYTES * content.iter().filter(|&&byte| byte < 0x80).count(),
            Kind::String if descriptor.name() != "Value" => {
                SCALAR_BYTES + estimate_path_bytes(content)
            }
            _ => SCALAR_BYTES,
        };
    }
    Ok(byte_count)
}

/// Returns the number and the content of the next length-delimited field.
fn take_delimited_field<'a>(message: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    while !message.is_empty() {
        let (number, wire_type) = decode_key(message).ok()?;
        if wire_type == WireType::LengthDelimited {
            let byte_count = decode_varint(message).ok()?.try_into().ok()?;
            return Some((number, message.split_off(..byte_count)?));
        }
        skip_field(wire_type, number, message, DecodeContext::default()).ok()?;
    }
    None
}
