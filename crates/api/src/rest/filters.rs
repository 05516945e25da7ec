//! The JSON form of filters. The JSON parser bounds their depth at 128 arrays and objects.

use liveshard_model::{
    Condition, Error, Filter, GeoArea, JsonPath, MatchValue, MinShould, PointId, Predicate, Range,
    Result, TextMode, parse_datetime,
};
use serde::{
    Deserialize, Deserializer,
    de::{self, IgnoredAny, MapAccess, value::SeqAccessDeserializer},
};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    geo_areas::{CircleBody, PolygonBody, RectangleBody},
    values::{Wire, deserialize_by_shape, unwrap_list, unwrap_optional},
};
use crate::{
    errors::{reject_feature, require_field},
    requests::build_field_condition,
};

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a filter")]
struct FilterBody {
    must: Option<Wire<Vec<Condition>>>,
    should: Option<Wire<Vec<Condition>>>,
    must_not: Option<Wire<Vec<Condition>>>,
    min_should: Option<MinShouldBody>,
}

const FILTER_KEYS: &[&str] = &["must", "should", "must_not", "min_should"];

#[derive(Deserialize)]
struct MinShouldBody {
    conditions: Wire<Vec<Condition>>,
    min_count: usize,
}

impl From<FilterBody> for Filter {
    fn from(body: FilterBody) -> Self {
        Self {
            must: unwrap_optional(body.must),
            should: unwrap_optional(body.should),
            must_not: unwrap_optional(body.must_not),
            min_should: body.min_should.map(|clause| MinShould {
                conditions: clause.conditions.0,
                min_count: clause.min_count,
            }),
        }
    }
}

// The derived implementation alone would also accept an array, as the fields in order.
deserialize_by_shape! {
    Wire<Filter>, "a filter",
    array(_) => Err(de::Error::custom("expected a filter, got an array")),
    object(object) => {
        let body = FilterBody::deserialize(de::value::MapAccessDeserializer::new(object))?;
        Ok(Wire(body.into()))
    },
}

deserialize_by_shape! {
    Wire<Vec<Condition>>, "a condition or an array of conditions",
    array(array) => {
        let conditions = Vec::<Wire<Condition>>::deserialize(SeqAccessDeserializer::new(array))?;
        Ok(Wire(unwrap_list(conditions)))
    },
    object(mut object) => Ok(Wire(vec![read_condition(object.next_key()?, object)?])),
}

deserialize_by_shape! {
    Wire<Condition>, "a condition",
    array(_) => Err(de::Error::custom("expected a condition, got an array")),
    object(mut object) => read_condition(object.next_key()?, object).map(Wire),
}

/// The fields of every kind of condition. The fields that are present determine the kind.
#[derive(Default)]
struct ConditionBody {
    key: Option<String>,
    r#match: Option<MatchBody>,
    range: Option<RangeBody<Bound>>,
    values_count: Option<RangeBody<u64>>,
    geo_bounding_box: Option<RectangleBody>,
    geo_radius: Option<CircleBody>,
    geo_polygon: Option<PolygonBody>,
    is_empty: Option<PresenceTest>,
    is_null: Option<PresenceTest>,
    has_id: Option<Vec<Wire<PointId>>>,
    has_vector: Option<String>,
    nested: Option<NestedBody>,
    filter: FilterBody,
    /// A key that a filter cannot have. It prevents a misspelled condition from being read as the
    /// empty filter, which matches every point.
    non_filter_key: Option<String>,
}

#[derive(Deserialize)]
struct NestedBody {
    key: Wire<JsonPath>,
    filter: Wire<Filter>,
}

