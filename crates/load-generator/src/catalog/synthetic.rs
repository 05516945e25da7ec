//! Synthetic embeddings: anisotropic clusters of skewed sizes in a latent space, plus noise.
//!
//! The constants were calibrated so that, near one million points, IVF and HNSW indexes need the
//! same effort as on real sentence embeddings. Fewer clusters make the data far too easy for IVF.

use ndarray::{Array1, Array2};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Stream, create_rng, generate_gaussian, normalize_vector};

const MAX_LATENT_DIMENSION: usize = 96;
const SPECTRUM_EXPONENT: f32 = 0.45;
const CENTER_LENGTH: f32 = 0.7;
const NOISE_LENGTH: f32 = 0.4;
const CALIBRATION_POINT_COUNT: f64 = 983_040.0;
const CALIBRATION_CLUSTER_COUNT: f64 = 4096.0;

struct Cluster {
    center: Array1<f32>,
    scale: Array1<f32>,
}

pub struct SyntheticModel {
    /// One orthonormal row per latent axis.
    basis: Array2<f32>,
    clusters: Vec<Cluster>,
    seed: u64,
}

impl SyntheticModel {
    pub fn new(point_count: usize, dimension: usize, seed: u64) -> Self {
        let rng = &mut create_rng(Stream::Model, &[seed]);
        let latent_dimension = dimension.min(MAX_LATENT_DIMENSION);
        let mut basis = Array2::zeros((latent_dimension, dimension));
        for axis in 0..latent_dimension {
            let mut row = generate_gaussian(rng, dimension);
            for previous in basis.rows().into_iter().take(axis) {
                row.scaled_add(-row.dot(&previous), &previous);
            }
            basis.row_mut(axis).assign(&normalize_vector(row));
        }

        let compute_decay = |exponent: f32| -> Vec<f32> {
            (0..latent_dimension)
                .map(|axis| (axis as f32 + 4.0).powf(-exponent))
                .collect()
        };
        let spectrum = Array1::from(compute_decay(SPECTRUM_EXPONENT));
        let cluster_count =
            CALIBRATION_CLUSTER_COUNT * (point_count as f64 / CALIBRATION_POINT_COUNT).sqrt();
        let clusters = (0..cluster_count.round() as usize)
            .map(|_| {
                let direction =
                    normalize_vector(generate_gaussian(rng, latent_dimension) * &spectrum);
                let mut decay = compute_decay(rng.random_range(0.8..1.2));
                decay.shuffle(rng);
                Cluster {
                    center: direction * CENTER_LENGTH,
                    scale: normalize_vector(Array1::from(decay) * &spectrum),
                }
            })
            .collect();
        Self {
            basis,
            clusters,
            seed,
        }
    }

    /// Returns the same unit vector for the same `stream` and `row`.
    pub fn generate_vector(&self, stream: Stream, row: u64) -> Array1<f32> {
        let rng = &mut create_rng(stream, &[self.seed, row]);
        let (latent_dimension, dimension) = self.basis.dim();
        let cluster =
            &self.clusters[(self.clusters.len() as f64 * rng.random::<f64>().powi(3)) as usize];
        let latent = generate_gaussian(rng, latent_dimension) * &cluster.scale + &cluster.center;
        let mut vector =
            generate_gaussian(rng, dimension) * (NOISE_LENGTH / (dimension as f32).sqrt());
        for (&coordinate, axis) in latent.iter().zip(self.basis.rows()) {
            vector.scaled_add(coordinate, &axis);
        }
        normalize_vector(vector)
    }
}
