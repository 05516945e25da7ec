//! The semantics of paths, datetimes and filters.

use liveshard_model::*;
use serde_json::{Value, json};

fn create_condition(key: &str, predicate: Predicate) -> Condition {
    Condition::Field {
        key: key.parse().unwrap(),
        predicate,
    }
}

fn match_integer(integer: i64) -> Predicate {
    Predicate::MatchAny([MatchValue::Integer(integer)].into())
}

fn require_all(must: Vec<Condition>) -> Filter {
    Filter {
        must,
        ..Filter::default()
    }
}

fn is_match(filter: &Filter, payload: &Value) -> bool {
    let (id, object) = (PointId::Integer(1), payload.as_object().unwrap());
    let is_match = filter.matches_point(id, object, &str::is_empty);
    for text in [format!("{payload}"), format!(" {payload:#}")] {
        let input = FilterInput {
            id,
            payload: FilterPayload::Text(&text),
            payload_bytes: text.len(),
            has_vector: &str::is_empty,
        };
        assert_eq!(filter.matches_input(input), is_match, "{text}, {filter:?}");
    }
    is_match
}

/// `matching` and `other` are arrays of values of the field `a`.
#[track_caller]
fn check_predicate(key: &str, predicate: Predicate, matching: Value, other: Value) {
    let filter = require_all(vec![create_condition(key, predicate)]);
    for (values, expected) in [(matching, true), (other, false)] {
        for value in values.as_array().unwrap() {
            assert_eq!(is_match(&filter, &json!({"a": value})), expected, "{value}");
        }
    }
}

const WORD_PARAMS: TextParams = TextParams {
    tokenizer: Tokenizer::Word,
    lowercase: true,
    min_token_length: None,
    max_token_length: None,
    analysis: None,
};

fn match_text(text: &str, params: Option<TextParams>) -> Predicate {
    Predicate::MatchText {
        text: text.into(),
        params,
        mode: TextMode::AllTokens,
    }
}

#[test]
fn paths_round_trip_and_malformed_paths_fail() {
    for text in [
        "a",
        "a.b-c_1",
        "a[].b",
        "a[1][]",
        r#""a.b"."c d""#,
        r#""""#,
        "größe",
    ] {
        assert_eq!(text.parse::<JsonPath>().unwrap().to_string(), text);
    }
    for text in ["", "a b", "a.", ".a", "[0]", "a[", "a[-1]", "a[]b", "\"a"] {
        assert!(
            matches!(text.parse::<JsonPath>(), Err(Error::InvalidInput(_))),
            "{text}"
        );
    }
    assert!(matches!(
        ["a"; 33].join(".").parse::<JsonPath>(),
        Err(Error::OutOfRange(_))
    ));
}

#[test]
fn datetime_forms_denote_the_same_instant() {
    for text in [
        "1970-01-02",
        "1970-01-02 00:00",
        "1970-01-02 00:00:00 UTC",
        "1970-01-02T00:00:00.0utc",
        "1970-01-02t01:00:00+0100",
        "1970-01-02\t01:00:00+01",
        "1970-01-02\t00:00:00",
        "1970-01-0200:00",
        " 1970-01-02",
        " 1970-01-02T00:00",
        " 1970-01-02T00:00:00Z ",
        "1970-01-02T00:00:00",
        "1970-01-02 00:00:00Z",
        "1970-01-02T01:00:00+01:00",
        "1970-01-02T01:00:00.0+0100",
        "1970-01-02T01:00:00+01",
        "1970-01-02T01:00:00 +0100",
        "1970-01-02 01:00:00 +0100",
    ] {
        assert_eq!(parse_datetime(text), Some(86_400_000_000), "{text}");
    }
    assert_eq!(parse_datetime("1970-01-01T00:00:00.000002"), Some(2));
    assert_eq!(parse_datetime("1970-02-30"), None);
}

#[test]
fn match_is_typed_and_enters_one_array_level() {
    check_predicate(
        "a",
        match_integer(1),
        json!([1, 1.0, [2, 1]]),
        json!(["1", true, 1.5, [[1]], null]),
    );
    check_predicate(
        "a.b",
        match_integer(1),
        json!([{"b": 1}]),
        json!([[{"b": 1}]]),
    );
    check_predicate(
        "a[].b",
        match_integer(1),
        json!([[{"b": 1}]]),
        json!([{"b": 1}]),
    );
    check_predicate(
        "a[1]",
        match_integer(1),
        json!([[0, 1]]),
        json!([[1, 0], 1]),
    );
    let large = (1i64 << 53) + 1;
    check_predicate(
        "a",
        match_integer(large),
        json!([large]),
        json!([large - 1, large as f64]),
    );
    let except = Predicate::MatchExcept([MatchValue::Integer(1)].into());
    check_predicate(
        "a",
        except,
        json!([2, "1", [1, 2]]),
        json!([1, [1], [], null, [null]]),
    );
}

