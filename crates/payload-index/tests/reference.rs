//! Compares evaluation on indexes with `Filter::matches_point`, on payloads of mixed types.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::*;
use liveshard_payload_index::*;
use liveshard_rows::{Row, RowSet};
use proptest::{
    collection::{btree_map, btree_set, vec},
    option,
    prelude::*,
    sample::select,
};
use serde_json::{Value, json};

#[derive(Clone, Default)]
struct Shard {
    payloads: BTreeMap<Row, JsonObject>,
    live_rows: RowSet,
    vector_rows: RowSet,
    indexes: BTreeMap<JsonPath, FieldIndex>,
}

impl Shard {
    fn new(fields: impl IntoIterator<Item = (JsonPath, FieldType)>) -> Self {
        let indexes = fields
            .into_iter()
            .map(|(path, field_type)| (path, FieldIndex::new(field_type)));
        Self {
            indexes: indexes.collect(),
            ..Self::default()
        }
    }

    /// Even rows have the vector `""`.
    fn set_payload(&mut self, row: Row, payload: Option<JsonObject>) {
        for (path, index) in &mut self.indexes {
            let values = payload
                .as_ref()
                .map(|payload| extract_values(path, index.get_field_type(), payload))
                .unwrap_or_default();
            let bytes = postcard::to_stdvec(&values).unwrap();
            index.set_row_values(row, &postcard::from_bytes(&bytes).unwrap());
            assert_eq!(
                postcard::to_stdvec(&index.get_row_values(row)).unwrap(),
                bytes
            );
            index.set_row_values(row, &values);
            assert_eq!(index.get_row_values(row), values);
        }
        if let Some(payload) = payload {
            self.payloads.insert(row, payload);
            self.live_rows.insert(row);
            self.vector_rows
                .extend(row.is_multiple_of(2).then_some(row));
        } else {
            self.payloads.remove(&row);
            self.live_rows.remove(row);
            self.vector_rows.remove(row);
        }
    }

    fn compile_filter(&self, filter: &Filter) -> CompiledFilter {
        let mut compiled = CompiledFilter::new(filter, &|path| {
            self.indexes.get(path).map(FieldIndex::get_field_type)
        });
        compiled.sort_conditions(self);
        compiled
    }

    fn check_filter(&self, filter: &Filter, compiled: &CompiledFilter) -> Matches {
        let bound = compiled.bind_to_shard(self);
        let (mut possible_rows, mut unverified_rows) = (Vec::new(), Vec::new());
        for (&row, payload) in &self.payloads {
            let has_vector = |name: &str| name.is_empty() && row % 2 == 0;
            let expected = filter.matches_point(self.get_id(row), payload, &has_vector);
            let text = Payload::from_object(payload);
            let input = FilterInput {
                id: self.get_id(row),
                payload: FilterPayload::from_unparsed(&text),
                payload_bytes: 0,
                has_vector: &has_vector,
            };
            assert_eq!(
                filter.matches_input(input),
                expected,
                "{payload:?}, {filter:?}"
            );
            let is_possible = bound.is_possible_match(row);
            possible_rows.extend(is_possible.then_some(row));
            if is_possible && bound.is_unverified(row) {
                unverified_rows.push(row);
            } else {
                assert_eq!(is_possible, expected, "row {row}: {payload:?}, {filter:?}");
            }
        }
        let flat_rows = bound.find_possible_rows().to_row_set();
        assert_eq!(Vec::from_iter(flat_rows.iter()), possible_rows);
        let matches = bound.find_matches();
        assert_eq!(matches.possible_rows.len(), possible_rows.len());
        assert_eq!(Vec::from_iter(matches.possible_rows.iter()), possible_rows);
        assert_eq!(
            Vec::from_iter(matches.unverified_rows.iter()),
            unverified_rows
        );
        let estimate = bound.estimate_matches();
        assert!((0.0..=self.payloads.len() as f64).contains(&estimate.possible_count));
        assert!((0.0..=estimate.possible_count).contains(&estimate.unverified_count));
        matches
    }
}

impl RowSource for Shard {
    fn get_live_rows(&self) -> &RowSet {
        &self.live_rows
    }

    fn get_field_index(&self, path: &JsonPath) -> Option<&FieldIndex> {
        self.indexes.get(path)
    }

    fn get_vector_rows(&self, name: &str) -> Option<&RowSet> {
        name.is_empty().then_some(&self.vector_rows)
    }

