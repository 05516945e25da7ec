//! The protobuf form of filters. The protobuf decoder bounds their depth at 100 messages.

use std::collections::BTreeSet;

use liveshard_model::{
    Condition, Error, ExactNumber, Filter, GeoArea, GeoPoint, MatchValue, MinShould, Predicate,
    Range, Result, Slice, TextMode,
};
use qdrant_client::qdrant::{self as proto, condition::ConditionOneOf};

use super::values::decode_ids;
use crate::{errors::require_field, requests::build_field_condition};

pub fn decode_optional_filter(filter: Option<proto::Filter>) -> Result<Filter> {
    decode_filter(filter.unwrap_or_default())
}

pub fn decode_filter(filter: proto::Filter) -> Result<Filter> {
    let min_should = match filter.min_should {
        Some(clause) => Some(MinShould {
            conditions: decode_conditions(clause.conditions)?,
            min_count: clause.min_count as usize,
        }),
        None => None,
    };
    Ok(Filter {
        must: decode_conditions(filter.must)?,
        should: decode_conditions(filter.should)?,
        must_not: decode_conditions(filter.must_not)?,
        min_should,
    })
}

fn decode_conditions(conditions: Vec<proto::Condition>) -> Result<Vec<Condition>> {
    conditions.into_iter().map(decode_condition).collect()
}

pub fn decode_condition(condition: proto::Condition) -> Result<Condition> {
    Ok(
        match require_field(condition.condition_one_of, "condition_one_of")? {
            ConditionOneOf::Field(field) => decode_field_condition(field)?,
            ConditionOneOf::IsEmpty(field) => Condition::Field {
                key: field.key.parse()?,
                predicate: Predicate::IsEmpty,
            },
            ConditionOneOf::IsNull(field) => Condition::Field {
                key: field.key.parse()?,
                predicate: Predicate::IsNull,
            },
            ConditionOneOf::HasId(condition) => Condition::HasId(decode_ids(condition.has_id)?),
            ConditionOneOf::HasVector(condition) => Condition::HasVector(condition.has_vector),
            ConditionOneOf::Filter(filter) => Condition::Filter(decode_filter(filter)?),
            ConditionOneOf::Nested(nested) => Condition::Nested {
                key: nested.key.parse()?,
                filter: decode_filter(require_field(nested.filter, "nested.filter")?)?,
            },
            ConditionOneOf::Slice(slice) => Condition::Slice(Slice {
                count: slice.total,
                index: slice.index,
            }),
        },
    )
}

fn decode_field_condition(field: proto::FieldCondition) -> Result<Condition> {
    let mut predicates = Vec::new();
    if let Some(operand) = field.r#match {
        predicates.push(decode_match(operand)?);
    }
    if let Some(proto::Range { gt, gte, lt, lte }) = field.range {
        let range = Range { gt, gte, lt, lte };
        predicates.push(Predicate::from_range(range.map_bounds(ExactNumber::Float)));
    }
    if let Some(range) = field.datetime_range {
        predicates.push(Predicate::DatetimeRange(Range {
            gt: range.gt.map(decode_timestamp).transpose()?,
            gte: range.gte.map(decode_timestamp).transpose()?,
            lt: range.lt.map(decode_timestamp).transpose()?,
            lte: range.lte.map(decode_timestamp).transpose()?,
        }));
    }
    if let Some(proto::ValuesCount { gt, gte, lt, lte }) = field.values_count {
        predicates.push(Predicate::ValuesCount(Range { gt, gte, lt, lte }));
    }
    if let Some(rectangle) = field.geo_bounding_box {
        predicates.push(Predicate::Geo(GeoArea::Rectangle {
            top_left: decode_geo_point(require_field(rectangle.top_left, "top_left")?),
            bottom_right: decode_geo_point(require_field(rectangle.bottom_right, "bottom_right")?),
        }));
    }
    if let Some(circle) = field.geo_radius {
        predicates.push(Predicate::Geo(GeoArea::Circle {
            center: decode_geo_point(require_field(circle.center, "center")?),
            radius_meters: circle.radius.into(),
        }));
    }
    if let Some(polygon) = field.geo_polygon {
        predicates.push(Predicate::Geo(GeoArea::Polygon {
            exterior: decode_ring(require_field(polygon.exterior, "exterior")?),
            interiors: polygon.interiors.into_iter().map(decode_ring).collect(),
        }));
    }
    build_field_condition(&field.key, predicates, field.is_empty, field.is_null)
}

pub fn decode_geo_point(point: proto::GeoPoint) -> GeoPoint {
    GeoPoint {
        longitude: point.lon,
        latitude: point.lat,
    }
}

fn decode_ring(ring: proto::GeoLineString) -> Vec<GeoPoint> {
    ring.points.into_iter().map(decode_geo_point).collect()
}

/// Returns microseconds since the Unix epoch.
pub fn decode_timestamp(timestamp: proto::Timestamp) -> Result<i64> {
    let microseconds =
        i128::from(timestamp.seconds) * 1_000_000 + i128::from(timestamp.nanos / 1000);
    microseconds.try_into().map_err(|_| {
        Error::OutOfRange(format!(
            "the timestamp of {} seconds is out of range",
            timestamp.seconds
        ))
    })
}

fn decode_match(operand: proto::Match) -> Result<Predicate> {
    use Predicate::{MatchAny, MatchExcept};
    use proto::r#match::MatchValue as Operand;

    Ok(match require_field(operand.match_value, "match_value")? {
        Operand::Keyword(keyword) => MatchAny([MatchValue::Keyword(keyword)].into()),
        Operand::Integer(integer) => MatchAny([MatchValue::Integer(integer)].into()),
        Operand::Boolean(boolean) => MatchAny([MatchValue::Bool(boolean)].into()),
        Operand::Keywords(list) => MatchAny(decode_keywords(list)),
        Operand::Integers(list) => MatchAny(decode_integers(list)),
        Operand::ExceptKeywords(list) => MatchExcept(decode_keywords(list)),
        Operand::ExceptIntegers(list) => MatchExcept(decode_integers(list)),
        Operand::Text(text) => Predicate::from_text(text, TextMode::AllTokens),
        Operand::TextAny(text) => Predicate::from_text(text, TextMode::AnyToken),
        Operand::Phrase(text) => Predicate::from_text(text, TextMode::Phrase),
        Operand::Prefix(prefix) => Predicate::MatchPrefix(prefix),
        Operand::Substring(substring) => Predicate::MatchSubstring(substring),
    })
}

fn decode_keywords(list: proto::RepeatedStrings) -> BTreeSet<MatchValue> {
    list.strings.into_iter().map(MatchValue::Keyword).collect()
}

fn decode_integers(list: proto::RepeatedIntegers) -> BTreeSet<MatchValue> {
    list.integers.into_iter().map(MatchValue::Integer).collect()
}
