//! The benchmark's data. Every version of every point is a pure function of its id and version,
//! so nothing is stored and the catalog's memory use does not grow with the point count.

mod categories;
mod fbin;
mod product;
mod synthetic;
mod terms;

use std::path::{Path, PathBuf};

use anyhow::Result;
use ndarray::{Array1, Array2, arr1};
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_xoshiro::SplitMix64;

use self::categories::{CategoryOffsets, assign_rows_by_category};
use self::fbin::VectorFile;
pub use self::product::{FilterKind, INDEXED_FIELDS, Product, ProductFilter};
use self::synthetic::SyntheticModel;
pub use self::terms::{SPARSE_VECTOR_NAME, generate_point_terms, generate_query_terms};

/// The length of the change that an upsert makes to a unit vector. It changes scores by far more
/// than the checker's tolerance, and keeps the point in its neighborhood.
const UPSERT_DISPLACEMENT: f32 = 0.2;

/// Separates the random sequences that are derived from the same keys.
#[derive(Clone, Copy)]
pub enum Stream {
    Model,
    Points,
    Displacement,
    Payload,
    TuningQueries,
    ReportingQueries,
    Filters,
    Requests,
    Terms,
    CategoryOffsets,
}

#[derive(Clone, Copy)]
pub enum QueryPurpose {
    Tuning,
    Reporting,
}

enum VectorSource {
    Real {
        directory: PathBuf,
        points: VectorFile,
        /// With shop queries, the row of `points` for each id.
        category_rows: Option<Vec<u32>>,
    },
    Synthetic(SyntheticModel),
}

/// Unit vectors for the ids `0..point_count`.
pub struct Catalog {
    pub point_count: u64,
    pub dimension: usize,
    /// Whether each point also has the vector of `generate_point_terms`.
    pub is_hybrid: bool,
    source: VectorSource,
    category_offsets: Option<CategoryOffsets>,
}

impl Catalog {
    pub fn from_dataset(
        directory: &Path,
        point_count: usize,
        has_shop_queries: bool,
    ) -> Result<Self> {
        let points = VectorFile::from_path(&directory.join("points.fbin"), point_count)?;
        let category_rows =
            has_shop_queries.then(|| assign_rows_by_category(directory, &points, point_count));
        let category_rows = category_rows.transpose()?;
        Ok(Self {
            point_count: point_count as u64,
            dimension: points.dimension,
            is_hybrid: false,
            source: VectorSource::Real {
                directory: directory.to_owned(),
                points,
                category_rows,
            },
            category_offsets: None,
        })
    }

    pub fn from_seed(seed: u64, point_count: usize, dimension: usize) -> Self {
        let source = VectorSource::Synthetic(SyntheticModel::new(point_count, dimension, seed));
        Self {
            point_count: point_count as u64,
            dimension,
            is_hybrid: false,
            source,
            category_offsets: None,
        }
    }

    /// Moves the synthetic points of each category, and an equal share of the queries, in a direction of its own.
    pub fn separate_categories(&mut self) {
        self.category_offsets = Some(CategoryOffsets::new(self.dimension));
    }

    fn generate_synthetic_vector(
        &self,
        model: &SyntheticModel,
        stream: Stream,
        row: u64,
    ) -> Array1<f32> {
        let vector = model.generate_vector(stream, row);
        match &self.category_offsets {
            Some(offsets) => offsets.add_offset(vector, Product::new(row, 0).category),
            None => vector,
        }
    }

    /// `vector_version` is 0 for the loaded vector, or the version that an upsert wrote.
    pub fn generate_vector(&self, id: u64, vector_version: u32) -> Array1<f32> {
        let loaded = match &self.source {
            VectorSource::Real {
                points,
                category_rows,
                ..
            } => {
                let row =
                    (category_rows.as_ref()).map_or(id as usize, |rows| rows[id as usize] as usize);
                normalize_vector(arr1(points.get_row(row)))
            }
            VectorSource::Synthetic(model) => {
                self.generate_synthetic_vector(model, Stream::Points, id)
            }
        };
        if vector_version == 0 {
            return loaded;
        }
        let rng = &mut create_rng(Stream::Displacement, &[id, vector_version.into()]);
        let direction = normalize_vector(generate_gaussian(rng, self.dimension));
        normalize_vector(loaded + direction * UPSERT_DISPLACEMENT)
    }

    /// Returns `query_count` rows from the distribution of the points that are not among the points.
    pub fn load_queries(&self, purpose: QueryPurpose, query_count: usize) -> Result<Array2<f32>> {
        let (file_name, stream) = match purpose {
            QueryPurpose::Tuning => ("queries-tuning.fbin", Stream::TuningQueries),
            QueryPurpose::Reporting => ("queries-reporting.fbin", Stream::ReportingQueries),
        };
        Ok(match &self.source {
            VectorSource::Real {
                directory,
                category_rows: Some(_),
                ..
            } => {
                let open_file = |name| {
                    VectorFile::with_dimension(
                        &directory.join(name),
                        query_count.next_multiple_of(2),
                        self.dimension,
                    )
                };
                let files = [
                    open_file("queries-short.fbin")?,
                    open_file("queries-misspelled.fbin")?,
                ];
                // Each purpose has every second row of each file.
                self.build_matrix(query_count, |row| {
                    normalize_vector(arr1(files[row % 2].get_row(row / 2 * 2 + purpose as usize)))
                })
            }
            VectorSource::Real { directory, .. } => {
                let file = VectorFile::with_dimension(
                    &directory.join(file_name),
                    query_count,
                    self.dimension,
                )?;
                self.build_matrix(query_count, |row| normalize_vector(arr1(file.get_row(row))))
            }
            VectorSource::Synthetic(model) => self.build_matrix(query_count, |row| {
                self.generate_synthetic_vector(model, stream, row as u64)
            }),
        })
    }

    pub fn build_matrix(
        &self,
        row_count: usize,
        get_row: impl Fn(usize) -> Array1<f32>,
    ) -> Array2<f32> {
        let mut matrix = Array2::zeros((row_count, self.dimension));
        for row in 0..row_count {
            matrix.row_mut(row).assign(&get_row(row));
        }
        matrix
    }

    /// Splits all ids into consecutive ranges whose vectors take about `batch_bytes`.
    pub fn split_ids(&self, batch_bytes: usize) -> Vec<std::ops::Range<u64>> {
        let batch_size = batch_bytes.div_ceil(self.dimension * size_of::<f32>());
        (0..self.point_count)
            .step_by(batch_size)
            .map(|start| start..self.point_count.min(start + batch_size as u64))
            .collect()
    }
}

pub fn create_rng(stream: Stream, keys: &[u64]) -> SplitMix64 {
    let mix_bits = |value| SplitMix64::seed_from_u64(value).random::<u64>();
    SplitMix64::seed_from_u64(
        keys.iter()
            .fold(mix_bits(stream as u64), |seed, key| mix_bits(seed ^ key)),
    )
}

fn generate_gaussian(rng: &mut impl Rng, dimension: usize) -> Array1<f32> {
    Array1::from_shape_simple_fn(dimension, || rng.sample(StandardNormal))
}

fn normalize_vector(vector: Array1<f32>) -> Array1<f32> {
    let length = vector.dot(&vector).sqrt();
    vector * length.recip()
}