    fn get_id(&self, row: Row) -> PointId {
        assert!(self.live_rows.contains(row));
        PointId::Integer(row.into())
    }

    fn find_row(&self, id: PointId) -> Option<Row> {
        let PointId::Integer(row) = id else {
            return None;
        };
        self.live_rows.contains(row as Row).then_some(row as Row)
    }
}

const INTEGERS: &[i64] = &[
    i64::MIN,
    i64::MIN + 1,
    i64::MIN + 2,
    -1,
    0,
    1,
    2,
    1 << 53,
    (1 << 53) + 1,
    (1 << 53) + 2,
    i64::MAX,
];
const FLOATS: &[f64] = &[
    f64::MIN,
    i64::MIN as f64,
    -1.5,
    -0.0,
    0.0,
    1.0,
    2.0,
    2.5,
    (1u64 << 53) as f64,
    ((1u64 << 53) + 2) as f64,
    i64::MAX as f64,
    f64::MAX,
];
const STRINGS: &[&str] = &[
    "",
    "1",
    "red",
    "Red shoe",
    "shoe red",
    "sh",
    "1970-01-01",
    "1970-01-01T00:00:00Z",
    "1970-01-01 00:00:01",
    "1970-01-01 00:00:01 UTC",
    "550e8400-e29b-41d4-a716-446655440000",
    "550E8400-E29B-41D4-A716-446655440000",
    "550e8400e29b41d4a716446655440000",
];

fn generate_geo_point() -> impl Strategy<Value = GeoPoint> + Clone {
    let longitudes = select(&[-180.0, -179.99, -1e-9, 0.0, 1e-9, 0.5, 60.0, 179.99, 180.0][..]);
    let latitudes = select(&[-90.0, -0.5, 0.0, 0.01, 0.5, 80.0, 89.99, 90.0][..]);
    (longitudes, latitudes).prop_map(|(longitude, latitude)| GeoPoint {
        longitude,
        latitude,
    })
}

fn generate_geo_area() -> impl Strategy<Value = GeoArea> {
    prop_oneof![
        (generate_geo_point(), generate_geo_point()).prop_map(|(top_left, bottom_right)| {
            GeoArea::Rectangle {
                top_left,
                bottom_right,
            }
        }),
        (generate_geo_point(), 0.0..18.0f64).prop_map(|(center, exponent)| GeoArea::Circle {
            center,
            radius_meters: exponent.exp()
        }),
        vec(generate_geo_point(), 3..6).prop_map(|points| GeoArea::Polygon {
            exterior: [&points[..], &points[..1]].concat(),
            interiors: Vec::new()
        }),
    ]
}

fn generate_path() -> impl Strategy<Value = JsonPath> {
    select(&["a", "a", "a", "b", "b", "a.b", "a[]", "a[1]", "a[].b"][..])
        .prop_map(|text| text.parse().unwrap())
}

fn generate_object(values: impl Strategy<Value = Value>) -> impl Strategy<Value = JsonObject> {
    btree_map(select(vec!["a".to_owned(), "b".to_owned()]), values, 0..=2)
        .prop_map(JsonObject::from_iter)
}

fn generate_payload() -> impl Strategy<Value = JsonObject> {
    let scalar = prop_oneof![
        select(vec![
            json!(null),
            json!(true),
            json!(false),
            json!(u64::MAX - 1),
            json!(u64::MAX)
        ]),
        select(INTEGERS).prop_map(Value::from),
        select(FLOATS).prop_map(Value::from),
        select(STRINGS).prop_map(Value::from),
        generate_geo_point().prop_map(|point| json!(point)),
    ];
    let nested = scalar.clone().prop_recursive(2, 12, 3, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..4).prop_map(Value::from),
            generate_object(inner).prop_map(Value::from)
        ]
    });
    generate_object(prop_oneof![scalar, nested])
}

fn generate_text_params() -> impl Strategy<Value = TextParams> {
    let analysis = TextAnalysis {
        stemmer_language: "english".parse().ok(),
        custom_stop_words: ["red".to_owned()].into(),
        is_scored: true,
        ..Default::default()
    };
    let analyses = select(vec![Default::default(), Default::default(), analysis]);
    (
        select(&[Tokenizer::Word, Tokenizer::Prefix][..]),
        analyses,
        any::<bool>(),
    )
        .prop_map(|(tokenizer, analysis, has_token_pairs)| TextParams {
            tokenizer,
            lowercase: true,
            min_token_length: Some(2),
            max_token_length: None,
            analysis: TextAnalysis {
                has_token_pairs: has_token_pairs && tokenizer != Tokenizer::Prefix,
                ..analysis
            }
            .into_option(),
        })
}

