use bytes::Bytes;
use liveshard_index::{PostingBuffer, PostingSegment};
use liveshard_rows::Row;

use super::*;

/// The rows are unordered, and mix a dense range with sparse values up to `Row::MAX`.
fn generate_rows(count: usize, dimension: usize) -> Vec<(Row, EncodedVector)> {
    let dataset = generate_dataset(Distribution::Clustered, Distance::Cosine, count, dimension);
    let rows = (0..).map(|index: Row| {
        if index.is_multiple_of(3) {
            Row::MAX - index * 1009
        } else {
            index
        }
    });
    rows.zip(encode_vectors(&dataset, &train_on_prefix(&dataset, count)))
        .collect()
}

fn build_segment(rows: &[(Row, EncodedVector)], is_retained: fn(Row) -> bool) -> PostingSegment {
    PostingSegment::from_vectors(
        rows.iter()
            .filter(|(row, _)| is_retained(*row))
            .map(|(row, vector)| (*row, vector)),
    )
}

#[test]
fn merged_segments_equal_a_segment_built_from_the_retained_rows() {
    let rows = generate_rows(3000, 70);
    let mut segments: Vec<_> = rows
        .chunks(700)
        .map(|rows| build_segment(rows, |_| true))
        .collect();
    segments.push(build_segment(&[], |_| true));
    for is_retained in [|_| true, |row| row % 5 != 0, |_| false] {
        let merged =
            PostingSegment::merge_segments(&segments.iter().rev().collect::<Vec<_>>(), is_retained);
        assert!(merged.as_bytes() == build_segment(&rows, is_retained).as_bytes());
        let mut expected: Vec<Row> = rows
            .iter()
            .map(|(row, _)| *row)
            .filter(|&row| is_retained(row))
            .collect();
        expected.sort();
        assert_eq!(merged.get_row_count(), expected.len());
        assert!(merged.iterate_rows().eq(expected));
    }
}

#[test]
fn buffer_clones_keep_exactly_the_rows_pushed_before_them() {
    let rows = generate_rows(9000, 20);
    let mut buffer = PostingBuffer::default();
    let mut snapshots = Vec::new();
    let mut row_count = 0;
    // Single rows fill each level exactly. Batches skip levels.
    for batch_len in std::iter::repeat_n(1, 4097).chain([0, 3, 70, 5, 600, 4200, 24, 1]) {
        if [0, 1, 7, 8, 9, 64, 511, 512].contains(&row_count) || row_count >= 4095 {
            snapshots.push((row_count, buffer.clone()));
        }
        let batch = &rows[row_count..][..batch_len];
        buffer.push_vectors(batch.iter().map(|(row, vector)| (*row, vector)));
        row_count += batch_len;
    }
    for (row_count, snapshot) in snapshots {
        assert_eq!(snapshot.get_row_count(), row_count);
        let expected = build_segment(&rows[..row_count], |_| true);
        assert!(
            snapshot.to_segment(|_| true).as_bytes() == expected.as_bytes(),
            "{row_count} rows"
        );
    }
}

#[test]
fn segment_loads_at_any_alignment_and_rejects_a_wrong_size_or_header() {
    for rows in [generate_rows(500, 20), Vec::new()] {
        let segment = build_segment(&rows, |_| true);
        let bytes = segment.as_bytes();
        assert_eq!(
            PostingSegment::from_bytes(bytes.clone())
                .unwrap()
                .as_bytes(),
            bytes
        );
        let unaligned = Bytes::from([&[0], &bytes[..]].concat()).slice(1..);
        assert!(
            PostingSegment::from_bytes(unaligned)
                .unwrap()
                .iterate_rows()
                .eq(segment.iterate_rows())
        );
        assert!(PostingSegment::from_bytes(bytes.slice(..bytes.len() - 1)).is_err());
        assert!(PostingSegment::from_bytes(bytes.slice(..10)).is_err());
        for offset in [0, 4, 16] {
            let mut corrupt = bytes.to_vec();
            corrupt[offset] ^= 1;
            assert!(PostingSegment::from_bytes(corrupt.into()).is_err());
        }
    }
}

#[test]
fn postings_take_at_most_450_bytes_per_row_up_to_1536_dimensions() {
    for dimension in [384, 768, 1024, 1536] {
        let byte_count = build_segment(&generate_rows(300, dimension), |_| true)
            .as_bytes()
            .len();
        assert!(
            byte_count <= 450 * 300,
            "dimension {dimension}: {byte_count} bytes"
        );
    }
}
