//! The JSON forms of the `query` and `order_by` fields.

use liveshard_model::{JsonPath, OrderBy, OrderValue, QueryTarget, VectorInput, parse_datetime};
use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, Unexpected},
};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    values::{Wire, deserialize_by_shape, unwrap_list},
    vectors::{read_vector, reject_vector_object_key},
};
use crate::{
    errors::{RECOMMEND_STRATEGIES, build_unsupported_error, reject_feature},
    requests::DEFAULT_DIVERSITY,
};

const UNSUPPORTED_QUERY_KINDS: &[&str] = &[
    "discover",
    "context",
    "fusion",
    "rrf",
    "dbsf",
    "formula",
    "sample",
    "relevance_feedback",
    "text",
];

#[derive(Deserialize)]
struct MmrBody {
    diversity: Option<f32>,
    candidates_limit: Option<usize>,
}

#[derive(Deserialize)]
struct RecommendBody {
    positive: Option<Vec<Wire<VectorInput>>>,
    negative: Option<Vec<Wire<VectorInput>>>,
    strategy: Option<String>,
}

deserialize_by_shape! {
    Wire<QueryTarget>, "a vector, a point id or a query object",
    array(array) => Ok(Wire(QueryTarget::from_vector(read_vector(array)?))),
    object(object) => read_query_object(object).map(Wire),
    id(id) => Wire(QueryTarget::Nearest(VectorInput::Point(id))),
}

fn read_query_object<'de, A: MapAccess<'de>>(mut object: A) -> Result<QueryTarget, A::Error> {
    let (mut nearest, mut mmr, mut recommend, mut order_by) = (None, None, None, None);
    while let Some(key) = object.next_key::<String>()? {
        match &*key {
            "nearest" => nearest = object.next_value::<Option<Wire<VectorInput>>>()?,
            "mmr" => mmr = object.next_value::<Option<MmrBody>>()?,
            "recommend" => recommend = object.next_value::<Option<RecommendBody>>()?,
            "order_by" => order_by = object.next_value::<Option<Wire<OrderBy>>>()?,
            _ if object.next_value::<Option<IgnoredAny>>()?.is_none() => {}
            key if UNSUPPORTED_QUERY_KINDS.contains(&key) => {
                return Err(Error::custom(build_unsupported_error(format_args!(
                    "`{key}` queries"
                ))));
            }
            key => reject_vector_object_key(key)?,
        }
    }
    match (nearest, mmr, recommend, order_by) {
        (Some(Wire(input)), None, None, None) => Ok(QueryTarget::Nearest(input)),
        (Some(Wire(input)), Some(mmr), None, None) => Ok(QueryTarget::Mmr {
            input,
            diversity: mmr.diversity.unwrap_or(DEFAULT_DIVERSITY),
            candidate_count: mmr.candidates_limit,
        }),
        (None, None, Some(body), None) => {
            let is_other_strategy = body.strategy.is_some_and(|name| name != "average_vector");
            reject_feature(is_other_strategy, RECOMMEND_STRATEGIES).map_err(Error::custom)?;
            Ok(QueryTarget::Recommend {
                positive: unwrap_list(body.positive.unwrap_or_default()),
                negative: unwrap_list(body.negative.unwrap_or_default()),
            })
        }
        (None, None, None, Some(Wire(order_by))) => Ok(QueryTarget::FieldOrder(order_by)),
        _ => Err(Error::custom(
            "expected exactly one of `nearest` (with an optional `mmr`), `recommend` and `order_by`",
        )),
    }
}

impl<'de> Deserialize<'de> for Wire<OrderBy> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize, PartialEq)]
        #[serde(rename_all = "snake_case")]
        enum Direction {
            Asc,
            Desc,
        }

        #[derive(Deserialize)]
        struct OrderByBody {
            key: Wire<JsonPath>,
            direction: Option<Direction>,
            start_from: Option<Wire<OrderValue>>,
        }

        UntaggedEnumVisitor::new()
            .string(|key| {
                Ok(OrderBy {
                    key: key.parse().map_err(Error::custom)?,
                    is_descending: false,
                    start_value: None,
                })
            })
            .map(|object| {
                let body: OrderByBody = object.deserialize()?;
                Ok(OrderBy {
                    key: body.key.0,
                    is_descending: body.direction == Some(Direction::Desc),
                    start_value: body.start_from.map(|value| value.0),
                })
            })
            .deserialize(deserializer)
            .map(Wire)
    }
}

impl<'de> Deserialize<'de> for Wire<OrderValue> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "a number or an RFC 3339 datetime";
        UntaggedEnumVisitor::new()
            .expecting(EXPECTED)
            .i64(|number| Ok(OrderValue::Integer(number)))
            .u64(|number| {
                Ok(number
                    .try_into()
                    .map_or(OrderValue::Float(number as f64), OrderValue::Integer))
            })
            .f64(|number| Ok(OrderValue::Float(number)))
            .string(|text| {
                parse_datetime(text)
                    .map(OrderValue::Integer)
                    .ok_or_else(|| Error::invalid_value(Unexpected::Str(text), &EXPECTED))
            })
            .deserialize(deserializer)
            .map(Wire)
    }
}