fn generate_schema() -> impl Strategy<Value = BTreeMap<JsonPath, FieldType>> {
    use FieldType::*;
    let field_type = prop_oneof![
        4 => select(&[Keyword, PrefixKeyword, Integer, Float, Bool, Datetime, Uuid, Geo][..]),
        1 => generate_text_params().prop_map(Text),
    ];
    vec((generate_path(), field_type), 0..16).prop_map(BTreeMap::from_iter)
}

fn generate_range<T: Copy + std::fmt::Debug + 'static>(
    bounds: Vec<T>,
) -> impl Strategy<Value = Range<T>> {
    prop::array::uniform4(option::weighted(0.35, select(bounds)))
        .prop_map(|[gt, gte, lt, lte]| Range { gt, gte, lt, lte })
}

fn generate_predicate() -> impl Strategy<Value = Predicate> {
    let operands = btree_set(
        prop_oneof![
            any::<bool>().prop_map(MatchValue::Bool),
            select(INTEGERS).prop_map(MatchValue::Integer),
            select(STRINGS).prop_map(|text| MatchValue::Keyword(text.into())),
        ],
        0..6,
    );
    let text_modes = select(&[TextMode::AllTokens, TextMode::AnyToken, TextMode::Phrase][..]);
    let uuid_operands = (operands.clone()).prop_map(|operands| {
        operands
            .into_iter()
            .map(MatchValue::normalize_uuid)
            .collect()
    });
    let integer_bounds = (INTEGERS.iter().map(|&integer| integer.into())).chain([u64::MAX.into()]);
    let exact_bounds = (FLOATS.iter().copied().map(ExactNumber::Float))
        .chain(integer_bounds.map(ExactNumber::Integer));
    let generate_datetime_range = || generate_range(vec![i64::MIN, 0, 1_000_000, i64::MAX]);
    prop_oneof![
        2 => uuid_operands.clone().prop_map(Predicate::MatchAnyUuid),
        2 => uuid_operands.prop_map(Predicate::MatchExceptUuid),
        3 => generate_range(exact_bounds.collect()).prop_map(Predicate::from_range),
        3 => operands.clone().prop_map(Predicate::MatchAny),
        2 => operands.prop_map(Predicate::MatchExcept),
        2 => (select(STRINGS), option::weighted(0.8, generate_text_params()), text_modes)
            .prop_map(|(text, params, mode)| {
                Predicate::MatchText { text: text.into(), params, mode }
            }),
        2 => (select(STRINGS), 0..40usize)
            .prop_map(|(text, length)| Predicate::MatchPrefix(text.chars().take(length).collect())),
        3 => generate_geo_area().prop_map(Predicate::Geo),
        3 => generate_range([FLOATS, &[f64::INFINITY, f64::NEG_INFINITY]].concat())
            .prop_map(Predicate::Range),
        1 => generate_datetime_range().prop_map(Predicate::DatetimeRange),
        1 => generate_datetime_range().prop_map(Predicate::DatetimeRangeV1),
        1 => generate_range(vec![0, 1, 2]).prop_map(Predicate::ValuesCount),
        2 => select(vec![Predicate::IsEmpty, Predicate::IsNull]),
    ]
}

fn require_all(must: Vec<Condition>) -> Filter {
    Filter {
        must,
        ..Filter::default()
    }
}

fn generate_filter() -> impl Strategy<Value = Filter> {
    let leaf = prop_oneof![
        10 => (generate_path(), generate_predicate())
            .prop_map(|(key, predicate)| Condition::Field { key, predicate }),
        1 => btree_set((0..80u64).prop_map(PointId::Integer), 0..5).prop_map(Condition::HasId),
        1 => select(&["", "image"][..]).prop_map(|name| Condition::HasVector(name.into())),
    ]
    .boxed();
    let compound = leaf.clone().prop_recursive(2, 8, 3, |inner| {
        let clause =
            option::weighted(0.45, vec(inner.clone(), 1..3)).prop_map(Option::unwrap_or_default);
        let min_should =
            (vec(inner, 0..4), 0..4usize).prop_map(|(conditions, min_count)| MinShould {
                conditions,
                min_count,
            });
        (
            prop::array::uniform3(clause),
            option::weighted(0.2, min_should),
            option::weighted(0.25, generate_path()),
        )
            .prop_map(|([must, should, must_not], min_should, nested_key)| {
                let filter = Filter {
                    must,
                    should,
                    must_not,
                    min_should,
                };
                match nested_key {
                    Some(key) => Condition::Nested { key, filter },
                    None => Condition::Filter(filter),
                }
            })
    });
    prop_oneof![leaf, compound].prop_map(|condition| require_all(vec![condition]))
}