#[test]
fn one_element_must_meet_all_range_bounds() {
    let range = Range {
        gt: Some(1.0),
        lte: Some(3.0),
        ..Range::default()
    };
    check_predicate(
        "a",
        Predicate::Range(range),
        json!([3, 1.5, [0, 2]]),
        json!([1, [0, 4], "2"]),
    );
    let range = Range {
        gte: Some(0),
        ..Range::default()
    };
    check_predicate(
        "a",
        Predicate::DatetimeRange(range),
        json!(["1970-01-01"]),
        json!(["1969-12-31", "today", 1]),
    );
}

#[test]
fn range_compares_large_integers_exactly() {
    let bound = (1i64 << 53) + 1;
    let create_range = |gte, lte| {
        Predicate::from_range(Range {
            gte: Some(gte),
            lte: Some(lte),
            ..Range::default()
        })
    };
    let integer = ExactNumber::Integer(bound.into());
    check_predicate(
        "a",
        create_range(integer, integer),
        json!([bound]),
        json!([bound - 1, bound + 1, bound as f64]),
    );
    let float = ExactNumber::Float(bound as f64);
    check_predicate(
        "a",
        create_range(ExactNumber::Float(0.5), float),
        json!([0.5, bound - 1, bound as f64]),
        json!([0, bound]),
    );
    let (min, max) = (
        ExactNumber::Integer((i64::MIN + 1).into()),
        ExactNumber::Integer((u64::MAX - 1).into()),
    );
    check_predicate(
        "a",
        create_range(min, max),
        json!([i64::MIN + 1, u64::MAX - 1]),
        json!([i64::MIN, u64::MAX, u64::MAX as f64]),
    );
}

#[test]
fn range_without_bounds_matches_datetimes_under_a_datetime_index() {
    let payloads = [json!({"a": "2024-03-01T12:00:00Z"}), json!({"a": 5})];
    for (field_type, gt, expected) in [
        (Some(FieldType::Datetime), None, [true, false]),
        (Some(FieldType::Datetime), Some(3.0), [false, true]),
        (Some(FieldType::Integer), None, [false, true]),
        (None, None, [false, true]),
    ] {
        let schema = PayloadSchema::from_iter(field_type.map(|field_type| {
            let tuning = Payload::default();
            ("a".parse().unwrap(), FieldSchema { field_type, tuning })
        }));
        let range = Range {
            gt,
            ..Range::default()
        };
        let bind_predicate = |predicate| {
            let mut filter = Filter::from(create_condition("a", predicate));
            filter.bind_predicates(&schema);
            filter
        };
        let filter = bind_predicate(Predicate::Range(range));
        let actual = payloads.each_ref().map(|value| is_match(&filter, value));
        assert_eq!(actual, expected, "{filter:?}");
        let datetime_filter = bind_predicate(Predicate::DatetimeRange(Range::default()));
        assert_eq!(filter == datetime_filter, expected[0], "{filter:?}");
    }
}

#[test]
fn logged_predicates_keep_the_encodings_and_results_of_release_0_1_0() {
    const UUID: &str = "550E8400-E29B-41D4-A716-446655440000";
    let operands = || [MatchValue::Keyword(UUID.into())].into();
    let datetime_range = Predicate::DatetimeRange(Range::default());
    let bounds = Range {
        gt: Some(ExactNumber::Integer(1 << 53)),
        ..Range::default()
    };
    let integer_range = Predicate::from_range(bounds);
    let field = FieldSchema {
        field_type: FieldType::Uuid,
        tuning: Payload::default(),
    };
    let schema = [("a".parse().unwrap(), field)].into();
    for (predicate, v1_variant_index, value, is_v1_match) in [
        (
            Predicate::MatchAny(operands()),
            0,
            json!(UUID.to_lowercase()),
            false,
        ),
        (
            Predicate::MatchExcept(operands()),
            1,
            json!(UUID.replace('-', "")),
            true,
        ),
        (integer_range, 3, json!((1u64 << 53) + 1), false),
        (datetime_range, 4, json!("2024-03-01 12:00:00 UTC"), false),
    ] {
        let v1_predicate = match predicate.clone() {
            Predicate::DatetimeRange(range) => Predicate::DatetimeRangeV1(range),
            Predicate::ExactRange(_) => {
                Predicate::Range(bounds.map_bounds(ExactNumber::round_to_float))
            }
            predicate => predicate,
        };
        assert_eq!(
            postcard::to_stdvec(&v1_predicate).unwrap()[0],
            v1_variant_index
        );
        let v1_filter = Filter::from(create_condition("a", v1_predicate));
        let mut v2_filter = Filter::from(create_condition("a", predicate));
        v2_filter.bind_predicates(&schema);
        assert_eq!(is_match(&v1_filter, &json!({"a": value})), is_v1_match);
        assert_eq!(is_match(&v2_filter, &json!({"a": value})), !is_v1_match);
    }
}

