//! Limits on the elements of repeated fields, checked before a request is decoded. An empty message
//! has 2 bytes when encoded, and can have over 1,000 when decoded.

use std::collections::BTreeMap;

use liveshard_model::{
    Result,
    limits::{self, Limit},
};
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{Kind, MessageDescriptor};

/// The recursion limit of `prost`.
pub const MAX_MESSAGE_DEPTH: usize = 100;

const OTHER_ELEMENT_COUNT: Limit = Limit {
    name: "the number of conditions, expressions, examples and alias operations in a gRPC request",
    ..limits::FILTER_TERM_COUNT
};

/// The running total of each limit, by its name.
type Totals = BTreeMap<&'static str, usize>;

/// Leaves malformed input to the decoder, which stops at the same position.
pub fn check_element_counts(descriptor: &MessageDescriptor, message: &[u8]) -> Result<()> {
    count_elements(descriptor, message, 0, &mut Totals::new())
}

/// Returns `None` for the types that are small when decoded.
fn find_limit(element: &MessageDescriptor) -> Option<Limit> {
    match element.name() {
        "DenseVector" | "GeoPoint" | "PointId" => None,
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
) -> Result<()> {
    while depth < MAX_MESSAGE_DEPTH
        && let Some((number, content)) = take_delimited_field(&mut message)
    {
        if let Some(field) = descriptor.get_field(number)
            && !field.is_map()
            && let Kind::Message(element) = field.kind()
        {
            if field.is_list()
                && let Some(limit) = find_limit(&element)
            {
                let total = totals.entry(limit.name).or_default();
                *total += 1;
                limit.check_value(*total)?;
            }
            count_elements(&element, content, depth + 1, totals)?;
        }
    }
    Ok(())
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
