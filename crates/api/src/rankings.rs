//! Query targets and decay functions, with the defaults of their optional parameters.

use liveshard_model::{
    DecayShape, ExampleScoring, Examples, Expression, Formula, Fusion, FusionMethod, JsonObject,
    Operator, QueryTarget, Result, TextQuery, VectorInput,
};

const DEFAULT_DIVERSITY: f32 = 0.5;
const DEFAULT_RANK_CONSTANT: u32 = 2;
const DEFAULT_BM25_K: f32 = 1.2;
const DEFAULT_BM25_B: f32 = 0.75;
const DEFAULT_DECAY_SCALE: f32 = 1.0;
const DEFAULT_DECAY_MIDPOINT: f32 = 0.5;

/// Without `scoring`, the examples are averaged.
pub fn build_recommendation(
    scoring: Option<ExampleScoring>,
    positive: Vec<VectorInput>,
    negative: Vec<VectorInput>,
) -> QueryTarget {
    match scoring {
        None => QueryTarget::Recommend { positive, negative },
        Some(scoring) => QueryTarget::Examples(Examples {
            scoring,
            target: None,
            positive,
            negative,
        }),
    }
}

/// Each of `pairs` is a positive and a negative example.
pub fn build_discovery(
    target: Option<VectorInput>,
    pairs: Vec<(VectorInput, VectorInput)>,
) -> QueryTarget {
    let (positive, negative) = pairs.into_iter().unzip();
    QueryTarget::Examples(Examples {
        scoring: ExampleScoring::Pairs,
        target,
        positive,
        negative,
    })
}

pub fn build_mmr(
    input: VectorInput,
    diversity: Option<f32>,
    candidate_count: Option<usize>,
) -> QueryTarget {
    QueryTarget::Mmr {
        input,
        diversity: diversity.unwrap_or(DEFAULT_DIVERSITY),
        candidate_count,
    }
}

pub fn build_text_query(text: String, k: Option<f32>, b: Option<f32>) -> QueryTarget {
    let (k, b) = (k.unwrap_or(DEFAULT_BM25_K), b.unwrap_or(DEFAULT_BM25_B));
    QueryTarget::Text(Box::new(TextQuery { text, k, b }))
}

pub fn build_rank_fusion(k: Option<u32>, weights: Option<Vec<f32>>) -> QueryTarget {
    let k = k.unwrap_or(DEFAULT_RANK_CONSTANT);
    let method = FusionMethod::ReciprocalRank { k };
    QueryTarget::Fusion(Fusion { method, weights })
}

pub fn build_score_fusion(weights: Option<Vec<f32>>) -> QueryTarget {
    let method = FusionMethod::ScoreDistribution;
    QueryTarget::Fusion(Fusion { method, weights })
}

pub fn build_formula(expression: Expression, defaults: JsonObject) -> Result<QueryTarget> {
    let defaults = defaults
        .into_iter()
        .map(|(variable, value)| Ok((variable.parse()?, value)))
        .collect::<Result<_>>()?;
    Ok(QueryTarget::Formula(Box::new(Formula {
        expression,
        defaults,
    })))
}

pub fn build_decay(
    shape: DecayShape,
    input: Expression,
    target: Option<Expression>,
    scale: Option<f32>,
    midpoint: Option<f32>,
) -> Expression {
    let operator = Operator::Decay {
        shape,
        scale: scale.unwrap_or(DEFAULT_DECAY_SCALE).into(),
        midpoint: midpoint.unwrap_or(DEFAULT_DECAY_MIDPOINT).into(),
    };
    Expression::Operation(
        operator,
        vec![input, target.unwrap_or(Expression::Constant(0.0))],
    )
}