#[test]
fn null_empty_and_count_are_distinct() {
    check_predicate(
        "a",
        Predicate::IsEmpty,
        json!([null, []]),
        json!(["", {}, [null]]),
    );
    check_predicate("a.b", Predicate::IsEmpty, json!([{}]), json!([{"b": 0}]));
    check_predicate(
        "a.b",
        Predicate::IsNull,
        json!([{"b": null}, {"b": [1, null]}]),
        json!([{}, {"b": []}, {"b": [[null]]}]),
    );
    let range = Range {
        lt: Some(2),
        ..Range::default()
    };
    check_predicate(
        "a",
        Predicate::ValuesCount(range),
        json!([null, [], 5, [5]]),
        json!([[5, null]]),
    );
    check_predicate(
        "a[].b",
        Predicate::ValuesCount(range),
        json!([[], [{"b": 1}, {"b": [2, 3]}]]),
        json!([[{"b": [2, 3]}]]),
    );
}

#[test]
fn text_matches_whole_tokens() {
    check_predicate(
        "a",
        match_text("shoe red", None),
        json!(["RED, SHOE"]),
        json!(["red shoes", ["red", "shoe"]]),
    );
    check_predicate(
        "a",
        match_text("shoe Red", Some(WORD_PARAMS)),
        json!(["RED, shoe", ["red", "shoe"]]),
        json!(["red shoes", "red"]),
    );
    check_predicate(
        "a",
        match_text("!", Some(WORD_PARAMS)),
        json!([]),
        json!(["!", "red"]),
    );
    let params = TextParams {
        tokenizer: Tokenizer::Whitespace,
        lowercase: false,
        ..WORD_PARAMS
    };
    check_predicate(
        "a",
        match_text("T-1", Some(params)),
        json!(["a T-1"]),
        json!(["t-1", "T 1"]),
    );
    let params = TextParams {
        tokenizer: Tokenizer::Prefix,
        min_token_length: Some(2),
        max_token_length: Some(3),
        ..WORD_PARAMS
    };
    check_predicate(
        "a",
        match_text("x grün sh", Some(params)),
        json!(["Grüße shoe"]),
        json!(["gr shoe"]),
    );
}

#[test]
fn other_text_modes_and_string_matches_test_one_string() {
    check_predicate(
        "a",
        Predicate::from_text("Red shoe".into(), TextMode::Phrase),
        json!(["a red, red SHOE"]),
        json!(["shoe red", "red left shoe", ["red", "shoe"]]),
    );
    check_predicate(
        "a",
        Predicate::from_text("Red shoe".into(), TextMode::AnyToken),
        json!(["red", [1, "a shoe"]]),
        json!(["shoes", ""]),
    );
    check_predicate(
        "a",
        Predicate::MatchPrefix("re".into()),
        json!(["re", ["x", "red"]]),
        json!(["Red", "are"]),
    );
    check_predicate(
        "a",
        Predicate::MatchSubstring("".into()),
        json!(["", "x"]),
        json!([1, null]),
    );
}

fn create_geo_point([longitude, latitude]: [i32; 2]) -> GeoPoint {
    GeoPoint {
        longitude: longitude.into(),
        latitude: latitude.into(),
    }
}

#[track_caller]
fn check_area(area: GeoArea, inside: &[[i32; 2]], outside: &[[i32; 2]]) {
    area.validate().unwrap();
    let [inside, outside] = [inside, outside].map(|points| {
        points
            .iter()
            .map(|&point| json!(create_geo_point(point)))
            .collect()
    });
    check_predicate("a", Predicate::Geo(area), inside, outside);
}

#[test]
fn geo_areas_cross_the_antimeridian_and_the_poles() {
    let [top_left, bottom_right] = [[170, 10], [-170, -10]].map(create_geo_point);
    check_area(
        GeoArea::Rectangle {
            top_left,
            bottom_right,
        },
        &[[180, 0], [-175, 9]],
        &[[0, 0], [170, 0], [175, 10], [181, 0]],
    );
    // One degree of a great circle is 111.2 km.
    let circle = GeoArea::Circle {
        center: create_geo_point([0, 89]),
        radius_meters: 223e3,
    };
    check_area(circle, &[[180, 89], [0, 87]], &[[180, 88], [0, 86]]);
}