/// `next_key` is the first key of `object`, which the caller has read.
pub fn read_condition<'de, A: MapAccess<'de>>(
    mut next_key: Option<String>,
    mut object: A,
) -> Result<Condition, A::Error> {
    let mut body = Box::<ConditionBody>::default();
    while let Some(key) = next_key {
        match &*key {
            "must" => read_field(&mut object, &key, &mut body.filter.must)?,
            "should" => read_field(&mut object, &key, &mut body.filter.should)?,
            "must_not" => read_field(&mut object, &key, &mut body.filter.must_not)?,
            "min_should" => read_field(&mut object, &key, &mut body.filter.min_should)?,
            "key" => read_field(&mut object, &key, &mut body.key)?,
            "match" => read_field(&mut object, &key, &mut body.r#match)?,
            "range" => read_field(&mut object, &key, &mut body.range)?,
            "values_count" => read_field(&mut object, &key, &mut body.values_count)?,
            "geo_bounding_box" => read_field(&mut object, &key, &mut body.geo_bounding_box)?,
            "geo_radius" => read_field(&mut object, &key, &mut body.geo_radius)?,
            "geo_polygon" => read_field(&mut object, &key, &mut body.geo_polygon)?,
            "is_empty" => read_field(&mut object, &key, &mut body.is_empty)?,
            "is_null" => read_field(&mut object, &key, &mut body.is_null)?,
            "has_id" => read_field(&mut object, &key, &mut body.has_id)?,
            "has_vector" => read_field(&mut object, &key, &mut body.has_vector)?,
            "nested" => read_field(&mut object, &key, &mut body.nested)?,
            _ => {
                let is_set = object.next_value::<Option<IgnoredAny>>()?.is_some();
                reject_feature(is_set && key == "slice", "`slice` conditions")
                    .map_err(de::Error::custom)?;
            }
        }
        if !FILTER_KEYS.contains(&&*key) {
            body.non_filter_key = Some(key);
        }
        next_key = object.next_key()?;
    }
    body.into_condition().map_err(de::Error::custom)
}

fn read_field<'de, A: MapAccess<'de>, T: Deserialize<'de>>(
    object: &mut A,
    key: &str,
    field: &mut Option<T>,
) -> Result<(), A::Error> {
    if field.is_some() {
        return Err(de::Error::custom(format_args!("duplicate field `{key}`")));
    }
    *field = object.next_value()?;
    Ok(())
}

impl ConditionBody {
    fn into_condition(self) -> Result<Condition> {
        let mut conditions = Vec::new();
        let mut extract_flag = |test: Option<PresenceTest>, predicate| match test? {
            PresenceTest::Flag(expected) => Some(expected),
            PresenceTest::Key(key) => {
                conditions.push(Condition::Field { key, predicate });
                None
            }
        };
        let is_empty = extract_flag(self.is_empty, Predicate::IsEmpty);
        let is_null = extract_flag(self.is_null, Predicate::IsNull);

        let mut predicates = Vec::new();
        predicates.extend(self.r#match.map(MatchBody::into_predicate).transpose()?);
        predicates.extend(self.range.map(RangeBody::into_predicate).transpose()?);
        if let Some(range) = self.values_count {
            predicates.push(Predicate::ValuesCount(range.convert_bounds(Ok)?));
        }
        let areas = [
            self.geo_bounding_box.map(GeoArea::from),
            self.geo_radius.map(GeoArea::from),
            self.geo_polygon.map(GeoArea::from),
        ];
        predicates.extend(areas.into_iter().flatten().map(Predicate::Geo));
        if self.key.is_some() || !predicates.is_empty() || is_empty.or(is_null).is_some() {
            let key = require_field(self.key, "key")?;
            conditions.push(build_field_condition(&key, predicates, is_empty, is_null)?);
        }

        conditions.extend(self.has_id.map(|ids| Condition::HasId(unwrap_list(ids))));
        conditions.extend(self.has_vector.map(Condition::HasVector));
        conditions.extend(self.nested.map(|nested| Condition::Nested {
            key: nested.key.0,
            filter: nested.filter.0,
        }));

        let filter = Filter::from(self.filter);
        let Some(key) = self.non_filter_key else {
            return Ok(Condition::Filter(filter));
        };
        match conditions.pop() {
            Some(condition) if conditions.is_empty() && filter == Filter::default() => {
                Ok(condition)
            }
            Some(_) => Err(Error::InvalidInput(
                "one object holds several kinds of condition: list them separately".into(),
            )),
            None => Err(Error::InvalidInput(format!(
                "the condition field `{key}` is unknown or null"
            ))),
        }
    }
}

/// The operand of `is_empty` and `is_null`.
enum PresenceTest {
    /// `{"key": "a", "is_empty": true}`
    Flag(bool),
    /// `{"is_empty": {"key": "a"}}`
    Key(JsonPath),
}

impl<'de> Deserialize<'de> for PresenceTest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct KeyBody {
            key: Wire<JsonPath>,
        }

