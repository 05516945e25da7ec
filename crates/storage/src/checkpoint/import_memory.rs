//! Keeps uploaded snapshots from exhausting a node's memory. An archive declares the sizes and the
//! row numbers that determine how much its validation allocates.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use liveshard_model::{Error, FieldType, Result};
use liveshard_rows::Row;
use liveshard_runtime::MemoryCharge;

use super::{
    Checkpoint, Manifest,
    field_file::decode_field_file,
    row_table::{POINT_FORMAT, PointFile, TableKey},
};
use crate::{StorageContext, codebook_store::RESIDENT_SIZE_FACTOR, replica::Replica};

/// The approximate ratio of decoded to stored bytes in a manifest, a footer, a point file or a field file.
pub const DECODED_SIZE_FACTOR: u64 = 8;
/// Arrays are indexed by row, so a sparse table can take as much memory as a dense one.
const POINT_BYTES_PER_ROW: u64 = 64;
const COLUMN_BYTES_PER_ROW: u64 = 16;

/// Memory that an upload is about to use. Dropping it releases the reservation.
pub struct ImportMemory {
    context: Arc<StorageContext>,
    charge: MemoryCharge,
}

impl ImportMemory {
    pub fn new(context: &Arc<StorageContext>) -> Self {
        Self {
            context: context.clone(),
            charge: context.runtime.get_memory_account().borrow_bytes(0, 0),
        }
    }

    /// All reservations of a node together stay within 3/4 of its available memory.
    pub fn reserve_bytes(&mut self, byte_count: u64) -> Result<()> {
        let limit_bytes = self.context.runtime.get_available_memory_bytes() / 4 * 3;
        // What this upload reserved earlier is in use by now, and so no longer counts as available.
        let get_free_bytes = |total_bytes: u64| {
            limit_bytes.saturating_sub(total_bytes - self.charge.get_byte_count())
        };
        let add_bytes = |total_bytes| {
            (byte_count <= get_free_bytes(total_bytes)).then(|| total_bytes + byte_count)
        };
        if let Err(total_bytes) = self.get_total().fetch_update(Relaxed, Relaxed, add_bytes) {
            return Err(Error::Overloaded(format!(
                "The snapshot needs about {byte_count} more bytes of memory, but only {} bytes \
                 are available for uploads",
                get_free_bytes(total_bytes)
            )));
        }
        (self.charge).set_byte_count(self.charge.get_byte_count() + byte_count);
        Ok(())
    }

    fn get_total(&self) -> &AtomicU64 {
        &self.context.import_reserved_bytes
    }
}

impl Drop for ImportMemory {
    fn drop(&mut self) {
        self.get_total()
            .fetch_sub(self.charge.get_byte_count(), Relaxed);
    }
}

/// Reserves the memory for loading `checkpoint` and its codebooks.
pub(super) async fn reserve_replica_memory(
    context: &Arc<StorageContext>,
    checkpoint: &Checkpoint,
) -> Result<ImportMemory> {
    let (manifest, file_bytes) = (&checkpoint.manifest, estimate_file_memory(checkpoint));
    let last_row = {
        let mut scan_memory = ImportMemory::new(context);
        scan_memory.reserve_bytes(file_bytes)?;
        find_last_row(checkpoint).await?
    };
    let mut memory = ImportMemory::new(context);
    memory.reserve_bytes(file_bytes + u64::from(last_row) * estimate_row_bytes(manifest))?;
    Ok(memory)
}

/// A high estimate of the memory of `checkpoint` once it is loaded.
pub(super) fn estimate_loaded_bytes(checkpoint: &Checkpoint) -> u64 {
    let manifest = &checkpoint.manifest;
    let row_bytes = (manifest.point_count).saturating_mul(estimate_row_bytes(manifest));
    // The sum over all replicas must not overflow.
    (estimate_file_memory(checkpoint).saturating_add(row_bytes)).min(1 << 48)
}

fn estimate_row_bytes(manifest: &Manifest) -> u64 {
    let column_count = manifest.logs.len() + manifest.row_tables.len();
    POINT_BYTES_PER_ROW + COLUMN_BYTES_PER_ROW * column_count as u64
}