#[test]
fn polygons_exclude_their_holes_and_boundaries() {
    let create_ring = |points: &[[i32; 2]]| points.iter().copied().map(create_geo_point).collect();
    let polygon = GeoArea::Polygon {
        exterior: create_ring(&[[0, 0], [10, 0], [10, 10], [5, 6], [0, 10], [0, 0]]),
        interiors: vec![create_ring(&[[1, 1], [1, 5], [5, 1], [1, 1]])],
    };
    check_area(
        polygon,
        &[[1, 6], [9, 9], [6, 1]],
        &[[5, 7], [-1, 6], [-1, 10], [2, 2], [3, 3], [5, 0], [0, 0]],
    );
}

#[test]
fn text_params_are_bound_inside_nested_conditions() {
    let condition = create_condition("title", match_text("RE", None));
    let mut filter = require_all(vec![Condition::Nested {
        key: "a".parse().unwrap(),
        filter: require_all(vec![condition]),
    }]);
    let payload = json!({"a": [{"title": "red shoe"}]});
    let field = FieldSchema {
        field_type: FieldType::Text(TextParams {
            tokenizer: Tokenizer::Prefix,
            ..WORD_PARAMS
        }),
        tuning: Payload::default(),
    };
    filter.bind_predicates(&[("a[].title".parse().unwrap(), field)].into());
    assert!(is_match(&filter, &payload));
    filter.bind_predicates(&PayloadSchema::new());
    assert!(!is_match(&filter, &payload));
}

#[test]
fn only_nested_ties_conditions_to_one_element() {
    let create_filter = |keys: [&str; 2]| {
        require_all(
            keys.map(|key| create_condition(key, match_integer(1)))
                .into(),
        )
    };
    let nested = require_all(vec![Condition::Nested {
        key: "a".parse().unwrap(),
        filter: create_filter(["x", "y"]),
    }]);
    let payload = json!({"a": [{"x": 1}, {"y": 1}]});
    assert!(is_match(&create_filter(["a[].x", "a[].y"]), &payload));
    assert!(!is_match(&nested, &payload));
    assert!(is_match(&nested, &json!({"a": [3, {"x": 1, "y": 1}]})));
}

#[test]
fn all_clauses_are_required() {
    let satisfied = Condition::HasId([PointId::Integer(1)].into());
    let unsatisfied = Condition::HasVector("image".into());
    let base = require_all(vec![satisfied.clone()]);
    let conditions = vec![satisfied, unsatisfied.clone()];
    let create_clause = |min_count| {
        Some(MinShould {
            conditions: conditions.clone(),
            min_count,
        })
    };
    for (filter, expected) in [
        (Filter::default(), true),
        (
            Filter {
                should: conditions.clone(),
                ..base.clone()
            },
            true,
        ),
        (
            Filter {
                should: vec![unsatisfied],
                ..base.clone()
            },
            false,
        ),
        (
            Filter {
                must_not: vec![Condition::Filter(Filter::default())],
                ..base.clone()
            },
            false,
        ),
        (
            Filter {
                min_should: create_clause(1),
                ..base.clone()
            },
            true,
        ),
        (
            Filter {
                min_should: create_clause(2),
                ..base
            },
            false,
        ),
    ] {
        assert_eq!(is_match(&filter, &json!({})), expected, "{filter:?}");
    }
}

#[test]
fn formula_is_cancelled_within_one_condition() {
    thread_local!(static CHECK_COUNT: std::cell::Cell<usize> = 0.into());
    let filter = Filter {
        should: vec![create_condition("a", match_integer(1)); 1_000],
        ..Filter::default()
    };
    let formula = Formula {
        expression: Expression::Condition(Box::new(filter)),
        defaults: Default::default(),
    };
    let payload = json!({"a": vec![0; 10_000]});
    let record = Record {
        id: PointId::Integer(1),
        version: 1,
        payload: payload.as_object().map(Payload::from_object),
        vectors: None,
        order_value: None,
    };
    let check_cancellation = || match CHECK_COUNT.replace(CHECK_COUNT.get() + 1) {
        ..10 => Ok(()),
        _ => Err(Error::Unavailable("cancelled".into())),
    };
    let score = formula.compute_score(&record, &[], check_cancellation);
    assert_eq!(score, Err(Error::Unavailable("cancelled".into())));
}
