//! The JSON forms of the `query` and `order_by` fields.

use liveshard_bm25::TextRole;
use liveshard_model::{
    ExampleScoring, JsonObject, JsonPath, OrderBy, OrderValue, QueryTarget, VectorInput,
    parse_datetime,
};
use serde::{
    Deserialize, Deserializer,
    de::{
        Error, IgnoredAny, MapAccess, Unexpected,
        value::{MapAccessDeserializer, SeqAccessDeserializer},
    },
};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    values::{Wire, deserialize_by_shape, unwrap_list, unwrap_optional},
    vectors::{VectorFields, read_vector},
};
use crate::{
    errors::build_unsupported_error,
    rankings::{
        build_discovery, build_formula, build_mmr, build_rank_fusion, build_recommendation,
        build_score_fusion,
    },
};

#[derive(Deserialize)]
struct MmrBody {
    diversity: Option<f32>,
    candidates_limit: Option<usize>,
}

#[derive(Deserialize)]
pub struct RecommendBody {
    pub positive: Option<Vec<Wire<VectorInput>>>,
    pub negative: Option<Vec<Wire<VectorInput>>>,
    pub strategy: Option<Strategy>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    AverageVector,
    BestScore,
    SumScores,
}

impl RecommendBody {
    pub fn into_target(self) -> QueryTarget {
        let scoring = match self.strategy {
            None | Some(Strategy::AverageVector) => None,
            Some(Strategy::BestScore) => Some(ExampleScoring::BestScore),
            Some(Strategy::SumScores) => Some(ExampleScoring::SumScores),
        };
        let [positive, negative] =
            [self.positive, self.negative].map(|inputs| unwrap_list(inputs.unwrap_or_default()));
        build_recommendation(scoring, positive, negative)
    }
}

#[derive(Deserialize)]
pub struct DiscoverBody {
    pub target: Option<Wire<VectorInput>>,
    pub context: Option<Wire<Vec<PairBody>>>,
}

#[derive(Deserialize)]
pub struct PairBody {
    positive: Wire<VectorInput>,
    negative: Wire<VectorInput>,
}

deserialize_by_shape! {
    Wire<Vec<PairBody>>, "a pair of examples or an array of pairs",
    array(array) => Vec::deserialize(SeqAccessDeserializer::new(array)).map(Wire),
    object(object) => Ok(Wire(vec![PairBody::deserialize(MapAccessDeserializer::new(object))?])),
}

impl DiscoverBody {
    pub fn into_target(self) -> QueryTarget {
        let pairs = unwrap_optional(self.context).into_iter();
        let pairs = pairs.map(|pair| (pair.positive.0, pair.negative.0));
        build_discovery(self.target.map(|target| target.0), pairs.collect())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum FusionName {
    Rrf,
    Dbsf,
}

#[derive(Deserialize)]
struct FusionBody {
    k: Option<u32>,
    weights: Option<Vec<f32>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum SampleName {
    Random,
}

deserialize_by_shape! {
    Wire<QueryTarget>, "a vector, a point id or a query object",
    array(array) => Ok(Wire(QueryTarget::from_vector(read_vector(array)?))),
    object(object) => read_query_object(object).map(Wire),
    id(id) => Wire(QueryTarget::Nearest(VectorInput::Point(id))),
}

fn read_query_object<'de, A: MapAccess<'de>>(mut object: A) -> Result<QueryTarget, A::Error> {
    let (mut targets, mut mmr, mut defaults) = (Vec::new(), None, None);
    let mut vector_fields = VectorFields::default();
    while let Some(key) = object.next_key::<String>()? {
        match &*key {
            key if vector_fields.read_field(key, &mut object)? => {}
            "mmr" => mmr = object.next_value::<Option<MmrBody>>()?,
            "defaults" => defaults = object.next_value::<Option<JsonObject>>()?,
            key => targets.extend(read_target(key, &mut object)?),
        }
    }
    targets.extend(vector_fields.take_text_query());
    targets.extend(
        vector_fields
            .into_vector(TextRole::Query)?
            .map(QueryTarget::from_vector),
    );
    match (targets.pop().filter(|_| targets.is_empty()), mmr) {
        (Some(QueryTarget::Nearest(input)), Some(mmr)) => {
            Ok(build_mmr(input, mmr.diversity, mmr.candidates_limit))
        }
        (Some(QueryTarget::Formula(formula)), None) => {
            build_formula(formula.expression, defaults.unwrap_or_default()).map_err(Error::custom)
        }
        (Some(target), None) => Ok(target),
        _ => Err(Error::custom(
            "expected exactly one of `nearest` (with an optional `mmr`), `recommend`, `discover`, \
             `context`, `order_by`, `sample`, `fusion`, `rrf`, `dbsf`, `formula` and `text`",
        )),
    }
}

/// Reads the value of `key`. Returns `None` if it is null or if `key` is not a kind of query.
fn read_target<'de, A: MapAccess<'de>>(
    key: &str,
    object: &mut A,
) -> Result<Option<QueryTarget>, A::Error> {
    match key {
        "nearest" => convert_value(object, |Wire(input)| Ok(QueryTarget::Nearest(input))),
        "recommend" => convert_value(object, |body: RecommendBody| Ok(body.into_target())),
        "discover" => convert_value(object, |body: DiscoverBody| Ok(body.into_target())),
        "context" => convert_value(object, |pairs| {
            Ok(DiscoverBody {
                target: None,
                context: Some(pairs),
            }
            .into_target())
        }),
        "order_by" => convert_value(object, |Wire(order)| Ok(QueryTarget::FieldOrder(order))),
        "sample" => convert_value(object, |SampleName::Random| Ok(QueryTarget::RandomOrder)),
        "fusion" => convert_value(object, |name| match name {
            FusionName::Rrf => Ok(build_rank_fusion(None, None)),
            FusionName::Dbsf => Ok(build_score_fusion(None)),
        }),
        "rrf" => convert_value(object, |body: FusionBody| {
            Ok(build_rank_fusion(body.k, body.weights))
        }),
        "dbsf" => convert_value(object, |body: FusionBody| {
            Ok(build_score_fusion(body.weights))
        }),
        "formula" => convert_value(object, |Wire(expression)| {
            build_formula(expression, JsonObject::new())
        }),
        _ if object.next_value::<Option<IgnoredAny>>()?.is_none() => Ok(None),
        "relevance_feedback" => {
            let error = build_unsupported_error(format_args!("`{key}` queries"));
            Err(Error::custom(error))
        }
        _ => Ok(None),
    }
}

fn convert_value<'de, A: MapAccess<'de>, T: Deserialize<'de>>(
    object: &mut A,
    convert: fn(T) -> liveshard_model::Result<QueryTarget>,
) -> Result<Option<QueryTarget>, A::Error> {
    let value = object.next_value::<Option<T>>()?;
    value.map(convert).transpose().map_err(Error::custom)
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
