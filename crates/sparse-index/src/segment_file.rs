//! The file of a segment: `HEADER`, the numbers of rows, lists and postings, then the arrays of
//! `Postings`. All numbers are little-endian and have 32 bits.

use std::io;

use bytemuck::{Pod, cast_slice};

use crate::{Segment, segment::Postings};

/// The magic and the format version.
const HEADER: &[u8] = b"LSSPARSE\x01\0\0\0";

impl Segment {
    pub fn to_bytes(&self) -> Vec<u8> {
        let Postings {
            rows,
            indexes,
            list_ends,
            ordinals,
            values,
        } = &self.postings;
        let counts = [rows, indexes, ordinals].map(|array| array.len() as u32);
        let arrays = [
            &counts[..],
            rows,
            indexes,
            list_ends,
            ordinals,
            cast_slice(values),
        ];
        let sections = Vec::from_iter([HEADER].into_iter().chain(arrays.map(cast_slice)));
        sections.concat()
    }

    /// Verifies everything on which searches and merges rely. The caller verifies the checksum.
    pub fn from_bytes(content: &[u8]) -> io::Result<Self> {
        let segment = decode_postings(content)
            .filter(has_valid_lists)
            .map(Self::new);
        segment.filter(has_distinct_rows).ok_or_else(|| {
            let message =
                "expected a sparse segment of version 1 with distinct rows and ascending lists";
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }
}

fn decode_postings(content: &[u8]) -> Option<Postings> {
    let content = &mut content.strip_prefix(HEADER)?;
    let [row_count, list_count, posting_count] = take_array(content, 3)?.try_into().ok()?;
    let postings = Postings {
        rows: take_array(content, row_count)?,
        indexes: take_array(content, list_count)?,
        list_ends: take_array(content, list_count)?,
        ordinals: take_array(content, posting_count)?,
        values: take_array(content, posting_count)?,
    };
    content.is_empty().then_some(postings)
}

fn take_array<T: Pod>(content: &mut &[u8], len: u32) -> Option<Vec<T>> {
    (content.split_off(..len as usize * size_of::<T>())).map(bytemuck::pod_collect_to_vec)
}

fn has_valid_lists(postings: &Postings) -> bool {
    let is_ascending = |numbers: &[u32]| numbers.is_sorted_by(|left, right| left < right);
    let is_list_valid = |position| {
        (postings.ordinals.get(postings.get_list_range(position))).is_some_and(|ordinals| {
            is_ascending(ordinals)
                && (ordinals.last()).is_some_and(|&last| (last as usize) < postings.rows.len())
        })
    };
    is_ascending(&postings.indexes)
        && (0..postings.indexes.len()).all(is_list_valid)
        && postings.list_ends.last().map_or(0, |&end| end as usize) == postings.ordinals.len()
}

fn has_distinct_rows(segment: &Segment) -> bool {
    let rows =
        (segment.sorted_ordinals.iter()).map(|&ordinal| segment.get_rows()[ordinal as usize]);
    rows.is_sorted_by(|left, right| left < right)
}
