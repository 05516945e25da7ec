#![allow(
    clippy::disallowed_methods,
    reason = "determinism is tested on real threads"
)]

use clap::ValueEnum;
use liveshard_index::{DRIFT_SAMPLE_SIZE, JobRunner, TrainingSample, is_training_due};
use liveshard_model::VectorParams;

use super::*;
use crate::fixture::DISTANCES;

struct ThreadRunner;

impl JobRunner for ThreadRunner {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(job).await.unwrap()
    }
}

#[tokio::test]
async fn training_does_not_depend_on_scheduling() {
    let dataset = generate_dataset(Distribution::Clustered, Distance::Euclid, 5000, 40);
    let concurrent = tokio::spawn(train_codebook(dataset.draw_sample(5000), &ThreadRunner));
    assert!(concurrent.await.unwrap().to_bytes() == train_on_prefix(&dataset, 5000).to_bytes());
}

#[test]
fn stored_codebook_encodes_identically_and_corruption_is_an_error() {
    let dataset = generate_dataset(Distribution::Clustered, Distance::Dot, 1000, 40);
    let codebook = train_on_prefix(&dataset, 1000);
    let bytes = codebook.to_bytes();
    let loaded = Codebook::from_bytes(&bytes).unwrap();
    assert_eq!(loaded.get_params(), dataset.params);
    assert!(encode_vectors(&dataset, &loaded) == encode_vectors(&dataset, &codebook));
    for offset in [0, 4, 8, 12, bytes.len() - 1] {
        let mut corrupt = bytes.to_vec();
        corrupt[offset] ^= 1;
        assert!(Codebook::from_bytes(&corrupt).is_err(), "offset {offset}");
        assert!(
            Codebook::from_bytes(&bytes[..offset]).is_err(),
            "length {offset}"
        );
    }
}

#[test]
fn codebook_with_a_forged_derived_field_is_inconsistent() {
    let dataset = generate_dataset(Distribution::Clustered, Distance::Dot, 16_000, 640);
    let json = serde_json::to_value(train_on_prefix(&dataset, 16_000)).unwrap();
    for pointer in [
        "/space/signs",
        "/space/center",
        "/space/origin",
        "/space/projection/axes/steps",
        "/table/lists/vectors/steps",
        "/table/lists/squared_norms",
        "/table/lists/lengths",
        "/table/groups/vectors/steps",
        "/table/groups/squared_norms",
        "/table/groups/lengths",
        "/table/list_groups",
        "/table/codes",
        "/table/code_scales",
        "/table/code_biases/0",
        "/table/code_biases/1",
    ] {
        let mut json = json.clone();
        let value = &mut json.pointer_mut(pointer).expect(pointer)[1];
        *value = match value.as_u64() {
            Some(integer) => (integer ^ 1).into(),
            None => (10.0 * value.as_f64().unwrap() + 1.0).into(),
        };
        let forged: Codebook = serde_json::from_value(json).unwrap();
        let loaded = Codebook::from_bytes(&forged.to_bytes()).unwrap();
        assert!(!loaded.is_consistent(), "{pointer}");
    }
}

#[test]
fn codebook_of_extreme_valid_vectors_is_consistent() {
    for distance in DISTANCES {
        for (vector_count, dimension) in [(1, 3), (12, 1), (1000, 5)] {
            for scale in [0.0, 1e-42, 1e-20, 1.0, 4e17] {
                let mut vectors = generate_vectors(Distribution::Uniform, 1008, dimension, 1);
                vectors
                    .iter_mut()
                    .flatten()
                    .for_each(|value| *value *= scale);
                vectors.splice(
                    500..500,
                    [0.0, 1e-42, 4e17, -4e17].map(|value| vec![value; dimension]),
                );
                let codebook = train_on_prefix(&Dataset::new(distance, vectors, 8), vector_count);
                let loaded = Codebook::from_bytes(&codebook.to_bytes()).unwrap();
                assert!(loaded.is_consistent(), "{codebook:?}, scale={scale}");
            }
        }
    }
}

