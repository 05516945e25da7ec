use liveshard_index::SearchScope;
use liveshard_model::*;
use liveshard_query::{
    ExampleRequest, OrderRequest, PartialHits, PartialPage, PartialSample, SampleRequest,
    SearchRequest,
};
use serde_json::json;

use crate::{
    filters::{create_filter, create_path},
    golden::{assert_golden_value, assert_golden_variants, convert_json},
    writes::{POINT_ID, create_payload, create_vector},
};

const PROJECTION: Projection = Projection {
    payload: PayloadSelector::All,
    vectors: VectorSelector::None,
};

#[test]
fn searches_have_their_golden_bytes() {
    let probe_plan = convert_json(json!({"lists": [{"list": 65_535, "score": 0.25}]}));
    let search = SearchRequest {
        vector: create_vector(1.0),
        vector_name: "image".into(),
        distance: Distance::Euclid,
        filter: create_filter(),
        limit: 10,
        score_threshold: Some(0.5),
        effort: SearchEffort::Scaled(64),
        probe_plan: Some((ContentHash([0xab; 32]), probe_plan)),
        scope: Some(SearchScope {
            shard_count: 3,
            limit: 4,
        }),
        projection: PROJECTION,
    };
    assert_golden_value("SearchRequest", search);
    let example_search = ExampleRequest {
        examples: Examples {
            scoring: ExampleScoring::Pairs,
            target: Some(create_vector(1.0)),
            positive: vec![create_vector(2.0)],
            negative: vec![create_vector(3.0)],
        },
        vector_name: "image".into(),
        distance: Distance::Dot,
        filter: create_filter(),
        limit: 10,
        score_threshold: Some(0.5),
        effort: SearchEffort::Exact,
        projection: PROJECTION,
    };
    assert_golden_value("ExampleRequest", example_search);
}

#[test]
fn other_requests_have_their_golden_bytes() {
    let order = OrderRequest {
        order_by: OrderBy {
            key: create_path(),
            is_descending: false,
            start_value: Some(OrderValue::Integer(1)),
        },
        field_type: FieldType::Datetime,
        filter: create_filter(),
        limit: 10,
        projection: PROJECTION,
    };
    assert_golden_value("OrderRequest", order);
    let sample = SampleRequest {
        filter: create_filter(),
        limit: 10,
        projection: PROJECTION,
    };
    assert_golden_value("SampleRequest", sample);
    let scroll = ScrollRequest {
        filter: create_filter(),
        start_id: Some(POINT_ID),
        limit: 10,
        projection: PROJECTION,
    };
    assert_golden_value("ScrollRequest", scroll);
}

#[test]
fn request_options_have_their_golden_bytes() {
    use {ExampleScoring::*, SearchEffort::*};
    assert_golden_variants([BestScore, SumScores, Pairs]);
    let budget = liveshard_model::ProbeBudget {
        list_count: 800,
        round: liveshard_model::ProbeRound::All,
    };
    assert_golden_variants([Default, Scaled(300), Exact, Budgeted(300, budget)]);
    assert_golden_variants([OrderValue::Integer(-1), OrderValue::Float(1.5)]);
    assert_golden_variants([
        PayloadSelector::None,
        PayloadSelector::All,
        PayloadSelector::Include(vec![create_path()]),
        PayloadSelector::Exclude(vec![create_path()]),
    ]);
    assert_golden_variants([
        VectorSelector::None,
        VectorSelector::All,
        VectorSelector::Include(vec!["image".into()]),
    ]);
}

#[test]
fn results_have_their_golden_bytes() {
    let record = Record {
        id: POINT_ID,
        version: 7,
        payload: Some(create_payload()),
        vectors: Some([("image".into(), create_vector(1.0))].into()),
        order_value: Some(OrderValue::Float(1.5)),
    };
    let mut hits: PartialHits = convert_json(json!({"hits": [], "is_truncated": true}));
    hits.hits.push(ScoredRecord {
        score: 0.5,
        record: record.clone(),
    });
    assert_golden_value("PartialHits", hits);
    let page = PartialPage {
        records: vec![record],
        next_start_id: Some(POINT_ID),
    };
    assert_golden_value("PartialPage", page);
    let sample: PartialSample = convert_json(json!({"records": [], "match_count": 3}));
    assert_golden_value("PartialSample", sample);
    let statistics = Statistics {
        point_count: 1,
        vector_counts: [("image".into(), 2)].into(),
        indexed_vector_count: 3,
        segment_count: 4,
        indexed_point_counts: [(create_path(), 5)].into(),
        is_indexing: true,
    };
    assert_golden_value("Statistics", statistics);
}