        UntaggedEnumVisitor::new()
            .bool(|expected| Ok(Self::Flag(expected)))
            .map(|object| Ok(Self::Key(object.deserialize::<KeyBody>()?.key.0)))
            .deserialize(deserializer)
    }
}

#[derive(Deserialize)]
struct MatchBody {
    value: Option<Wire<MatchValue>>,
    any: Option<Vec<Wire<MatchValue>>>,
    except: Option<Vec<Wire<MatchValue>>>,
    text: Option<String>,
    text_any: Option<String>,
    phrase: Option<String>,
    prefix: Option<String>,
    substring: Option<String>,
}

impl MatchBody {
    fn into_predicate(self) -> Result<Predicate> {
        let build_text = |text: Option<String>, mode| Some(Predicate::from_text(text?, mode));
        let mut predicates = [
            self.value
                .map(|value| Predicate::MatchAny([value.0].into())),
            self.any.map(unwrap_list).map(Predicate::MatchAny),
            self.except.map(unwrap_list).map(Predicate::MatchExcept),
            build_text(self.text, TextMode::AllTokens),
            build_text(self.text_any, TextMode::AnyToken),
            build_text(self.phrase, TextMode::Phrase),
            self.prefix.map(Predicate::MatchPrefix),
            self.substring.map(Predicate::MatchSubstring),
        ]
        .into_iter()
        .flatten();
        match (predicates.next(), predicates.next()) {
            (Some(predicate), None) => Ok(predicate),
            _ => Err(Error::InvalidInput(
                "`match` needs exactly one of `value`, `any`, `except`, `text`, `text_any`, \
                 `phrase`, `prefix` and `substring`"
                    .into(),
            )),
        }
    }
}

impl<'de> Deserialize<'de> for Wire<MatchValue> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .expecting("a string, a signed 64-bit integer or a boolean")
            .bool(|boolean| Ok(MatchValue::Bool(boolean)))
            .i64(|integer| Ok(MatchValue::Integer(integer)))
            .string(|keyword| Ok(MatchValue::Keyword(keyword.into())))
            .deserialize(deserializer)
            .map(Wire)
    }
}

/// Unknown fields are rejected, because ignoring a misspelled bound would widen the range.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a range")]
struct RangeBody<T> {
    gt: Option<T>,
    gte: Option<T>,
    lt: Option<T>,
    lte: Option<T>,
}

impl<T> RangeBody<T> {
    fn convert_bounds<U>(self, convert: impl Fn(T) -> Result<U>) -> Result<Range<U>> {
        Ok(Range {
            gt: self.gt.map(&convert).transpose()?,
            gte: self.gte.map(&convert).transpose()?,
            lt: self.lt.map(&convert).transpose()?,
            lte: self.lte.map(&convert).transpose()?,
        })
    }
}

impl RangeBody<Bound> {
    fn into_predicate(self) -> Result<Predicate> {
        let build_error = || Error::InvalidInput("`range` mixes numbers and datetimes".into());
        match self.gt.or(self.gte).or(self.lt).or(self.lte) {
            Some(Bound::Datetime(_)) => self
                .convert_bounds(|bound| match bound {
                    Bound::Datetime(microseconds) => Ok(microseconds),
                    Bound::Number(_) => Err(build_error()),
                })
                .map(Predicate::DatetimeRange),
            _ => self
                .convert_bounds(|bound| match bound {
                    Bound::Number(number) => Ok(number),
                    Bound::Datetime(_) => Err(build_error()),
                })
                .map(Predicate::Range),
        }
    }
}

#[derive(Clone, Copy)]
enum Bound {
    Number(f64),
    Datetime(i64),
}

impl<'de> Deserialize<'de> for Bound {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "a number or an RFC 3339 datetime";
        UntaggedEnumVisitor::new()
            .expecting(EXPECTED)
            .i64(|number| Ok(Self::Number(number as f64)))
            .u64(|number| Ok(Self::Number(number as f64)))
            .f64(|number| Ok(Self::Number(number)))
            .string(|text| {
                parse_datetime(text)
                    .map(Self::Datetime)
                    .ok_or_else(|| de::Error::invalid_value(de::Unexpected::Str(text), &EXPECTED))
            })
            .deserialize(deserializer)
    }
}