#[test]
fn drift_is_reported_only_for_another_distribution() {
    for distribution in [Distribution::Clustered, Distribution::Duplicates] {
        let dataset = generate_dataset(distribution, Distance::Euclid, 12_000, 128);
        let codebook = train_on_prefix(&dataset, 8000);
        for vectors in dataset.vectors[8000..].chunks_exact(DRIFT_SAMPLE_SIZE) {
            assert!(!codebook.has_drifted(&vectors.concat()), "{distribution:?}");
        }
        let mut vectors = generate_vectors(Distribution::Clustered, DRIFT_SAMPLE_SIZE / 2, 128, 8);
        vectors.extend_from_slice(&dataset.vectors[..DRIFT_SAMPLE_SIZE / 2]);
        assert!(codebook.has_drifted(&vectors.concat()), "{distribution:?}");
    }
}

#[test]
fn contraction_is_drift_but_the_training_sample_is_not() {
    for &distribution in Distribution::value_variants() {
        let dataset = generate_dataset(distribution, Distance::Euclid, 2000, 64);
        let sample = dataset.vectors[..DRIFT_SAMPLE_SIZE].concat();
        assert!(
            !train_on_prefix(&dataset, 2000).has_drifted(&sample),
            "{distribution:?}"
        );
    }
    let dataset = generate_dataset(Distribution::Uniform, Distance::Euclid, 4000, 64);
    let codebook = train_on_prefix(&dataset, 4000);
    // Only the first contraction changes the distortion.
    for (target, factor, count) in [
        (&vec![0.5; 64], 0.4, DRIFT_SAMPLE_SIZE),
        (&dataset.queries[0], 1e-3, DRIFT_SAMPLE_SIZE / 5),
    ] {
        let mut sample = dataset.vectors[..DRIFT_SAMPLE_SIZE].concat();
        for (value, target) in sample[..64 * count].iter_mut().zip(target.iter().cycle()) {
            *value = target + factor * (*value - 0.5);
        }
        assert!(codebook.has_drifted(&sample), "factor {factor}");
    }
}

#[test]
fn training_is_due_after_large_size_changes() {
    assert!(!is_training_due(100, None));
    assert!(is_training_due(10_000, None));
    assert!(!is_training_due(150_000, Some(100_000)));
    assert!(is_training_due(200_000, Some(100_000)));
    assert!(!is_training_due(50_000, Some(100_000)));
    assert!(is_training_due(10_000, Some(100_000)));
}

#[test]
fn sample_memory_is_bounded() {
    let params = VectorParams::from_dense(1536, Distance::Cosine);
    let sample = TrainingSample::new(params, 2_000_000_000, 1);
    assert!(sample.get_target_count() * params.dimension <= 1 << 30);
}

#[test]
fn zero_vectors_are_no_drift_under_their_own_cosine_codebook() {
    let mut vectors = generate_vectors(Distribution::Duplicates, 20_000, 32, 1);
    for (index, vector) in vectors.iter_mut().enumerate() {
        let is_zero = index % 10 == 0;
        (vector.iter_mut()).for_each(|value| *value = if is_zero { 0.0 } else { *value + 1.0 });
    }
    let dataset = Dataset::new(Distance::Cosine, vectors, 0);
    let codebook = train_on_prefix(&dataset, 20_000);
    for sample in dataset
        .vectors
        .chunks_exact(liveshard_index::DRIFT_SAMPLE_SIZE)
        .take(10)
    {
        assert!(!codebook.has_drifted(&sample.concat()));
    }
}

#[test]
fn vectors_get_the_same_codes_in_a_batch() {
    for dimension in [100, 700] {
        let dataset =
            generate_dataset(Distribution::Clustered, Distance::Cosine, 14_000, dimension);
        let codebook = train_on_prefix(&dataset, 14_000);
        let vectors = dataset.vectors[..11].iter().map(Vec::as_slice);
        let expected = Vec::from_iter(vectors.clone().map(|vector| codebook.encode_vector(vector)));
        assert_eq!(codebook.encode_vectors(vectors), expected);
    }
}