/// Adds JSON syntax within strings and keys, and coordinates of every type.
fn generate_irregular_payload() -> impl Strategy<Value = JsonObject> {
    let scalar = prop_oneof![
        select(&["null", "]", "red, [shoe", "{\"a\":1}", "red\\", "é\nred"][..])
            .prop_map(Value::from),
        (-200.0..200.0).prop_map(Value::from),
        generate_payload().prop_map(|mut object| object.remove("a").unwrap_or_default()),
    ];
    let keys = select(&["a", "b", "lat", "lon", "a\"", ""][..]).prop_map(str::to_owned);
    generate_object(scalar.prop_recursive(3, 24, 4, move |inner| {
        prop_oneof![
            vec(inner.clone(), 0..4).prop_map(Value::from),
            vec((keys.clone(), inner), 0..6).prop_map(Value::from_iter),
        ]
    }))
}

proptest! {
    #[test]
    fn text_matches_the_filters_of_its_tree(
        payloads in vec(generate_irregular_payload(), 20),
        mut filters in vec(generate_filter(), 20),
        key in generate_path(),
    ) {
        let predicate = Predicate::MatchSubstring("\nred".into());
        filters.push(Condition::Field { key, predicate }.into());
        let (id, has_vector) = (PointId::Integer(0), &str::is_empty);
        for payload in payloads {
            let compact_text = json!(payload).to_string();
            let escaped_text = format!(" {:#} ", json!(payload)).replace("\"a\"", "\"\\u0061\"");
            for filter in &filters {
                let expected = filter.matches_point(id, &payload, has_vector);
                for text in [&compact_text, &escaped_text] {
                    let payload = FilterPayload::Text(text);
                    let input = FilterInput { id, payload, payload_bytes: text.len(), has_vector };
                    assert_eq!(filter.matches_input(input), expected, "{text}, {filter:?}");
                }
            }
        }
    }

    /// `order_by` and facets encode one element at a time.
    #[test]
    fn elements_have_the_terms_of_their_tree(
        schema in generate_schema(),
        payloads in vec(generate_irregular_payload(), 20),
    ) {
        for (path, field_type) in schema {
            // Its frequencies and its length span all elements, and neither feature accepts a text index.
            if matches!(&field_type, FieldType::Text(params) if params.is_scored()) {
                continue;
            }
            let order = FieldOrder { is_float: field_type == FieldType::Float, is_descending: false };
            for payload in &payloads {
                let expected = order.iterate_value_ranks(extract_values(&path, field_type.clone(), payload));
                let text = Payload::from_object(payload);
                let actual = (path.iterate_elements(&text))
                    .flat_map(|element| order.iterate_value_ranks(encode_values(field_type.clone(), &[&element])));
                assert_eq!(BTreeSet::from_iter(actual), BTreeSet::from_iter(expected), "{payload:?}");
            }
        }
    }

    #[test]
    fn text_has_the_values_of_its_tree(schema in generate_schema(), payload in generate_payload()) {
        let payload = Payload::from_object(&payload);
        for (path, field_type) in schema {
            let PathStep::Key(key) = &path.steps[0] else {
                unreachable!("a path starts with a key");
            };
            let text = payload.find_value_texts(&[key])[0];
            let mut expected = extract_values(&path, field_type.clone(), &payload.to_object());
            assert_eq!(encode_value_text(&path, field_type.clone(), text, |_| true), expected);
            if expected.get_term_count() > 0 {
                expected.defer_terms();
            }
            assert_eq!(encode_value_text(&path, field_type, text, |count| count == 0), expected);
        }
    }

    #[test]
    fn indexes_never_contradict_the_reference(
        schema in generate_schema(),
        other_schema in generate_schema(),
        // Many empty payloads make the other rows sparse, which selects the other strategy.
        empty_row_count in prop_oneof![4 => Just(0), 1 => Just(4_000)],
        writes in vec((0..80u32, option::weighted(0.85, generate_payload())), 0..160),
        filters in vec(generate_filter(), 40),
    ) {
        let mut shard = Shard::new(schema);
        for row in 0..empty_row_count {
            shard.set_payload(20_000 + row, Some(JsonObject::new()));
        }
        for (row, payload) in &writes {
            shard.set_payload(*row, payload.clone());
        }
        let snapshot = shard.clone();
        for (row, payload) in writes {
            shard.set_payload(row / 2, payload);
        }
        // Loads the indexes again, as a restart does. Some rows have the format of release 0.1.0, or no terms.
        for (path, index) in &mut shard.indexes {
            let field_type = index.get_field_type();
            let mut rows = Vec::from_iter((0..80).map(|row| (row, index.get_row_values(row))));
            for (row, values) in rows.iter_mut().step_by(3) {
                if let Some(payload) = shard.payloads.get(row) {
                    *values = FieldValues::from_v1(extract_v1_values(path, field_type.clone(), payload), field_type.clone());
                }
            }
            for (_, values) in rows.iter_mut().step_by(5).filter(|(_, values)| values.get_term_count() > 0) {
                values.defer_terms();
            }
            let mut builder = FieldIndexBuilder::new(field_type);
            rows.iter().for_each(|(row, values)| builder.add_row(*row, values));
            *index = builder.into_index();
        }
        for filter in &filters {
            shard.check_filter(filter, &shard.compile_filter(filter));
            snapshot.check_filter(filter, &snapshot.compile_filter(filter));
            let compiled = CompiledFilter::new(filter, &|path| other_schema.get(path).cloned());
            shard.check_filter(filter, &compiled);
        }
    }
}

