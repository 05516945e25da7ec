use liveshard_index::{Codebook, EncodedVector, PostingSegment};
use liveshard_model::{Distance, Tagged, VectorParams};
use serde_json::json;

use crate::golden::{assert_golden_bytes, convert_json, get_golden_bytes};

/// The vectors that `encoded_vectors` encodes, under the codebook in `trained_codebook`.
const VECTORS: [[f32; 2]; 2] = [[0.9, 0.2], [-0.3, -0.7]];

/// Has every field, but array sizes that `Codebook::from_bytes` refuses. A valid projection has 245 kB.
fn create_codebook() -> Codebook {
    let create_vectors = |level| json!({"levels": [level], "steps": [0.5], "dimension": 3});
    let create_centroids =
        |level| json!({"vectors": create_vectors(level), "squared_norms": [1.5], "lengths": [2.5]});
    let params = VectorParams::from_dense(300, Distance::Dot);
    let tails = json!({"cosine_deviation": 4.0, "max_point_length": 5.0, "max_query_length": 6.0});
    convert_json(json!({
        "space": {
            "params": params, "center": [1.0], "origin": [2.0], "signs": [3.0],
            "projection": {"axes": create_vectors(-1), "tails": tails},
        },
        "table": {
            "lists": create_centroids(-2), "groups": create_centroids(-3),
            "group_lists": [{"start": 7, "end": 8}], "list_groups": [65_535], "codes": [200],
            "code_scales": [9.0], "code_biases": [[10.0], [11.0]],
        },
        "length_thresholds": [12.0],
        "effort": {"late_fraction": 13.0, "confidence": 14.0, "metric_deviation": 15.0},
        "estimated_recall": 16.0,
        "distortion": {"mean": 17.0, "mean_variance": 18.0, "spread": 19.0},
    }))
}

#[test]
fn codebook_fields_have_their_golden_bytes() {
    assert_golden_bytes("codebook_v1", &create_codebook().to_bytes());
    let tagged_body = postcard::to_stdvec(&Tagged(create_codebook())).unwrap();
    assert_golden_bytes("codebook_v2_body", &tagged_body);
}

fn load_codebook() -> Codebook {
    Codebook::from_bytes(&get_golden_bytes("trained_codebook").unwrap()).unwrap()
}

#[test]
fn both_codebook_format_versions_decode() {
    let body = postcard::to_stdvec(&Tagged(load_codebook())).unwrap();
    let checksum = crc32fast::hash(&body).to_le_bytes();
    let tagged_file = [&b"LSCB\x02\0\0\0"[..], &checksum, &body].concat();
    for codebook in [load_codebook(), Codebook::from_bytes(&tagged_file).unwrap()] {
        assert!(codebook.is_consistent());
        assert_golden_bytes("trained_codebook", &codebook.to_bytes());
    }
}

fn load_encoded_vectors() -> [EncodedVector; 2] {
    postcard::from_bytes(&get_golden_bytes("encoded_vectors").unwrap()).unwrap()
}

/// The factors in the remaining bytes depend on the rounding of the processor's kernels.
#[test]
fn encoded_vectors_have_their_golden_lengths_and_list_ids() {
    const PREFIX_BYTES: usize = 1 + 4 + 2 * 2;
    let to_prefix =
        |encoding: EncodedVector| postcard::to_stdvec(&encoding).unwrap()[..PREFIX_BYTES].to_vec();
    assert_eq!(
        VECTORS.map(|vector| to_prefix(load_codebook().encode_vector(&vector))),
        load_encoded_vectors().map(to_prefix)
    );
}

#[test]
fn posting_segment_has_its_golden_bytes() {
    let segment = PostingSegment::from_vectors([3, 70].into_iter().zip(&load_encoded_vectors()));
    assert_golden_bytes("posting_segment", segment.as_bytes());
    let loaded = PostingSegment::from_bytes(segment.as_bytes().clone()).unwrap();
    assert!(loaded.iterate_rows().eq([3, 70]));
}

/// Converts the golden vectors to the wide layout, in which the lowest byte of each entry's scale
/// extends its list id.
fn load_wide_vectors() -> [EncodedVector; 2] {
    load_encoded_vectors().map(|vector| {
        let mut content = postcard::to_stdvec(&vector).unwrap();
        // The length prefix has one byte.
        content[4] |= 0x80;
        postcard::from_bytes(&content).unwrap()
    })
}

#[test]
fn wide_posting_segment_has_its_golden_bytes() {
    let segment = PostingSegment::from_vectors([3, 70].into_iter().zip(&load_wide_vectors()));
    assert_golden_bytes("wide_posting_segment", segment.as_bytes());
    let loaded = PostingSegment::from_bytes(segment.as_bytes().clone()).unwrap();
    assert!(loaded.iterate_rows().eq([3, 70]));
    assert!(!loaded.is_compatible_with(&load_codebook()));
}
