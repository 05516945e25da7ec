//! The protobuf forms of the `query` and `order_by` fields.

use liveshard_bm25::TextRole;
use liveshard_model::{
    Error, ExampleScoring, OrderBy, OrderValue, QueryTarget, Result, Vector, VectorInput,
    parse_datetime,
};
use qdrant_client::qdrant::{self as proto, query::Variant, start_from, vector_input};

use super::{
    filters::decode_timestamp,
    formulas::decode_formula,
    values::{decode_document, decode_enum, decode_id, decode_multi_vector},
};
use crate::{
    errors::{INFERENCE, build_unsupported_error, require_field},
    rankings::{
        build_discovery, build_mmr, build_rank_fusion, build_recommendation, build_score_fusion,
        build_text_query,
    },
};

pub fn decode_target(query: proto::Query) -> Result<QueryTarget> {
    let decode_weights = |weights: Vec<f32>| (!weights.is_empty()).then_some(weights);
    let reject_kind = |kind| Err(build_unsupported_error(format_args!("`{kind}` queries")));
    match require_field(query.variant, "query.variant")? {
        Variant::Nearest(input) => decode_input(input).map(QueryTarget::Nearest),
        Variant::NearestWithMmr(query) => {
            let mmr = query.mmr.unwrap_or_default();
            let input = decode_input(require_field(query.nearest, "nearest")?)?;
            let candidate_count = mmr.candidates_limit.map(|count| count as usize);
            Ok(build_mmr(input, mmr.diversity, candidate_count))
        }
        Variant::Recommend(query) => decode_recommendation(query),
        Variant::OrderBy(order_by) => decode_order_by(order_by).map(QueryTarget::FieldOrder),
        Variant::Sample(number) => {
            decode_enum(number, "sample").map(|proto::Sample::Random| QueryTarget::RandomOrder)
        }
        Variant::Fusion(number) => Ok(match decode_enum(number, "fusion")? {
            proto::Fusion::Rrf => build_rank_fusion(None, None),
            proto::Fusion::Dbsf => build_score_fusion(None),
        }),
        Variant::Rrf(fusion) => Ok(build_rank_fusion(fusion.k, decode_weights(fusion.weights))),
        Variant::Dbsf(fusion) => Ok(build_score_fusion(decode_weights(fusion.weights))),
        Variant::Formula(formula) => decode_formula(formula),
        Variant::Discover(query) => {
            let target = decode_input(require_field(query.target, "target")?)?;
            decode_discovery(Some(target), query.context.unwrap_or_default())
        }
        Variant::Context(context) => decode_discovery(None, context),
        Variant::RelevanceFeedback(_) => reject_kind("relevance_feedback"),
        Variant::Text(query) => {
            let params = (query.scoring).map_or_else(
                Default::default,
                |proto::text_query::Scoring::Bm25(params)| params,
            );
            Ok(build_text_query(query.query, params.k, params.b))
        }
    }
}

fn decode_recommendation(query: proto::RecommendInput) -> Result<QueryTarget> {
    let scoring = match decode_enum(query.strategy.unwrap_or_default(), "strategy")? {
        proto::RecommendStrategy::AverageVector => None,
        proto::RecommendStrategy::BestScore => Some(ExampleScoring::BestScore),
        proto::RecommendStrategy::SumScores => Some(ExampleScoring::SumScores),
    };
    let [positive, negative] = [query.positive, query.negative]
        .map(|inputs| inputs.into_iter().map(decode_input).collect::<Result<_>>());
    Ok(build_recommendation(scoring, positive?, negative?))
}

fn decode_discovery(
    target: Option<VectorInput>,
    context: proto::ContextInput,
) -> Result<QueryTarget> {
    let pairs = context.pairs.into_iter().map(|pair| {
        let positive = decode_input(require_field(pair.positive, "positive")?)?;
        let negative = decode_input(require_field(pair.negative, "negative")?)?;
        Ok((positive, negative))
    });
    Ok(build_discovery(target, pairs.collect::<Result<_>>()?))
}

pub fn decode_order_by(order_by: proto::OrderBy) -> Result<OrderBy> {
    let direction: proto::Direction =
        decode_enum(order_by.direction.unwrap_or_default(), "direction")?;
    let start_value = order_by
        .start_from
        .and_then(|start| start.value)
        .map(|value| match value {
            start_from::Value::Integer(integer) => Ok(OrderValue::Integer(integer)),
            start_from::Value::Float(float) => Ok(OrderValue::Float(float)),
            start_from::Value::Timestamp(timestamp) => {
                decode_timestamp(timestamp).map(OrderValue::Integer)
            }
            start_from::Value::Datetime(text) => parse_datetime(&text)
                .map(OrderValue::Integer)
                .ok_or_else(|| {
                    Error::InvalidInput(format!(
                        "invalid `start_from` {text:?}: expected an RFC 3339 datetime"
                    ))
                }),
        });
    Ok(OrderBy {
        key: order_by.key.parse()?,
        is_descending: direction == proto::Direction::Desc,
        start_value: start_value.transpose()?,
    })
}

fn decode_input(input: proto::VectorInput) -> Result<VectorInput> {
    match require_field(input.variant, "VectorInput.variant")? {
        vector_input::Variant::Dense(dense) => Ok(VectorInput::Vector(dense.data.into())),
        vector_input::Variant::Id(id) => decode_id(id).map(VectorInput::Point),
        vector_input::Variant::Sparse(sparse) => {
            Vector::from_sparse(&sparse.indices, &sparse.values).map(VectorInput::Vector)
        }
        vector_input::Variant::MultiDense(multi) => {
            decode_multi_vector(multi).map(VectorInput::Vector)
        }
        vector_input::Variant::Document(document) => {
            decode_document(document, TextRole::Query).map(VectorInput::Vector)
        }
        _ => Err(build_unsupported_error(INFERENCE)),
    }
}