/// Returns the row that release 0.1.0 stores. It is partial if that release lacks one of its terms.
fn extract_v1_values(
    path: &JsonPath,
    field_type: FieldType,
    payload: &JsonObject,
) -> FieldValuesV1 {
    let decode_fields = |values: FieldValues| -> (Vec<Term>, [bool; 3], Option<ValueRules>) {
        postcard::from_bytes(&postcard::to_stdvec(&values).unwrap()).unwrap()
    };
    let (mut terms, [is_populated, is_null, is_partial], rules) =
        decode_fields(extract_values(path, field_type.clone(), payload));
    if rules.is_some() {
        let v1_terms: BTreeSet<Term> = (path.iterate_elements(&Payload::from_object(payload)))
            .map(|element| decode_fields(encode_values(field_type.clone(), &[&element])))
            .filter(|(.., rules)| rules.is_none())
            .flat_map(|(terms, ..)| terms)
            .collect();
        terms.retain(|term| v1_terms.contains(term));
    }
    let fields = (terms, is_populated, is_null, is_partial || rules.is_some());
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

fn create_condition(key: &str, predicate: Predicate) -> Condition {
    Condition::Field {
        key: key.parse().unwrap(),
        predicate,
    }
}

#[test]
fn only_rows_that_indexes_cannot_decide_are_unverified() {
    let fields = [
        ("brand", FieldType::Keyword),
        ("price", FieldType::Float),
        ("offers[].size", FieldType::Integer),
    ];
    let mut shard = Shard::new(fields.map(|(key, field_type)| (key.parse().unwrap(), field_type)));
    for row in 0..40_000 {
        let price = if row == 7 {
            json!("unknown")
        } else {
            json!(row * 7_919 % 40_000)
        };
        let payload = json!({"brand": format!("brand-{}", row % 10), "price": price, "offers": [{"size": row % 1_000}]});
        shard.set_payload(row, payload.as_object().cloned());
    }
    let brands = BTreeSet::from([MatchValue::Keyword("brand-3".into())]);
    let brand = create_condition("brand", Predicate::MatchAny(brands.clone()));
    let price = create_condition(
        "price",
        Predicate::Range(Range {
            lt: Some(10_000.0),
            ..Range::default()
        }),
    );
    let size = create_condition("size", Predicate::MatchAny([MatchValue::Integer(5)].into()));
    let small_offer = create_condition(
        "offers[].size",
        Predicate::Range(Range {
            gte: Some(10.0),
            lt: Some(20.0),
            ..Range::default()
        }),
    );
    let offer = Condition::Nested {
        key: "offers".parse().unwrap(),
        filter: require_all(vec![size]),
    };
    for (conditions, possible_count, unverified_count) in [
        (vec![brand.clone()], 4_000, 0),
        (
            vec![create_condition("brand", Predicate::MatchExcept(brands))],
            36_000,
            0,
        ),
        (vec![price.clone()], 10_001, 1),
        (vec![price.clone(), small_offer], 100, 0),
        (vec![brand.clone(), price], 1_000, 0),
        (
            vec![brand, create_condition("color", Predicate::IsNull)],
            4_000,
            4_000,
        ),
        (vec![offer], 40, 40),
    ] {
        let filter = require_all(conditions);
        let compiled = shard.compile_filter(&filter);
        let matches = shard.check_filter(&filter, &compiled);
        assert_eq!(matches.possible_rows.len(), possible_count, "{filter:?}");
        assert_eq!(
            matches.unverified_rows.len(),
            unverified_count,
            "{filter:?}"
        );
        let estimate = compiled.bind_to_shard(&shard).estimate_matches();
        assert_eq!(
            estimate.possible_count.round() as usize,
            possible_count,
            "{filter:?}"
        );
    }
}

/// Two entries for each of `rows`, in another order.
fn list_entry_rows(rows: impl Iterator<Item = Row>) -> Vec<Row> {
    let mut entry_rows = Vec::from_iter(rows.flat_map(|row| [row; 2]).enumerate());
    entry_rows.sort_by_key(|&(index, _)| index * 7919 % 1009);
    entry_rows.into_iter().map(|(_, row)| row).collect()
}

impl Shard {
    fn create_encoder(&self, dictionaries: &Dictionaries) -> ColumnEncoder<'_> {
        ColumnEncoder::new(&self.live_rows, self.indexes.values(), dictionaries)
    }

    /// Returns the indexes of the entries that `EntrySelector` selects, from runs of 1 to 150 entries.
    fn select_entries(&self, filter: Option<&BoundFilter>, block: EntryBlock) -> Vec<usize> {
        let (mut runs, mut words, mut start) = (Vec::new(), Vec::new(), 0);
        for len in [1, 63, 64, 7, 150, 5].into_iter().cycle() {
            let end = (start + len).min(block.rows.len() as u32);
            if start == end {
                break;
            }
            runs.push(EntryRun {
                start,
                end,
                block_index: 0,
                tag: 0,
            });
            start = end;
        }
        EntrySelector::new(&self.live_rows, filter, &[block]).select_entries(&mut runs, &mut words);
        let mut indexes = Vec::from_iter(words.iter().flat_map(|word| {
            let bits = (0..64).filter(|bit| word.bits >> bit & 1 == 1);
            bits.map(|bit| 64 * word.word_index as usize + bit)
        }));
        indexes.sort_unstable();
        indexes
    }

    fn check_columns(&self, filter: &Filter, rows: &[Row], columns: Option<&EntryColumns>) {
        let compiled = self.compile_filter(filter);
        let bound = compiled.bind_to_shard(self);
        let is_match = |row| self.live_rows.contains(row) && bound.is_possible_match(row);
        assert_eq!(
            self.select_entries(Some(&bound), EntryBlock { rows, columns }),
            Vec::from_iter((0..rows.len()).filter(|&index| is_match(rows[index]))),
            "{filter:?}"
        );
        assert_eq!(
            self.select_entries(None, EntryBlock { rows, columns }),
            Vec::from_iter((0..rows.len()).filter(|&index| self.live_rows.contains(rows[index])))
        );
    }
}

