//! Makes the category of a product correlate with its vector.

use std::path::Path;

use anyhow::Result;
use ndarray::{Array1, aview1};
use rayon::prelude::*;

use super::{
    Product, Stream, create_rng, fbin::VectorFile, generate_gaussian, normalize_vector,
    product::CATEGORY_COUNT,
};

/// One unit vector per category.
pub struct CategoryOffsets(Vec<Array1<f32>>);

impl CategoryOffsets {
    pub fn new(dimension: usize) -> Self {
        let rng = &mut create_rng(Stream::CategoryOffsets, &[]);
        let offsets =
            (0..CATEGORY_COUNT).map(|_| normalize_vector(generate_gaussian(rng, dimension)));
        Self(offsets.collect())
    }

    /// Takes and returns a unit vector.
    pub fn add_offset(&self, vector: Array1<f32>, category: u32) -> Array1<f32> {
        normalize_vector(vector + &self.0[category as usize])
    }
}

/// Returns the row of `points` for each id. The ids in the order of their categories get the rows in
/// the order of their nearest centroids, so a category has the rows of a few clusters.
pub fn assign_rows_by_category(
    directory: &Path,
    points: &VectorFile,
    point_count: usize,
) -> Result<Vec<u32>> {
    let (path, centroid_count) = (directory.join("categories.fbin"), CATEGORY_COUNT as usize);
    let centroids = VectorFile::with_dimension(&path, centroid_count, points.dimension)?;
    let mut rows = Vec::from_iter(0..u32::try_from(point_count)?);
    let mut ids = rows.clone();
    ids.par_sort_by_cached_key(|&id| Product::new(id.into(), 0).category);
    rows.par_sort_by_cached_key(|&row| {
        let point = aview1(points.get_row(row as usize));
        let scores =
            (0..centroid_count).map(|index| (point.dot(&aview1(centroids.get_row(index))), index));
        scores
            .max_by(|left, right| left.0.total_cmp(&right.0))
            .map(|(_, index)| index)
    });
    let mut id_rows = vec![0; point_count];
    for (id, row) in ids.into_iter().zip(rows) {
        id_rows[id as usize] = row;
    }
    Ok(id_rows)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::{Catalog, QueryPurpose};

    #[test]
    fn neighbors_of_a_query_share_one_separated_category() {
        let mut catalog = Catalog::from_seed(1, 4_000, 128);
        catalog.separate_categories();
        for query in catalog
            .load_queries(QueryPurpose::Reporting, 5)
            .unwrap()
            .rows()
        {
            let mut ids = Vec::from_iter(0..catalog.point_count);
            ids.sort_by_cached_key(|&id| {
                (-1e6 * catalog.generate_vector(id, 0).dot(&query)) as i32
            });
            let categories = ids[..20].iter().map(|&id| Product::new(id, 0).category);
            assert!(
                itertools::Itertools::all_equal(&mut categories.clone()),
                "{:?}",
                Vec::from_iter(categories)
            );
        }
    }

    #[test]
    fn each_row_has_one_id_and_mostly_the_category_of_its_centroid() {
        const POINT_COUNT: u32 = 16_000;
        let directory = tempfile::tempdir().unwrap();
        // Row `index` is the unit vector of axis `index % CATEGORY_COUNT`.
        let write_file = |name: &str, row_count: u32| {
            let values = (0..row_count).flat_map(|row| {
                (0..CATEGORY_COUNT)
                    .map(move |axis| f32::from(row % CATEGORY_COUNT == axis).to_bits())
            });
            let words = Vec::from_iter([row_count, CATEGORY_COUNT].into_iter().chain(values));
            let path = directory.path().join(name);
            std::fs::write(&path, bytemuck::cast_slice(&words)).unwrap();
            VectorFile::from_path(&path, 0).unwrap()
        };
        write_file("categories.fbin", CATEGORY_COUNT);
        let points = write_file("points.fbin", POINT_COUNT);
        let mut rows =
            assign_rows_by_category(directory.path(), &points, POINT_COUNT as usize).unwrap();
        let matches = (rows.iter().zip(0..))
            .filter(|&(row, id)| Product::new(id, 0).category == row % CATEGORY_COUNT);
        assert!(matches.count() > 12_000);
        rows.sort_unstable();
        assert!(rows.into_iter().eq(0..POINT_COUNT));
    }
}
