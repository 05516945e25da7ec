//! The sample of the second level: each vector's nearest partitions, and its residual to the first of them.
//!
//! A record has 228 bytes where a vector of 1536 dimensions has 6,144, and takes most of the CPU time of a
//! training. So the nodes that store the vectors compute the records.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codes::{RefinementTrailer, Residual, decode_refined_code};
use crate::ranking::ListRanker;
use crate::{Codebook, FormatError};

/// A record names one partition per this many dimensions, within `NEAR_PARTITION_COUNTS`. That takes
/// about an eighth of the size of a 2-bit residual.
const DIMENSIONS_PER_NEAR_PARTITION: usize = 32;
const NEAR_PARTITION_COUNTS: (usize, usize) = (4, 12);

/// The bits per dimension of a residual.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Precision {
    TwoBits,
    FourBits,
}

impl Precision {
    fn get_bit_count(self) -> usize {
        match self {
            Self::TwoBits => 2,
            Self::FourBits => 4,
        }
    }
}

/// Converts vectors to records: the ids of the nearest partitions as `u16`, a sign plane and a refinement.
#[derive(Clone)]
pub struct ResidualEncoder {
    /// Its lists are the partitions.
    pub(super) coarse: Arc<Codebook>,
    pub(super) precision: Precision,
}

/// The form in which a `ResidualEncoder` is sent to another node.
#[derive(Clone, Serialize, Deserialize)]
pub struct SerializedEncoder(Bytes, Precision);

impl SerializedEncoder {
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    pub fn to_encoder(&self) -> Result<ResidualEncoder, FormatError> {
        Ok(ResidualEncoder {
            coarse: Arc::new(Codebook::from_bytes(&self.0)?),
            precision: self.1,
        })
    }
}

impl ResidualEncoder {
    pub fn to_serialized(&self) -> SerializedEncoder {
        SerializedEncoder(self.coarse.to_bytes(), self.precision)
    }

    pub fn get_coarse_codebook(&self) -> &Codebook {
        &self.coarse
    }

    pub fn get_record_bytes(&self) -> usize {
        self.get_near_count() * size_of::<u16>() + self.get_code_bytes()
    }

    pub(super) fn get_code_bytes(&self) -> usize {
        self.precision.get_bit_count() * self.coarse.get_layout().get_plane_bytes()
            + size_of::<RefinementTrailer>()
    }

    fn get_near_count(&self) -> usize {
        (self.coarse.space.get_padded_dimension() / DIMENSIONS_PER_NEAR_PARTITION)
            .clamp(NEAR_PARTITION_COUNTS.0, NEAR_PARTITION_COUNTS.1)
    }

    /// Returns the concatenated records of `vectors`.
    pub fn encode_vectors<'a>(&self, vectors: impl Iterator<Item = &'a [f32]>) -> Vec<u8> {
        let (table, near_count) = (&self.coarse.table, self.get_near_count());
        let mut records = Vec::with_capacity(vectors.size_hint().0 * self.get_record_bytes());
        for point in self.coarse.space.prepare_points(vectors) {
            let partitions = ListRanker::new(table, &point).take_lists(near_count);
            for partition in partitions.iter().cycle().take(near_count) {
                records.extend((partition.list as u16).to_le_bytes());
            }
            let centroid = (table.lists.vectors).decode_vector(partitions[0].list as usize);
            let residual = Residual::new(&point.values, centroid);
            residual.append_sign_code(&mut records);
            residual.append_refinement(self.precision.get_bit_count() - 1, &mut records);
        }
        records
    }
}

/// Concatenated records.
pub struct ResidualSample {
    pub(super) encoder: ResidualEncoder,
    pub(super) records: Vec<u8>,
}

impl ResidualSample {
    pub fn get_vector_count(&self) -> usize {
        self.records.len() / self.encoder.get_record_bytes()
    }

    pub(super) fn get_dimension(&self) -> usize {
        self.encoder.coarse.space.get_padded_dimension()
    }

    pub(super) fn get_partition_count(&self) -> usize {
        self.encoder.coarse.get_list_count()
    }

    /// Returns the partition ids and the code of a record.
    fn split_record(&self, index: u32) -> (&[u8], &[u8]) {
        let record_bytes = self.encoder.get_record_bytes();
        self.records[index as usize * record_bytes..][..record_bytes]
            .split_at(record_bytes - self.encoder.get_code_bytes())
    }

    /// Yields the nearest partition first.
    pub(super) fn iterate_partitions(&self, index: u32) -> impl Iterator<Item = usize> {
        let ids = self.split_record(index).0.as_chunks().0;
        ids.iter().map(|&id| u16::from_le_bytes(id).into())
    }

    pub(super) fn get_partition(&self, index: u32) -> usize {
        (self.iterate_partitions(index).next()).expect("a record has at least four partitions")
    }

    pub(super) fn decode_residual(&self, index: u32) -> Vec<f32> {
        let (sign_plane, refinement) =
            (self.split_record(index).1).split_at(self.get_dimension() / 8);
        decode_refined_code(sign_plane, refinement)
    }

    /// Returns the concatenated residuals at `indexes`.
    pub(super) fn decode_residuals(&self, indexes: &[u32]) -> Vec<f32> {
        let mut residuals = Vec::with_capacity(indexes.len() * self.get_dimension());
        for &index in indexes {
            residuals.extend(self.decode_residual(index));
        }
        residuals
    }

    pub(super) fn decode_point(&self, index: u32) -> Vec<f32> {
        let centroids = &self.encoder.coarse.table.lists.vectors;
        let mut point = self.decode_residual(index);
        centroids.add_vector(self.get_partition(index), &mut point);
        point
    }

    /// Returns the indexes of each partition's vectors, in parts of at most `max_len`.
    pub(super) fn group_by_partition(&self, max_len: usize) -> Vec<Vec<u32>> {
        let mut parts = vec![Vec::new(); self.get_partition_count()];
        let mut full_parts = Vec::new();
        for index in 0..self.get_vector_count() as u32 {
            let part = &mut parts[self.get_partition(index)];
            part.push(index);
            if part.len() == max_len {
                full_parts.push(std::mem::take(part));
            }
        }
        full_parts.extend(parts.into_iter().filter(|part| !part.is_empty()));
        full_parts
    }
}
