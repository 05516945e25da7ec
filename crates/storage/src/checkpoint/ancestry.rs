//! Proves from the files of two checkpoints that the later one has every write of the earlier one.
//!
//! Each change of a point appends a payload record, and all replicas give a record the same sequence.
//! A live record of the later checkpoint is *retained* if the earlier one had allocated its sequence.
//! The proof reads point files and footers, and no record. See `journal/decisions/snapshot-hashes.md`.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use liveshard_model::{PointId, Result};
use liveshard_runtime::{Pool, Runtime};
use roaring::RoaringTreemap;
use serde::Serialize;

use super::{
    Manifest,
    manifest::ColumnEntry,
    obsolete_rows::ObsoleteRows,
    row_table::{POINT_FORMAT, PointFile, TableKey},
    validation::check_invariant,
};
use crate::{
    FileDescriptor,
    records::{RecordSummary, decode_record_summaries},
    state::PAYLOAD_LOG_NUMBER,
};

/// Bounds the memory of a proof, which fails if more points have changed.
const MAX_REPLACED_POINT_COUNT: usize = 1 << 18;

/// Returns the content of a file from an offset to its end.
pub type ReadFileSuffix =
    dyn Fn(&FileDescriptor, u64) -> BoxFuture<'static, Result<Bytes>> + Send + Sync;

/// A checkpoint whose files can be on another node or in a backup store.
pub struct CheckpointReader {
    pub runtime: Runtime,
    pub manifest: Manifest,
    pub read_suffix: Box<ReadFileSuffix>,
}

#[derive(Clone)]
struct PointEntry {
    id: PointId,
    version: u64,
    /// Indexed by log number. Only a vector can be absent.
    sequences: Vec<Option<u64>>,
}

impl PointEntry {
    fn get_payload_sequence(&self) -> u64 {
        self.sequences[PAYLOAD_LOG_NUMBER].expect("a point has a payload")
    }

    /// Returns the log number and the sequence of each record.
    fn iter_records(&self) -> impl Iterator<Item = (usize, u64)> {
        (self.sequences.iter().enumerate())
            .filter_map(|(log_number, sequence)| Some((log_number, (*sequence)?)))
    }
}

/// What the proof compares of one checkpoint.
#[derive(Default)]
struct Digest {
    /// A sum of hashes over the point, the version and the content of each retained record.
    retained_sum: u128,
    /// The points of the earlier checkpoint that have changed since.
    replaced_points: BTreeMap<PointId, PointEntry>,
    /// The records of `replaced_points`, by log number and sequence.
    replaced_records: BTreeMap<(usize, u64), Option<RecordSummary>>,
}

impl Digest {
    fn add_hash(&mut self, value: &impl Serialize) {
        let hash = blake3::hash(&postcard::to_stdvec(value).expect("a tuple is serializable"));
        let prefix = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        self.retained_sum = (self.retained_sum).wrapping_add(u128::from_le_bytes(*prefix));
    }

    fn find_summary(&self, point: &PointEntry, log_number: usize) -> Option<RecordSummary> {
        self.replaced_records[&(log_number, point.sequences[log_number]?)]
    }
}

/// The sequences of the retained records, indexed by log number.
type RetainedRecords = Vec<RoaringTreemap>;

impl CheckpointReader {
    /// Whether all retained records equal those of `earlier`, and no difference between the points can
    /// result from a lost write. An absent point or another payload can.
    pub async fn has_writes_of(&self, earlier: &Self) -> Result<bool> {
        let list_next_sequences = |reader: &Self| {
            Vec::from_iter(reader.manifest.logs.iter().map(|log| log.next_sequence))
        };
        let (next_sequences, earlier_sequences) =
            (list_next_sequences(self), list_next_sequences(earlier));
        // A point whose deletion was lost, and whose vector was then updated, looks like a new one.
        let may_have_deletions =
            earlier.manifest.point_count < earlier_sequences[PAYLOAD_LOG_NUMBER];
        if self.manifest.list_columns() != earlier.manifest.list_columns()
            || (may_have_deletions && self.manifest.point_count != earlier.manifest.point_count)
            || (next_sequences.iter().zip(&earlier_sequences)).any(|(own, other)| own < other)
        {
            return Ok(false);
        }
        let retained = Arc::new(self.find_retained_records(earlier_sequences).await?);

        let retained_records = retained.clone();
        let is_replaced = move |point: &PointEntry| {
            !retained_records[PAYLOAD_LOG_NUMBER].contains(point.get_payload_sequence())
        };
        let earlier_digest = earlier.compute_digest(&retained, is_replaced).await?;
        if earlier_digest.replaced_points.len() > MAX_REPLACED_POINT_COUNT {
            return Ok(false);
        }
        let earlier_digest = Arc::new(earlier_digest);
        let selection = earlier_digest.clone();
        let is_replaced =
            move |point: &PointEntry| selection.replaced_points.contains_key(&point.id);
        let digest = self.compute_digest(&retained, is_replaced).await?;

        let compare_digests = move || {
            digest.retained_sum == earlier_digest.retained_sum
                && (earlier_digest.replaced_points.keys())
                    .all(|id| has_point_contents(&digest, &earlier_digest, id))
        };
        Ok((self.runtime.run_blocking(Pool::Background, compare_digests)).await)
    }

