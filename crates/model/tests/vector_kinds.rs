//! The stored forms and the log encodings of datatypes and multi-vectors.

use liveshard_model::*;
use proptest::{collection::vec, prelude::*};

fn prepare_vector(params: VectorParams, mut vector: Vector) -> Result<Vector> {
    params.prepare_vector("", &mut vector, format_args!("point 1"))?;
    Ok(vector)
}

fn create_params(datatype: Datatype, is_multi: bool, distance: Distance) -> VectorParams {
    VectorParams {
        datatype,
        is_multi,
        ..VectorParams::from_dense(2, distance)
    }
}

#[test]
fn each_kind_has_its_golden_bytes() {
    let cases: [(_, _, &[u8]); 3] = [
        (
            Datatype::Float16,
            false,
            &[1, 0, 1, 1, 4, 0x00, 0x3c, 0x00, 0x40],
        ),
        (Datatype::Uint8, false, &[1, 0, 1, 2, 2, 1, 2]),
        (Datatype::Uint8, true, &[1, 0, 2, 2, 2, 2, 1, 2]),
    ];
    for (datatype, is_multi, expected) in cases {
        let params = create_params(datatype, is_multi, Distance::Dot);
        let vector = prepare_vector(params, vec![1.0, 2.0].into()).unwrap();
        assert_eq!(postcard::to_stdvec(&vector).unwrap(), expected);
        assert_eq!(postcard::from_bytes::<Vector>(expected).unwrap(), vector);
    }
}

#[test]
fn malformed_encodings_fail_to_decode() {
    let cases: [&[u8]; 4] = [
        &[1, 0, 1, 1, 3, 0, 0, 0],
        &[1, 0, 2, 2, 0, 2, 1, 2],
        &[1, 0, 2, 2, 2, 3, 1, 2, 3],
        &[1, 0, 2, 2, 2, 0],
    ];
    for content in cases {
        assert!(
            postcard::from_bytes::<Vector>(content).is_err(),
            "{content:?}"
        );
    }
}

#[test]
fn only_float16_keeps_the_released_behavior_during_an_upgrade() {
    let mut request = CreateCollection {
        vectors: [Datatype::Float16, Datatype::Uint8]
            .map(|datatype| {
                (
                    format!("{datatype:?}"),
                    create_params(datatype, false, Distance::Dot),
                )
            })
            .into(),
        shard_count: None,
        replication_factor: None,
        tuning: Payload::default(),
    };
    for (version, expected) in [
        (ClusterVersion::V4, Datatype::Float16),
        (ClusterVersion::V3, Datatype::Float32),
    ] {
        request.adapt_to_version(version);
        assert_eq!(request.vectors["Float16"].datatype, expected);
        assert_eq!(request.vectors["Uint8"].datatype, Datatype::Uint8);
    }
}

proptest! {
    #[test]
    fn vector_that_is_read_and_written_back_keeps_its_bits(components in vec(-300.0f32..300.0, 6)) {
        for datatype in [Datatype::Float16, Datatype::Uint8] {
            for distance in [Distance::Cosine, Distance::Euclid] {
                let params = create_params(datatype, true, distance);
                let vector = Vector::from_multi(components.clone(), 3).unwrap();
                let stored = prepare_vector(params, vector).unwrap();
                prop_assert_eq!(&prepare_vector(params, stored.clone()).unwrap(), &stored);
                let content = postcard::to_stdvec(&stored).unwrap();
                prop_assert_eq!(postcard::from_bytes::<Vector>(&content).unwrap(), stored);
            }
        }
    }
}