proptest! {
    #[test]
    fn columns_select_exactly_the_possible_matches_of_each_later_state(
        schema in generate_schema(),
        payloads in vec(option::weighted(0.9, generate_payload()), 1..200),
        writes in vec((0..200u32, option::weighted(0.8, generate_payload())), 0..40),
        filters in vec(generate_filter(), 40),
    ) {
        let mut shard = Shard::new(schema);
        let rows = list_entry_rows(0..payloads.len() as Row);
        for (payload, row) in payloads.into_iter().zip(0..) {
            shard.set_payload(row, payload);
        }
        let snapshot = shard.clone();
        let first_encoder = snapshot.create_encoder(&Dictionaries::default());
        let columns = first_encoder.encode_columns(&rows, None);
        for (row, payload) in writes {
            shard.set_payload(row, payload);
            (0..rows.len()).filter(|&index| rows[index] == row).for_each(|index| columns.mark_entry_changed(index));
        }
        let encoder = shard.create_encoder(&first_encoder.to_dictionaries());
        let updated_columns = encoder.encode_columns(&rows, Some(&columns));
        let inputs = [None, Some(&columns), Some(&updated_columns)].map(|columns| EntryBlock { rows: &rows, columns });
        let origins = (0..rows.len()).rev().map(|index| (index % 3, index));
        let merged_rows = Vec::from_iter(rows.iter().rev().copied());
        let merged_columns = encoder.merge_columns(&merged_rows, &inputs, origins);
        for filter in &filters {
            shard.check_columns(filter, &merged_rows, Some(&merged_columns));
            snapshot.check_columns(filter, &rows, Some(&columns));
            for columns in [None, Some(&columns), Some(&updated_columns)] {
                shard.check_columns(filter, &rows, columns);
            }
        }
    }
}

