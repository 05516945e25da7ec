//! Reads `.fbin` files: the row count and dimension as little-endian `u32`, then `f32` rows.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use memmap2::Mmap;

const HEADER_BYTES: usize = 8;

pub struct VectorFile {
    mapping: Mmap,
    pub dimension: usize,
}

impl VectorFile {
    pub fn from_path(path: &Path, required_row_count: usize) -> Result<Self> {
        let name = path.display();
        let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
        // SAFETY: data set files are not modified while a benchmark runs.
        let mapping = unsafe { Mmap::map(&file)? };
        let header = mapping
            .get(..HEADER_BYTES)
            .with_context(|| format!("{name} has no header"))?;
        let [row_count, dimension] =
            bytemuck::pod_read_unaligned::<[u32; 2]>(header).map(|value| value as usize);
        let body_bytes = mapping.len() - HEADER_BYTES;
        ensure!(
            dimension > 0 && (row_count * dimension).checked_mul(4) == Some(body_bytes),
            "{name} declares {row_count} rows of dimension {dimension}, but has {body_bytes} bytes"
        );
        ensure!(
            row_count >= required_row_count,
            "{name} has {row_count} rows, expected at least {required_row_count}"
        );
        Ok(Self { mapping, dimension })
    }

    pub fn with_dimension(
        path: &Path,
        required_row_count: usize,
        dimension: usize,
    ) -> Result<Self> {
        let file = Self::from_path(path, required_row_count)?;
        ensure!(
            file.dimension == dimension,
            "{} has dimension {}, expected {dimension}",
            path.display(),
            file.dimension
        );
        Ok(file)
    }

    pub fn get_row(&self, row: usize) -> &[f32] {
        &bytemuck::cast_slice(&self.mapping[HEADER_BYTES..])[row * self.dimension..]
            [..self.dimension]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_rows_and_rejects_short_files() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let words = [2, 1, 0.5f32.to_bits(), 1.5f32.to_bits()];
        std::fs::write(&file, bytemuck::cast_slice(&words)).unwrap();
        assert_eq!(
            VectorFile::from_path(file.path(), 2).unwrap().get_row(1),
            [1.5]
        );
        assert!(VectorFile::from_path(file.path(), 3).is_err());
        for byte_count in [15, 4] {
            file.as_file().set_len(byte_count).unwrap();
            assert!(VectorFile::from_path(file.path(), 1).is_err());
        }
    }
}
