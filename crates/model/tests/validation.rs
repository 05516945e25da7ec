//! Request validation and cosine normalization.

use liveshard_model::*;
use serde_json::json;

fn create_config(distance: Distance) -> CollectionConfig {
    CollectionConfig {
        vectors: [(String::new(), VectorParams::from_dense(2, distance))].into(),
        shard_count: 1,
        replication_factor: 1,
        payload_schema: PayloadSchema::new(),
        tuning: Payload::default(),
    }
}

fn prepare_vector(distance: Distance, name: &str, components: &[f32]) -> Result<Vec<f32>> {
    let mut request = WriteRequest::Upsert(vec![Point {
        id: PointId::Integer(7),
        vectors: [(name.to_owned(), components.into())].into(),
        payload: Payload::default(),
    }]);
    create_config(distance).prepare_write(&mut request)?;
    let WriteRequest::Upsert(points) = request else {
        unreachable!()
    };
    Ok(points[0].vectors[name].to_vec())
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn cosine_normalization_handles_extreme_magnitudes() {
    let diagonal = [std::f32::consts::FRAC_1_SQRT_2; 2];
    for (components, expected) in [
        ([3.0, -4.0], [0.6, -0.8]),
        ([f32::MAX; 2], diagonal),
        ([1e-45; 2], diagonal),
        (diagonal, diagonal),
        ([0.0; 2], [0.0; 2]),
    ] {
        assert_eq!(
            prepare_vector(Distance::Cosine, "", &components).unwrap(),
            expected
        );
    }
    assert_eq!(
        prepare_vector(Distance::Dot, "", &[3.0, 4.0]).unwrap(),
        [3.0, 4.0]
    );
}

#[test]
fn invalid_writes_name_the_cause() {
    for (name, components, expected_text) in [
        ("image", &[1.0, 2.0][..], "vector name error: image"),
        ("", &[1.0], "dim: 2, got 1 in vector \"\" of point 7"),
        ("", &[1.0, f32::NAN], "component 1"),
        ("", &[f32::INFINITY, 1.0], "component 0"),
        ("", &[1e30, 1.0], "at most 1e18"),
    ] {
        assert_error(
            prepare_vector(Distance::Dot, name, components),
            expected_text,
        );
    }
    let mut request = WriteRequest::Upsert(Vec::new());
    assert_error(
        create_config(Distance::Dot).prepare_write(&mut request),
        "empty",
    );
}

#[test]
fn deepest_accepted_update_leaves_a_parseable_payload() {
    let create_update = |depth| {
        let value = (0..depth).fold(json!("\\\"[[{{"), |value, _| json!({"a": value}));
        PayloadUpdate::Merge {
            payload: Payload::from_object(value.as_object().unwrap()),
            key: Some(
                ["a"; limits::PATH_STEP_COUNT.max]
                    .join(".")
                    .parse()
                    .unwrap(),
            ),
        }
    };
    let validate_update = |update| {
        create_config(Distance::Dot).prepare_write(&mut WriteRequest::Change {
            selector: PointSelector::Filter(Filter::default()),
            change: PointChange::UpdatePayload(update),
        })
    };
    let max_depth = limits::PAYLOAD_DEPTH.max;
    assert_error(
        validate_update(create_update(max_depth + 1)),
        "depth of a payload",
    );
    let max_value_depth = max_depth - limits::PATH_STEP_COUNT.max;
    assert_error(
        validate_update(create_update(max_value_depth + 1)),
        "steps in its key must be 64 or smaller, got 65",
    );
    validate_update(create_update(max_value_depth)).unwrap();
    let updated = create_update(max_value_depth).apply_to_payload(&Payload::default());
    validate_update(PayloadUpdate::Replace(updated)).unwrap();
    // The log of release 0.4.0 can have this update.
    let updated = create_update(max_depth).apply_to_payload(&Payload::default());
    assert!(updated.to_object().contains_key("a"));
}

#[test]
fn invalid_queries_name_the_limit() {
    let validate_query = |edit_request: &dyn Fn(&mut QueryRequest)| {
        let mut request = QueryRequest::new(
            QueryTarget::Nearest(VectorInput::Point(PointId::Integer(1))),
            10,
        );
        edit_request(&mut request);
        create_config(Distance::Dot).prepare_queries(&mut [request])
    };
    let nest_filters = |depth| {
        (1..depth).fold(Filter::default(), |filter, _| Filter {
            must_not: vec![Condition::Filter(filter)],
            ..Filter::default()
        })
    };
    validate_query(&|request| request.filter = nest_filters(32)).unwrap();
    assert_error(
        validate_query(&|request| request.filter = nest_filters(33)),
        "depth of a filter",
    );
    assert_error(
        validate_query(&|request| request.limit = 0),
        "limit must be 1 or larger",
    );
    assert_error(
        validate_query(&|request| request.offset = usize::MAX),
        "offset must be",
    );
    assert_error(
        validate_query(&|request| request.score_threshold = Some(f32::NAN)),
        "score_threshold",
    );
    assert_error(
        validate_query(&|request| request.vector_name = "image".into()),
        "Not existing vector name",
    );
}

#[test]
fn invalid_collections_name_the_limit() {
    let validate_collection = |dimension, shard_count, replication_factor| {
        CreateCollection {
            vectors: [(
                String::new(),
                VectorParams::from_dense(dimension, Distance::Dot),
            )]
            .into(),
            shard_count: Some(shard_count),
            replication_factor: Some(replication_factor),
            tuning: Payload::default(),
        }
        .validate()
    };
    validate_collection(65_536, 64, 3).unwrap();
    assert_error(validate_collection(65_537, 64, 3), "vector size");
    assert_error(validate_collection(4, 0, 3), "shard_number");
    assert_error(validate_collection(4, 64, 0), "replication_factor");
    validate_name("catalog v2.größe").unwrap();
    for name in ["", "a/b", "..", "a\0", &"a".repeat(256)] {
        assert_error(validate_name(name), "collection or alias name");
    }
}