#[test]
fn columns_decide_most_rows_of_a_field_with_more_keys_than_codes() {
    let create_payload = |row: Row| {
        let tags =
            Vec::from_iter((0..row % 4).map(|index| format!("tag-{}", (row + 7 * index) % 40)));
        let price = match row % 1000 {
            0 => json!("on request"),
            _ => json!(row * 7919 % 5003),
        };
        json!({"price": price, "tags": tags}).as_object().cloned()
    };
    let fields = [("price", FieldType::Integer), ("tags", FieldType::Keyword)];
    let mut shard = Shard::new(fields.map(|(key, field_type)| (key.parse().unwrap(), field_type)));
    (0..5000).for_each(|row| shard.set_payload(row, create_payload(row)));
    let rows = list_entry_rows(0..5000);
    let columns = (shard.create_encoder(&Dictionaries::default())).encode_columns(&rows, None);
    // In this state, only the entries that the columns decide can match.
    let mut empty_shard = shard.clone();
    empty_shard.live_rows = RowSet::default();
    let tag = Predicate::MatchAny([MatchValue::Keyword("tag-7".into())].into());
    let ranges = (0..4000).step_by(37).map(|start| Range {
        gte: Some(f64::from(start)),
        lte: Some(f64::from(start + 1000)),
        ..Range::default()
    });
    let conditions = (ranges.map(|range| create_condition("price", Predicate::Range(range))))
        .chain([tag, Predicate::IsEmpty].map(|predicate| create_condition("tags", predicate)));
    for filter in conditions.map(|condition| require_all(vec![condition])) {
        shard.check_columns(&filter, &rows, Some(&columns));
        let compiled = shard.compile_filter(&filter);
        let block = EntryBlock {
            rows: &rows,
            columns: Some(&columns),
        };
        let [match_count, decided_count] = [&shard, &empty_shard].map(|state| {
            state
                .select_entries(Some(&compiled.bind_to_shard(&shard)), block)
                .len()
        });
        assert!(
            decided_count * 10 > match_count * 9,
            "{decided_count} of {match_count}"
        );
    }
}

proptest! {
    #[test]
    fn token_pairs_decide_phrases_of_up_to_two_tokens(
        documents in vec(vec("([abcX] ){0,12}", 0..3), 30),
        phrases in vec("([abcX] ){0,11}", 20),
        is_scored: bool,
    ) {
        let analysis = TextAnalysis {
            custom_stop_words: ["x".to_owned()].into(),
            is_scored,
            has_token_pairs: true,
            ..Default::default()
        };
        let params = TextParams {
            tokenizer: Tokenizer::Word,
            lowercase: true,
            min_token_length: None,
            max_token_length: None,
            analysis: analysis.into_option(),
        };
        let mut shard = Shard::new([("title".parse().unwrap(), FieldType::Text(params.clone()))]);
        for (row, strings) in (0..).zip(&documents) {
            shard.set_payload(row, json!({"title": strings}).as_object().cloned());
        }
        for text in phrases.into_iter().chain(documents.concat()) {
            let is_decided = params.iterate_longest_tokens(&text).count() <= 2;
            let predicate = Predicate::MatchText { text, params: Some(params.clone()), mode: TextMode::Phrase };
            let filter = create_condition("title", predicate).into();
            let matches = shard.check_filter(&filter, &shard.compile_filter(&filter));
            assert!(!is_decided || matches.unverified_rows.is_empty(), "{filter:?}");
        }
    }
}