/// A file counts once for each reference to it. The loader rejects files without a descriptor.
fn estimate_file_memory(checkpoint: &Checkpoint) -> u64 {
    let manifest = &checkpoint.manifest;
    let get_size =
        |hash| (checkpoint.files.get(hash)).map_or(0, |file| file.get_descriptor().size_bytes);
    let tables = manifest.row_tables.iter().flat_map(|(key, files)| {
        let factor = match key {
            TableKey::Postings { .. } => 1,
            TableKey::SparsePostings { .. } => 4,
            TableKey::Points | TableKey::Field(_) => DECODED_SIZE_FACTOR,
        };
        files.iter().map(move |(hash, _)| (get_size(hash), factor))
    });
    let footers = (manifest.logs.iter().flat_map(|log| &log.files))
        .map(|(hash, offset)| (get_size(hash).saturating_sub(*offset), DECODED_SIZE_FACTOR));
    let codebooks = manifest
        .codebooks
        .iter()
        .map(|file| (file.size_bytes, RESIDENT_SIZE_FACTOR));
    (tables.chain(footers).chain(codebooks))
        .map(|(size_bytes, factor)| size_bytes.saturating_mul(factor))
        .fold(0, u64::saturating_add)
}

async fn find_last_row(checkpoint: &Checkpoint) -> Result<Row> {
    let mut last_row = None;
    for (key, files) in &checkpoint.manifest.row_tables {
        let decode_last_row: fn(bytes::Bytes) -> std::io::Result<Option<Row>> = match key {
            TableKey::Points => |content| {
                let file: PointFile = POINT_FORMAT.decode_value(&content)?;
                Ok(file.points.iter().map(|(row, ..)| *row).max())
            },
            TableKey::Field(_) => |content| {
                // The row numbers do not depend on the field type.
                decode_field_file(&content, FieldType::Keyword)?
                    .try_fold(None, |last_row, entry| Ok(last_row.max(Some(entry?.0))))
            },
            TableKey::Postings { .. } | TableKey::SparsePostings { .. } => continue,
        };
        for (hash, _) in files {
            if let Some(file) = checkpoint.files.get(hash) {
                last_row = last_row.max(file.decode_content(decode_last_row).await?);
            }
        }
    }
    Ok(last_row.unwrap_or(0))
}

impl Manifest {
    /// Charges `estimate_point_memory`, until the replica is loaded.
    pub fn reserve_point_memory(&self, context: &StorageContext) -> Result<MemoryCharge> {
        context.reserve_point_bytes(self.estimate_point_memory(), true)
    }

    /// A low estimate: indexes of payloads and sparse vectors count with the size of their files.
    pub fn estimate_point_memory(&self) -> u64 {
        let tables = (self.row_tables.iter()).filter(|(key, _)| **key != TableKey::Points);
        let files = tables.flat_map(|(_, files)| files);
        let sizes = files.filter_map(|(hash, _)| Some(self.find_file(*hash).ok()?.size_bytes));
        let row_bytes = POINT_BYTES_PER_ROW + COLUMN_BYTES_PER_ROW * self.logs.len() as u64;
        sizes.fold(
            self.point_count.saturating_mul(row_bytes),
            u64::saturating_add,
        )
    }
}

impl Replica {
    /// Replaces the reservation in `point_memory` with the charge of this replica, which was loaded only
    /// to be checked. Fails if that does not fit.
    pub(super) fn move_charge_to(&self, point_memory: &mut Option<MemoryCharge>) -> Result<()> {
        let charge = &mut self.state.lock().point_memory;
        let byte_count = charge.get_byte_count();
        charge.set_byte_count(0);
        charge.set_overhead_bytes(0);
        *point_memory = None;
        *point_memory = Some(self.context.reserve_point_bytes(byte_count, true)?);
        Ok(())
    }
}

impl StorageContext {
    /// Charges the points of a replica that is yet to be loaded, if they fit. Unless it `is_new`, it replaces
    /// a running one.
    pub fn reserve_point_bytes(&self, byte_count: u64, is_new: bool) -> Result<MemoryCharge> {
        let account = self.runtime.get_memory_account();
        (account.reserve_replica_bytes(byte_count, is_new)).map_err(|free_bytes| {
            Error::OutOfRange(format!(
                "the points of the replica need about {byte_count} bytes of memory, but only \
                 {free_bytes} bytes are free for points. Delete points, or add memory or peers"
            ))
        })
    }
}
