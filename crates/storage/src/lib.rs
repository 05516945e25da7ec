//! The points of one replica.
//!
//! A [`ReplicaStore`] has one writer, which applies the shard's log, and any number of readers,
//! each with an immutable [`View`]. Every point occupies one row. Ids, versions, payload indexes
//! and postings are held in memory, in copy-on-write structures indexed by row. Vectors and
//! payloads are records in append-only logs, whose unflushed tails form the memtable.
//!
//! A [`Checkpoint`] is a [`Manifest`] and the immutable, content-named files that reproduce the
//! view at one log index. The store has no log of its own: after [`ReplicaStore::open`], the
//! caller applies the later entries again. See `journal/decisions/storage-layout.md`.

mod apply_cost;
mod checkpoint;
mod codebook_store;
mod context;
mod field_updates;
mod files;
mod input_check;
mod limit_check;
mod maintenance;
mod memtable_budget;
mod merge_policy;
mod options;
mod point_table;
mod posting_base;
mod posting_group;
mod record_repair;
mod records;
mod replica;
mod resident_size;
mod row_allocator;
mod schema_changes;
mod sparse_postings;
mod state;
mod store;
mod store_files;
mod store_transactions;
mod store_writes;
mod superseded_views;
mod term_budget;
mod transaction;
mod vector_column;
mod view;
mod write;

pub use checkpoint::{
    Checkpoint, CheckpointReader, DECODED_SIZE_FACTOR, ImportMemory, MANIFEST_FILE_NAME, Manifest,
    check_import_memory, prepare_import, validate_import,
};
pub use codebook_store::{CodebookStore, StoredCodebook};
pub use context::{SpaceClaim, StorageContext};
pub use files::{FileDescriptor, StoredFile};
pub use limit_check::{check_write_limits, measure_repeated_merge};
pub use maintenance::FullCompaction;
pub use memtable_budget::WriteAdmission;
pub use options::StorageOptions;
pub use posting_group::PostingGroup;
pub use record_repair::{RecordDescriptor, RecordOwner};
pub use replica::FlushClaim;
pub use store::ReplicaStore;
pub use vector_column::{StoredVector, VectorColumn};
pub use view::{IndexTargets, View};
pub use write::{PointWrite, ShardWrite, VectorWrite, WriteOutcome};
