//! Validates a checkpoint from a client or a backup store, before any replica serves it.

use std::{collections::BTreeMap, io, ops::RangeInclusive, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{
    ClusterVersion, ContentHash, Distance, Error, Payload, Result, SparseVector, VectorName,
    VectorParams, compute_norm, limits,
};
use liveshard_runtime::{BulkClass, MemoryCharge};
use tokio::{sync::Notify, time::timeout};

use super::{
    Checkpoint, Manifest,
    import_memory::{DECODED_SIZE_FACTOR, ImportMemory, reserve_replica_memory},
    index_check::remove_inconsistent_indexes,
    loader::{IndexErrorPolicy, find_stored_codebooks, load_checkpoint, reference_files},
    row_table::{POINT_FORMAT, PointFile, TableKey},
    validation::check_invariant,
};
use crate::{
    StorageContext, StoredCodebook,
    files::FileDirectory,
    records::{ReadPriority, RecordLog},
    replica::Replica,
};

/// Exceeds the rounding error of a normalization.
const MAX_COSINE_NORM: f64 = 1.001;
/// The validation of a smaller record reserves no memory.
const LARGE_RECORD_BYTES: usize = 256 << 10;
/// The approximate size of one value in a JSON tree.
const PARSED_VALUE_BYTES: usize = 150;
/// A replica takes at most about this many times `Manifest::estimate_point_memory`.
const MAX_UNDERESTIMATE_FACTOR: u64 = 4;
/// Applies to the loading of the checkpoint, and then to each batch of records.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1800);

/// Loads `manifest`, whose files and codebooks are in `path`, and parses all its records. Changes no
/// file. Fails with `Error::InvalidInput` unless valid requests could have written the content,
/// with `Error::Overloaded` if the node lacks the memory, and with `Error::Unavailable` if it stalls.
///
/// The collection will encode vectors under `current_codebooks`, and route the ids with hashes in
/// `id_hashes` to this shard.
pub async fn validate_import(
    context: &Arc<StorageContext>,
    path: &Path,
    manifest: Manifest,
    current_codebooks: &BTreeMap<VectorName, ContentHash>,
    id_hashes: RangeInclusive<u64>,
) -> Result<()> {
    let progress = Notify::new();
    let wait_for_stall =
        async { while timeout(PROGRESS_TIMEOUT, progress.notified()).await.is_ok() {} };
    tokio::select! {
        biased;
        result = validate_checkpoint(context, path, manifest, current_codebooks, id_hashes, &progress) => result,
        () = wait_for_stall => Err(Error::Unavailable(format!(
            "The validation of the snapshot has made no progress for {PROGRESS_TIMEOUT:?}"
        ))),
    }
}

async fn validate_checkpoint(
    context: &Arc<StorageContext>,
    path: &Path,
    manifest: Manifest,
    current_codebooks: &BTreeMap<VectorName, ContentHash>,
    id_hashes: RangeInclusive<u64>,
    progress: &Notify,
) -> Result<()> {
    let directory = FileDirectory::new(&context.runtime, path, &context.options);
    // A file remains a suspect only while it is referenced.
    let files: Vec<_> = (manifest.iter_all_files())
        .map(|descriptor| directory.reference_file(descriptor.clone()))
        .collect();
    let validation = async {
        for path in manifest.indexed_fields.keys() {
            path.validate()?;
        }
        let mut checkpoint = reference_files(&directory, manifest, BTreeMap::new());
        let _memory = reserve_replica_memory(context, &checkpoint).await?;
        checkpoint.codebooks =
            load_codebooks(&directory, &checkpoint.manifest, current_codebooks).await?;
        let replica = load_checkpoint(
            context.clone(),
            directory,
            checkpoint,
            IndexErrorPolicy::Fail,
        )
        .await?;
        let result = validate_points(&replica, id_hashes, progress).await;
        context.runtime.get_reclaimer().enqueue_drop(replica);
        result
    };
    let error = match validation.await {
        result @ (Ok(()) | Err(Error::Overloaded(_))) => return result,
        Err(error) => error,
    };
    // A disk error is not the client's error.
    for file in &files {
        if file.is_suspect() {
            file.verify_content(BulkClass::Snapshot).await?;
        }
    }
    Err(Error::InvalidInput(error.to_string()))
}

/// Applies the checks of [`validate_import`] to the files of a new replica in `path`, whose codebooks
/// are in the codebook store. Returns `manifest` without the indexes that differ from its points,
/// which the replica then builds again. Changes no file. `point_memory` receives the reservation for
/// the replica's actual size.
pub async fn prepare_import(
    context: &Arc<StorageContext>,
    path: &Path,
    manifest: Manifest,
    current_codebooks: &BTreeMap<VectorName, ContentHash>,
    id_hashes: RangeInclusive<u64>,
    point_memory: &mut Option<MemoryCharge>,
) -> Result<Manifest> {
    for path in manifest.indexed_fields.keys() {
        path.validate()?;
    }
    let codebooks = find_stored_codebooks(context, &manifest);
    validate_codebooks(&manifest, &codebooks, current_codebooks)?;
    let directory = FileDirectory::new(&context.runtime, path, &context.options);
    let checkpoint = reference_files(&directory, manifest, codebooks);
    if context.runtime.get_cluster_version() < ClusterVersion::V4 {
        require_all_columns(context, &checkpoint).await?;
    }
    let policy = IndexErrorPolicy::Recompute;
    let replica = load_checkpoint(context.clone(), directory, checkpoint, policy).await?;
    let validation = async {
        replica.move_charge_to(point_memory)?;
        validate_points(&replica, id_hashes, &Notify::new()).await?;
        remove_inconsistent_indexes(&replica).await
    };
    let result = validation.await;
    context.runtime.get_reclaimer().enqueue_drop(replica);
    result
}

/// The check of the memory in [`prepare_import`], for files that need no other check. It loads nothing
/// if the node's points would fit even if all were reservations with the lowest estimate.
pub async fn check_import_memory(
    context: &Arc<StorageContext>,
    path: &Path,
    manifest: &Manifest,
    point_memory: &mut Option<MemoryCharge>,
) -> Result<()> {
    let account = context.runtime.get_memory_account();
    if account.get_point_bytes() * MAX_UNDERESTIMATE_FACTOR <= account.get_point_limit_bytes() {
        return Ok(());
    }
    let directory = FileDirectory::new(&context.runtime, path, &context.options);
    let codebooks = find_stored_codebooks(context, manifest);
    let checkpoint = reference_files(&directory, manifest.clone(), codebooks);
    let policy = IndexErrorPolicy::Recompute;
    let replica = load_checkpoint(context.clone(), directory, checkpoint, policy).await?;
    let result = replica.move_charge_to(point_memory);
    context.runtime.get_reclaimer().enqueue_drop(replica);
    result
}

/// A point file lacks the columns that were added after it, which releases up to 0.3.0 cannot load.
/// The manifest does not show that once the points have been restored into a new collection.
async fn require_all_columns(context: &StorageContext, checkpoint: &Checkpoint) -> Result<()> {
    let (manifest, key) = (&checkpoint.manifest, TableKey::Points);
    let hashes = manifest.row_tables.get(&key).into_iter().flatten();
    for file in hashes.filter_map(|(hash, _)| checkpoint.files.get(hash)) {
        let byte_count = (file.get_descriptor().size_bytes).saturating_mul(DECODED_SIZE_FACTOR);
        let _reservation = context.file_memory.reserve_bytes(byte_count).await;
        let count_columns = |content: Bytes| {
            (POINT_FORMAT.decode_value(&content)).map(|file: PointFile| file.vectors.len())
        };
        if file.decode_content(count_columns).await? < manifest.list_columns().len() {
            return Err(Error::InvalidInput(format!(
                "The snapshot has points from before the addition of a vector name, which need \
                 cluster version {}, but the cluster has version {}. Finish the upgrade first",
                ClusterVersion::V4,
                context.runtime.get_cluster_version()
            )));
        }
    }
    Ok(())
}

async fn load_codebooks(
    directory: &FileDirectory,
    manifest: &Manifest,
    current_codebooks: &BTreeMap<VectorName, ContentHash>,
) -> Result<BTreeMap<ContentHash, Arc<StoredCodebook>>> {
    let mut codebooks = BTreeMap::new();
    for descriptor in &manifest.codebooks {
        let file = directory.reference_file(descriptor.clone());
        codebooks.insert(descriptor.hash, StoredCodebook::load_file(file).await?);
    }
    validate_codebooks(manifest, &codebooks, current_codebooks)?;
    Ok(codebooks)
}

fn validate_codebooks(
    manifest: &Manifest,
    codebooks: &BTreeMap<ContentHash, Arc<StoredCodebook>>,
    current_codebooks: &BTreeMap<VectorName, ContentHash>,
) -> Result<()> {
    for (name, hash) in current_codebooks {
        check_invariant(
            codebooks.get(hash).is_none_or(|codebook| {
                manifest.schema.get(name) == Some(&codebook.get_codebook().get_params())
            }),
            "current codebooks that fit their vectors",
        )?;
    }
    Ok(())
}

/// Notifies `progress` before each batch of records.
async fn validate_points(
    replica: &Replica,
    id_hashes: RangeInclusive<u64>,
    progress: &Notify,
) -> Result<()> {
    let view = replica.published_view.load_full();
    check_invariant(
        view.get_live_rows().len() as u64 == replica.checkpoint.load().manifest.point_count,
        "the point count of the manifest",
    )?;
    validate_records(
        replica,
        &view.payloads,
        progress,
        estimate_payload_memory,
        validate_payload,
    )
    .await?;
    for column in &view.columns {
        let params = column.get_params();
        validate_records(
            replica,
            &column.log,
            progress,
            |_| 0,
            move |record| validate_vector(&record, params),
        )
        .await?;
    }
    let job = move || {
        let mut points = view.iterate_points(None);
        check_invariant(
            points.all(|(id, _)| id_hashes.contains(&id.compute_hash())),
            "point ids that belong to the shard",
        )
    };
    Ok(replica.run_in_background(job).await?)
}

/// `estimate_memory` returns the bytes that `validate_record` allocates for a record.
async fn validate_records(
    replica: &Replica,
    log: &RecordLog,
    progress: &Notify,
    estimate_memory: fn(&Bytes) -> usize,
    validate_record: impl Fn(Bytes) -> io::Result<()> + Copy + Send + 'static,
) -> Result<()> {
    let batch_rows = replica.get_options().batch_rows;
    for file in log.files.iter() {
        let max_bytes = limits::MERGED_PAYLOAD_BYTE_COUNT.max as u64;
        check_invariant(
            file.iterate_record_lengths()
                .all(|length| length <= max_bytes),
            "records within the size limit of a payload",
        )?;
        let sequences: Vec<_> = file.iterate_sequences().collect();
        for batch in log.split_batches(&sequences, batch_rows, |sequence| sequence) {
            progress.notify_one();
            (replica.get_runtime())
                .pass_failpoint("storage.validate_records")
                .await;
            let records = log.read_sequences(batch, ReadPriority::Bulk).await?;
            let mut memory = ImportMemory::new(&replica.context);
            let large_records = records
                .iter()
                .filter(|record| record.len() >= LARGE_RECORD_BYTES);
            if let Some(byte_count) = large_records.map(estimate_memory).max() {
                memory.reserve_bytes(byte_count as u64)?;
            }
            let job = move || records.into_iter().try_for_each(validate_record);
            replica.run_in_background(job).await?;
        }
    }
    Ok(())
}

/// Unlike `estimate_json_tree_bytes`, it ignores the commas and brackets in strings, so that a long
/// text cannot make a backup unrestorable.
fn estimate_payload_memory(record: &Bytes) -> usize {
    let value_count = Payload::from_stored_bytes(record.clone()).count_values();
    3 * record.len() + PARSED_VALUE_BYTES * value_count
}

pub(super) fn validate_payload(record: Bytes) -> io::Result<()> {
    check_invariant(
        Payload::from_stored_bytes(record).is_valid(),
        "payloads that are JSON objects without a reserved key",
    )
}

/// The loader has checked the length of `record`.
pub(super) fn validate_vector(record: &[u8], params: VectorParams) -> io::Result<()> {
    let words = params.datatype.decode_components(record);
    let components = match params.sparse {
        None => Some(&words[..]),
        Some(_) => SparseVector::parse_words(&words).map(|vector| vector.values),
    };
    check_invariant(
        components.is_some(),
        "sparse vectors with ascending indexes",
    )?;
    let is_normalized = params.distance == Distance::Cosine && !params.is_normalized_for_scoring();
    check_invariant(
        match is_normalized {
            true => (words.chunks(params.dimension))
                .all(|member| compute_norm(member) <= MAX_COSINE_NORM),
            false => components.map(compute_norm) <= Some(limits::MAX_VECTOR_NORM),
        },
        "finite vectors within the norm limit of their distance",
    )
}
