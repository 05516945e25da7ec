use liveshard_model::*;

use crate::golden::assert_golden_variants;

pub fn create_path() -> JsonPath {
    "a[2].b[]".parse().unwrap()
}

fn create_conditions(name: &str) -> Vec<Condition> {
    vec![Condition::HasVector(name.into())]
}

pub fn create_filter() -> Filter {
    Filter {
        must: create_conditions("a"),
        should: create_conditions("b"),
        must_not: create_conditions("c"),
        min_should: Some(MinShould {
            conditions: create_conditions("d"),
            min_count: 300,
        }),
    }
}

fn create_range<T>(bounds: [T; 4]) -> Range<T> {
    let [gt, gte, lt, lte] = bounds.map(Some);
    Range { gt, gte, lt, lte }
}

fn create_geo_point(longitude: f64) -> GeoPoint {
    GeoPoint {
        longitude,
        latitude: -0.5,
    }
}

const TEXT_PARAMS: TextParams = TextParams {
    tokenizer: Tokenizer::Prefix,
    lowercase: true,
    min_token_length: Some(3),
    max_token_length: Some(4),
    analysis: None,
};

#[test]
fn conditions_have_their_golden_bytes() {
    assert_golden_variants([
        Condition::Field {
            key: create_path(),
            predicate: Predicate::MatchText {
                text: "text".into(),
                params: None,
                mode: TextMode::Phrase,
            },
        },
        Condition::HasId([PointId::Integer(1)].into()),
        Condition::HasVector("name".into()),
        Condition::Nested {
            key: create_path(),
            filter: create_filter(),
        },
        Condition::Filter(create_filter()),
        Condition::Slice(Slice { count: 5, index: 2 }),
    ]);
    assert_golden_variants([
        PathStep::Key("key".into()),
        PathStep::Index(300),
        PathStep::EveryElement,
    ]);
}

#[test]
fn predicates_have_their_golden_bytes() {
    let create_values = || [MatchValue::Integer(1), MatchValue::Keyword("a".into())].into();
    assert_golden_variants([
        Predicate::MatchAny(create_values()),
        Predicate::MatchExcept(create_values()),
        Predicate::MatchText {
            text: "text".into(),
            params: Some(TEXT_PARAMS),
            mode: TextMode::AnyToken,
        },
        Predicate::Range(create_range([1.5, 2.5, 3.5, 4.5])),
        Predicate::DatetimeRangeV1(create_range([-1, 2, 3, 4])),
        Predicate::ValuesCount(create_range([1, 2, 3, 4])),
        Predicate::IsEmpty,
        Predicate::IsNull,
        Predicate::MatchPrefix("prefix".into()),
        Predicate::MatchSubstring("substring".into()),
        Predicate::Geo(GeoArea::Circle {
            center: create_geo_point(1.0),
            radius_meters: 2.0,
        }),
        Predicate::DatetimeRange(create_range([-1, 2, 3, 4])),
        Predicate::ExactRange(create_range([-1, 2, 3, 4].map(ExactNumber::Integer)).into()),
        Predicate::MatchAnyUuid(create_values()),
        Predicate::MatchExceptUuid(create_values()),
    ]);
}

#[test]
fn operands_have_their_golden_bytes() {
    use TextMode::*;
    assert_golden_variants([AllTokens, AnyToken, PhraseV1, Phrase]);
    assert_golden_variants([
        MatchValue::Bool(true),
        MatchValue::Integer(-300),
        MatchValue::Keyword("keyword".into()),
    ]);
    assert_golden_variants([ExactNumber::Integer(-1 << 64), ExactNumber::Float(1.5)]);
    assert_golden_variants([
        GeoArea::Rectangle {
            top_left: create_geo_point(1.0),
            bottom_right: create_geo_point(2.0),
        },
        GeoArea::Circle {
            center: create_geo_point(1.0),
            radius_meters: 2.0,
        },
        GeoArea::Polygon {
            exterior: vec![create_geo_point(1.0)],
            interiors: vec![vec![create_geo_point(2.0)]],
        },
    ]);
}

#[test]
fn schema_enums_have_their_golden_bytes() {
    use {Distance::*, FieldType::*, Tokenizer::*};
    assert_golden_variants([Cosine, Dot, Euclid, Manhattan]);
    assert_golden_variants([Word, Whitespace, Prefix]);
    let text = Text(TEXT_PARAMS);
    assert_golden_variants([
        Keyword,
        Integer,
        Float,
        Bool,
        Datetime,
        Uuid,
        text,
        Geo,
        PrefixKeyword,
    ]);
}
