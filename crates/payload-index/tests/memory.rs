//! Bounds the heap size of the indexes of a typical catalog.

use liveshard_model::{FieldType, TextParams, Tokenizer};
use liveshard_payload_index::{FieldIndex, extract_values};
use serde_json::{Value, json};

const ROW_COUNT: u32 = 100_000;

/// Writes every row twice, so the result includes the fragmentation that updates cause.
fn measure_bytes_per_row(field_type: FieldType, generate_value: fn(u64) -> Value) -> f64 {
    let path = "field".parse().unwrap();
    let mut index = FieldIndex::new(field_type.clone());
    let allocations = allocation_counter::measure(|| {
        for write_index in 0..2 * ROW_COUNT {
            let hash = liveshard_model::PointId::Integer(write_index.into()).compute_hash();
            let payload = json!({"field": generate_value(hash)});
            let values = extract_values(&path, field_type.clone(), payload.as_object().unwrap());
            index.set_row_values(write_index % ROW_COUNT, &values);
        }
    });
    allocations.bytes_current as f64 / f64::from(ROW_COUNT)
}

#[test]
fn four_indexes_take_under_60_bytes_per_row() {
    let sizes = [
        measure_bytes_per_row(FieldType::Keyword, |hash| json!((hash % 1_000).to_string())),
        measure_bytes_per_row(FieldType::Float, |hash| {
            json!((hash % 20_000) as f64 / 100.0)
        }),
        measure_bytes_per_row(FieldType::Integer, |hash| json!(hash % 100)),
        measure_bytes_per_row(FieldType::Bool, |hash| json!(hash % 10 > 0)),
    ];
    println!("bytes per row: {sizes:?}");
    assert!(sizes.iter().sum::<f64>() < 60.0);
}

#[test]
fn repeated_tokens_of_a_long_text_are_not_all_held() {
    let field_type = FieldType::Text(TextParams {
        tokenizer: Tokenizer::Prefix,
        lowercase: false,
        min_token_length: None,
        max_token_length: None,
        analysis: None,
    });
    let (path, payload) = (
        "field".parse().unwrap(),
        json!({"field": "woolen jacket ".repeat(100_000)}),
    );
    let allocations = allocation_counter::measure(|| {
        let values = extract_values(&path, field_type.clone(), payload.as_object().unwrap());
        assert_eq!(values.get_term_count(), 12);
    });
    assert!(allocations.bytes_max < 4 << 20, "{allocations:?}");
}
