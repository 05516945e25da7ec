//! Assignment of a vector to two lists, and its encoded form.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use liveshard_model::Distance;
use liveshard_rows::Row;
use serde::{Deserialize, Serialize};

use crate::Codebook;
use crate::centroids::{CentroidTable, ListId, ScoredList};
use crate::codes::{CodeLayout, EntryTrailer, Residual, read_trailer};
use crate::kernels::compute_dot;
use crate::ranking::ListRanker;
use crate::space::{FineVector, Query};

/// The number of lists from which the two lists of a vector are chosen.
pub const NEAREST_LIST_COUNT: usize = 12;

/// The weight of the parallel component in the loss of a secondary list.
const SOAR_WEIGHT: f32 = 2.0;

/// The two lists and the codes of one vector under one codebook.
// The bytes are a `Header`, the primary entry, the secondary entry and the refinement. Logs treat
// them as opaque.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncodedVector(Bytes);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    layout: CodeLayout,
    /// Only release 0.3.0 and earlier read these, instead of the entries.
    low_list_bits: [u16; 2],
}

/// The codes of one row, borrowed from an `EncodedVector` or a segment. The primary list is first.
pub struct RowCodes<'a> {
    pub row: Row,
    pub layout: CodeLayout,
    pub lists: [ListId; 2],
    pub entries: [&'a [u8]; 2],
    pub refinement: &'a [u8],
}

impl EncodedVector {
    pub(crate) fn to_row_codes(&self, row: Row) -> RowCodes<'_> {
        let (header, codes) = self.0.split_at(size_of::<Header>());
        let Header { layout, .. } = bytemuck::pod_read_unaligned(header);
        let (entries, refinement) = codes.split_at(2 * layout.get_entry_bytes());
        let entries: [_; 2] = entries.split_at(layout.get_entry_bytes()).into();
        RowCodes {
            row,
            layout,
            lists: entries.map(|entry| read_trailer::<EntryTrailer>(entry).get_list(layout)),
            entries,
            refinement,
        }
    }
}

/// The lists to which `point` may be assigned, nearest first.
pub fn find_nearest_lists(table: &CentroidTable, point: &Query) -> Vec<ScoredList> {
    ListRanker::new(table, point).take_lists(NEAREST_LIST_COUNT)
}

impl Codebook {
    /// Whether `encoded` has the layout and the lists of this codebook. Its codes can still be wrong.
    pub fn is_encoding_valid(&self, encoded: &EncodedVector) -> bool {
        let layout = self.get_layout();
        encoded.0.len()
            == size_of::<Header>() + 2 * layout.get_entry_bytes() + layout.get_refinement_bytes()
            && encoded.0.starts_with(bytemuck::bytes_of(&layout))
            && (encoded.to_row_codes(0).lists.iter())
                .all(|&list| (list as usize) < self.get_list_count())
    }

    pub fn encode_vector(&self, vector: &[f32]) -> EncodedVector {
        self.encode_point(vector, self.space.prepare_point(vector))
    }

    /// Returns the result of `encode_vector` for each of `vectors`, in less time.
    pub fn encode_vectors<'a>(
        &self,
        vectors: impl Iterator<Item = &'a [f32]> + Clone,
    ) -> Vec<EncodedVector> {
        (vectors.clone().zip(self.space.prepare_points(vectors)))
            .map(|(vector, point)| self.encode_point(vector, point))
            .collect()
    }

    fn encode_point(&self, vector: &[f32], point: Query) -> EncodedVector {
        let nearest_lists = find_nearest_lists(&self.table, &point);
        let squared_length = compute_dot(vector, vector);
        let primary_list = nearest_lists[0].list;
        let primary = self.compute_residual(&point, squared_length, primary_list);
        let secondary_list = self
            .find_length_list(squared_length)
            .unwrap_or_else(|| self.choose_secondary_list(&point, &primary, &nearest_lists[1..]));
        let secondary = self.compute_residual(&point, squared_length, secondary_list);

        let layout = self.get_layout();
        let mut bytes = Vec::with_capacity(
            size_of::<Header>() + 2 * layout.get_entry_bytes() + layout.get_refinement_bytes(),
        );
        bytes.extend_from_slice(bytemuck::bytes_of(&Header {
            layout,
            low_list_bits: [primary_list as u16, secondary_list as u16],
        }));
        primary.append_entry(layout, primary_list, point.tail_length, &mut bytes);
        secondary.append_entry(layout, secondary_list, point.tail_length, &mut bytes);
        if let plane_count @ 1.. = layout.get_refinement_plane_count() {
            primary.append_refinement(plane_count, &mut bytes);
        }
        EncodedVector(bytes.into())
    }

    /// SOAR: a query misses the primary list when it is parallel to the primary residual, so the
    /// loss penalizes the part of the secondary residual that has the same direction.
    fn choose_secondary_list(
        &self,
        point: &Query,
        primary: &Residual,
        lists: &[ScoredList],
    ) -> ListId {
        let point_dot = compute_dot(&point.values, &primary.values);
        let weight = SOAR_WEIGHT / primary.squared_norm.max(f32::MIN_POSITIVE);
        let indexes = lists.iter().map(|scored| scored.list as usize);
        let centroid_dots = self
            .table
            .lists
            .vectors
            .compute_dots(indexes, &FineVector::new(&primary.values));
        let losses =
            lists
                .iter()
                .zip(centroid_dots)
                .map(|(&ScoredList { list, score }, centroid_dot)| {
                    let parallel = point_dot - centroid_dot;
                    (list, weight * parallel * parallel - 2.0 * score)
                });
        let best = losses.min_by(|left, right| left.1.total_cmp(&right.1));
        best.expect("a codebook has at least two lists").0
    }

    fn compute_residual(&self, point: &Query, squared_length: f32, list: ListId) -> Residual {
        let list = list as usize;
        let mut residual =
            Residual::new(&point.values, self.table.lists.vectors.decode_vector(list));
        residual.anchor_score -= 0.5 * point.tail_length * point.tail_length;
        match self.space.params.distance {
            Distance::Euclid | Distance::Manhattan => {}
            // Gives the zero vector the score of an orthogonal unit vector.
            Distance::Cosine => residual.anchor_score += 0.5 * (squared_length - 1.0),
            // Queries have unit length, so the anchor is the centroid scaled into the unit ball.
            Distance::Dot => {
                let length = squared_length.sqrt().max(self.table.lists.lengths[list]);
                let factor = length.max(f32::MIN_POSITIVE).recip();
                for (value, origin) in residual.anchor.iter_mut().zip(&self.space.origin) {
                    *value = (*value - origin) * factor;
                }
                residual.anchor_score = compute_dot(&residual.values, &residual.anchor);
            }
        }
        residual
    }
}
