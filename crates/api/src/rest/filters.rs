//! The JSON form of filters. The JSON parser bounds their depth at 128 arrays and objects.

use liveshard_model::{
    Condition, Error, Filter, GeoArea, JsonPath, MinShould, PointId, Predicate, Result, Slice,
};
use serde::{
    Deserialize, Deserializer,
    de::{self, IgnoredAny, MapAccess, value::SeqAccessDeserializer},
};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    geo_areas::{CircleBody, PolygonBody, RectangleBody},
    predicates::{Bound, MatchBody, RangeBody},
    values::{Wire, deserialize_by_shape, unwrap_list},
};
use crate::{errors::require_field, requests::build_field_condition};

/// A part of a filter. `IS_NESTED` says whether a `nested` condition encloses it.
struct Scoped<T, const IS_NESTED: bool>(T);

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a filter")]
struct FilterBody<const IS_NESTED: bool> {
    must: Option<Scoped<Vec<Condition>, IS_NESTED>>,
    should: Option<Scoped<Vec<Condition>, IS_NESTED>>,
    must_not: Option<Scoped<Vec<Condition>, IS_NESTED>>,
    min_should: Option<MinShouldBody<IS_NESTED>>,
}

const FILTER_KEYS: &[&str] = &["must", "should", "must_not", "min_should"];

#[derive(Deserialize)]
struct MinShouldBody<const IS_NESTED: bool> {
    conditions: Scoped<Vec<Condition>, IS_NESTED>,
    min_count: usize,
}

impl<const IS_NESTED: bool> From<FilterBody<IS_NESTED>> for Filter {
    fn from(mut body: FilterBody<IS_NESTED>) -> Self {
        // As in Qdrant, an empty `should` is false inside `nested`. That of a `Filter` is true, and
        // must remain so for the logged ones.
        if let Some(Scoped(should)) = &mut body.should
            && IS_NESTED
            && should.is_empty()
        {
            should.push(Condition::HasId(Default::default()));
        }
        let [must, should, must_not] = [body.must, body.should, body.must_not]
            .map(|clause| clause.map_or_else(Vec::new, |clause| clause.0));
        Self {
            must,
            should,
            must_not,
            min_should: body.min_should.map(|clause| MinShould {
                conditions: clause.conditions.0,
                min_count: clause.min_count,
            }),
        }
    }
}

impl<'de> Deserialize<'de> for Wire<Filter> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Scoped::<Filter, false>::deserialize(deserializer).map(|filter| Self(filter.0))
    }
}

// The derived implementation alone would also accept an array, as the fields in order.
deserialize_by_shape! {
    const IS_NESTED;
    Scoped<Filter, IS_NESTED>, "a filter",
    array(_) => Err(de::Error::custom("expected a filter, got an array")),
    object(object) => {
        let object = de::value::MapAccessDeserializer::new(object);
        Ok(Scoped(FilterBody::<IS_NESTED>::deserialize(object)?.into()))
    },
}

deserialize_by_shape! {
    const IS_NESTED;
    Scoped<Vec<Condition>, IS_NESTED>, "a condition or an array of conditions",
    array(array) => {
        let array = SeqAccessDeserializer::new(array);
        let conditions = Vec::<Scoped<Condition, IS_NESTED>>::deserialize(array)?;
        Ok(Scoped(conditions.into_iter().map(|condition| condition.0).collect()))
    },
    object(mut object) => {
        Ok(Scoped(vec![read_condition::<_, IS_NESTED>(object.next_key()?, object)?]))
    },
}

deserialize_by_shape! {
    const IS_NESTED;
    Scoped<Condition, IS_NESTED>, "a condition",
    array(_) => Err(de::Error::custom("expected a condition, got an array")),
    object(mut object) => read_condition::<_, IS_NESTED>(object.next_key()?, object).map(Scoped),
}

/// The fields of every kind of condition. The fields that are present determine the kind.
#[derive(Default)]
struct ConditionBody<const IS_NESTED: bool> {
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
    slice: Option<Slice>,
    nested: Option<NestedBody>,
    filter: FilterBody<IS_NESTED>,
    /// A key that a filter cannot have. It prevents a misspelled condition from being read as the
    /// empty filter, which matches every point.
    non_filter_key: Option<String>,
}

#[derive(Deserialize)]
struct NestedBody {
    key: Wire<JsonPath>,
    filter: Scoped<Filter, true>,
}

/// `next_key` is the first key of `object`, which the caller has read.
pub fn read_condition<'de, A: MapAccess<'de>, const IS_NESTED: bool>(
    mut next_key: Option<String>,
    mut object: A,
) -> Result<Condition, A::Error> {
    let mut body = Box::<ConditionBody<IS_NESTED>>::default();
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
            "slice" => read_field(&mut object, &key, &mut body.slice)?,
            _ => IgnoredAny = object.next_value()?,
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

impl<const IS_NESTED: bool> ConditionBody<IS_NESTED> {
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
        conditions.extend(self.slice.map(Condition::Slice));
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