    async fn find_retained_records(&self, next_sequences: Vec<u64>) -> Result<RetainedRecords> {
        let retained = vec![RoaringTreemap::new(); next_sequences.len()];
        let add_point = move |retained: &mut RetainedRecords, point: PointEntry| {
            for (log_number, sequence) in point.iter_records() {
                if sequence < next_sequences[log_number] {
                    retained[log_number].insert(sequence);
                }
            }
        };
        self.fold_points(retained, add_point).await
    }

    async fn compute_digest(
        &self,
        retained: &Arc<RetainedRecords>,
        is_replaced: impl Fn(&PointEntry) -> bool + Send + Sync + 'static,
    ) -> Result<Digest> {
        let retained_records = retained.clone();
        let add_point = move |digest: &mut Digest, point: PointEntry| {
            for (log_number, sequence) in point.iter_records() {
                if retained_records[log_number].contains(sequence) {
                    // A vector outlives the version of its point.
                    let version = (log_number == PAYLOAD_LOG_NUMBER).then_some(point.version);
                    digest.add_hash(&(log_number, sequence, "point", point.id, version));
                }
            }
            if is_replaced(&point) && digest.replaced_points.len() <= MAX_REPLACED_POINT_COUNT {
                (digest.replaced_records).extend(point.iter_records().map(|record| (record, None)));
                digest.replaced_points.insert(point.id, point);
            }
        };
        let mut digest = self.fold_points(Digest::default(), add_point).await?;
        for (log_number, log) in self.manifest.logs.iter().enumerate() {
            for &(hash, footer_offset) in &log.files {
                let file = self.manifest.find_file(hash)?;
                let footer = (self.read_suffix)(file, footer_offset).await?;
                let retained = retained.clone();
                let add_footer = move || {
                    for (sequence, summary) in decode_record_summaries(&footer, footer_offset)? {
                        if retained[log_number].contains(sequence) {
                            digest.add_hash(&(log_number, sequence, "content", summary));
                        }
                        (digest.replaced_records.entry((log_number, sequence)))
                            .and_modify(|stored| *stored = Some(summary));
                    }
                    Ok::<_, std::io::Error>(digest)
                };
                digest = (self.runtime.run_blocking(Pool::Background, add_footer)).await?;
            }
        }
        Ok(digest)
    }

    /// Holds one point file in memory at a time.
    async fn fold_points<T: Send + 'static>(
        &self,
        mut value: T,
        add_point: impl Fn(&mut T, PointEntry) + Send + Sync + 'static,
    ) -> Result<T> {
        let add_point = Arc::new(add_point);
        let files = self.manifest.row_tables.get(&TableKey::Points);
        let mut obsolete_rows = ObsoleteRows::new(&self.manifest, &TableKey::Points);
        for (hash, listed_rows) in files.cloned().unwrap_or_default().into_iter().rev() {
            obsolete_rows.start_file(listed_rows);
            let content = (self.read_suffix)(self.manifest.find_file(hash)?, 0).await?;
            let (add_point, columns) = (add_point.clone(), self.manifest.list_columns());
            let add_file = move || {
                for point in decode_points(&content, &mut obsolete_rows, &columns)? {
                    add_point(&mut value, point);
                }
                Ok::<_, std::io::Error>((value, obsolete_rows))
            };
            (value, obsolete_rows) =
                (self.runtime.run_blocking(Pool::Background, add_file)).await?;
        }
        Ok(value)
    }
}

/// A write of one vector copies the payload and the other vectors, whose earlier writes may be lost.
/// So a vector can differ only if the schema has no other.
fn has_point_contents(digest: &Digest, earlier_digest: &Digest, id: &PointId) -> bool {
    let Some(point) = digest.replaced_points.get(id) else {
        return false;
    };
    let earlier_point = &earlier_digest.replaced_points[id];
    (0..point.sequences.len()).all(|log_number| {
        let summary = digest.find_summary(point, log_number);
        let is_only_vector = log_number != PAYLOAD_LOG_NUMBER && point.sequences.len() == 2;
        (is_only_vector && summary.is_some())
            || summary == earlier_digest.find_summary(earlier_point, log_number)
    })
}

fn decode_points(
    content: &Bytes,
    obsolete_rows: &mut ObsoleteRows,
    entries: &[ColumnEntry],
) -> std::io::Result<impl Iterator<Item = PointEntry> + use<>> {
    let mut file: PointFile = POINT_FORMAT.decode_value(content)?;
    check_invariant(
        file.vectors.len() <= entries.len(),
        "a column for all vector rows",
    )?;
    file.vectors.resize(entries.len(), Vec::new());
    for (vectors, entry) in file.vectors.iter_mut().zip(entries) {
        vectors.retain(|_| entry.name.is_some());
    }
    let columns = Vec::from_iter(file.vectors.into_iter().map(BTreeMap::from_iter));
    (file.points).retain(|&(row, ..)| !obsolete_rows.is_obsolete(row));
    obsolete_rows.finish_file(&file.points.iter().map(|&(row, ..)| row).collect());
    let points = file.points.into_iter();
    Ok(points.map(move |(row, id, version, payload_sequence)| {
        let vector_sequences = columns.iter().map(|column| column.get(&row).copied());
        PointEntry {
            id,
            version,
            sequences: [Some(payload_sequence)]
                .into_iter()
                .chain(vector_sequences)
                .collect(),
        }
    }))
}
