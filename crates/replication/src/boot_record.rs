//! Proves that the WAL was not rolled back since the previous process on this boot of the machine
//! (G8). See `journal/decisions/old-disks.md`.
//!
//! Layout of the volatile file: the durable WAL sequence (u64), the length of the encoded `Content`
//! (u32), and that content. Integers are little-endian. A second volatile file has the process id
//! (u64) and the last sequence on which a sole voter has relied (u64), and then the process id (u64)
//! and `BootRecord::last_earlier_replica_id` (u64).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_runtime::{FileFormat, Runtime, VolatileFile};
use liveshard_wal::{Wal, WalSequence};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::watermarks::read_process_ids;

const FORMAT: FileFormat = FileFormat {
    magic: *b"LVSBOOTR",
    version: 1,
};
const LENGTH_OFFSET: u64 = size_of::<WalSequence>() as u64;
const CONTENT_OFFSET: u64 = LENGTH_OFFSET + size_of::<u32>() as u64;
const SOLE_VOTER_SEQUENCE_OFFSET: u64 = 0;
const REPLICA_ID_OFFSET: u64 = 2 * size_of::<u64>() as u64;
const UNKNOWN_REPLICA_ID: ReplicaId = ReplicaId(u64::MAX);

#[derive(Serialize, Deserialize)]
struct Content {
    process_id: u64,
    /// The replicas that have forgotten no vote and no entry, given the WAL through the recorded
    /// sequence. A replica of an old disk is absent until it has caught up, so that another restart
    /// does not make that disk look current.
    intact_replica_ids: BTreeSet<ReplicaId>,
    /// The highest id among the peers of all processes, whatever disk they started from.
    last_peer_id: Option<NodeId>,
}

/// Identifies one start of a data directory.
pub(crate) struct StartIds {
    pub first_process_id: u64,
    pub previous_process_id: u64,
    pub process_id: u64,
}

pub(crate) struct BootRecord {
    runtime: Runtime,
    wal: Wal,
    file: Arc<dyn VolatileFile>,
    field_file: Arc<dyn VolatileFile>,
    content: Mutex<Content>,
    /// Only processes that this record covers have run a replica with a higher id, so it is intact
    /// even if it has never caught up. Locked after `content`.
    last_earlier_replica_id: Mutex<ReplicaId>,
    /// The replicas that are intact once the WAL is durable through the given sequence.
    pending_sequences: Mutex<BTreeMap<ReplicaId, WalSequence>>,
}

impl BootRecord {
    /// Takes over the record of the previous process. No replica may run yet.
    pub fn open(runtime: &Runtime, wal: &Wal, ids: StartIds) -> io::Result<Self> {
        let [file, field_file] = open_files(runtime, ids.first_process_id)?;
        let start_sequence = wal.get_durable_sequence();
        let previous = read_record(&*file).ok();
        let last_peer_id = previous
            .as_ref()
            .and_then(|(_, previous)| previous.last_peer_id);
        let previous = previous.filter(|(sequence, previous)| {
            previous.process_id == ids.previous_process_id && *sequence <= start_sequence
        });
        let last_earlier_replica_id = (previous.as_ref())
            .and_then(|_| read_field(&*field_file, REPLICA_ID_OFFSET, ids.previous_process_id))
            .map_or(UNKNOWN_REPLICA_ID, ReplicaId);
        let intact_replica_ids =
            previous.map_or_else(BTreeSet::new, |(_, previous)| previous.intact_replica_ids);
        let content = Content {
            process_id: ids.process_id,
            intact_replica_ids,
            last_peer_id,
        };
        // The sequence may decrease only after the previous content is gone.
        write_content(&*file, &content)?;
        file.write_at(0, &start_sequence.to_le_bytes())?;
        for (offset, value) in [
            (SOLE_VOTER_SEQUENCE_OFFSET, start_sequence),
            (REPLICA_ID_OFFSET, last_earlier_replica_id.0),
        ] {
            write_field(&*field_file, offset, ids.process_id, value)?;
        }
        Ok(Self {
            runtime: runtime.clone(),
            wal: wal.clone(),
            file,
            field_file,
            content: Mutex::new(content),
            last_earlier_replica_id: Mutex::new(last_earlier_replica_id),
            pending_sequences: Mutex::default(),
        })
    }

    /// Must precede every vote and acknowledgement that relies on `durable_sequence`.
    pub fn record_sequence(&self, durable_sequence: WalSequence) {
        self.require_update(self.file.write_at(0, &durable_sequence.to_le_bytes()));
    }

    /// Must precede every commit of a sole voter that relies on `durable_sequence`.
    pub fn record_sole_voter_sequence(&self, durable_sequence: WalSequence) {
        let process_id = self.content.lock().process_id;
        let offset = SOLE_VOTER_SEQUENCE_OFFSET;
        self.require_update(write_field(
            &*self.field_file,
            offset,
            process_id,
            durable_sequence,
        ));
    }

    /// `last_id` is the last replica id of a map that was current after this process had started.
    pub fn record_last_earlier_replica_id(&self, last_id: ReplicaId) {
        let content = self.content.lock();
        let mut recorded_id = self.last_earlier_replica_id.lock();
        *recorded_id = last_id.min(*recorded_id);
        let (file, process_id) = (&*self.field_file, content.process_id);
        if let Err(error) = write_field(file, REPLICA_ID_OFFSET, process_id, recorded_id.0) {
            tracing::warn!(%error, "cannot add the last replica id to the boot record");
        }
    }

    /// For a process whose watermark a peer has rejected: a copy of its data directory may have run
    /// without this record.
    pub fn clear_intact_replicas(&self) {
        let mut content = self.content.lock();
        content.intact_replica_ids.clear();
        *self.last_earlier_replica_id.lock() = UNKNOWN_REPLICA_ID;
        let (file, process_id) = (&*self.field_file, content.process_id);
        self.require_update(write_field(
            file,
            REPLICA_ID_OFFSET,
            process_id,
            UNKNOWN_REPLICA_ID.0,
        ));
        self.require_update(write_content(&*self.file, &content));
    }

    fn require_update(&self, result: io::Result<()>) {
        if let Err(error) = result {
            self.runtime
                .stop_node(format!("cannot update the boot record: {error}"));
        }
    }

    pub fn get_last_peer_id(&self) -> Option<NodeId> {
        self.content.lock().last_peer_id
    }

    pub fn record_peer_id(&self, peer_id: NodeId) {
        let mut content = self.content.lock();
        if content.last_peer_id < Some(peer_id) {
            content.last_peer_id = Some(peer_id);
            if let Err(error) = write_content(&*self.file, &content) {
                tracing::warn!(%error, "cannot add a peer to the boot record");
            }
        }
    }

    pub fn is_replica_intact(&self, replica_id: ReplicaId) -> bool {
        self.content.lock().intact_replica_ids.contains(&replica_id)
            || replica_id > *self.last_earlier_replica_id.lock()
    }

    /// `caught_up_ids` are the stored replicas that have completed the old-disk check and are not
    /// intact yet. One becomes intact in the first call after its writes so far are durable.
    pub fn record_intact_replicas(&self, caught_up_ids: Vec<ReplicaId>) {
        let mut pending_sequences = self.pending_sequences.lock();
        for replica_id in caught_up_ids {
            (pending_sequences.entry(replica_id))
                .or_insert_with(|| self.wal.get_submitted_sequence());
        }
        let is_durable =
            |_: &_, sequence: &mut WalSequence| *sequence <= self.wal.get_durable_sequence();
        let durable: BTreeMap<_, _> = pending_sequences.extract_if(.., is_durable).collect();
        if durable.is_empty() {
            return;
        }
        let (stored_ids, mut content) = (self.wal.list_groups(), self.content.lock());
        (content.intact_replica_ids).retain(|id| stored_ids.binary_search(id).is_ok());
        content.intact_replica_ids.extend(durable.into_keys());
        if let Err(error) = write_content(&*self.file, &content) {
            tracing::warn!(%error, "cannot add replicas to the boot record");
        }
    }
}

/// Zero stands for an unknown sequence.
#[derive(Default)]
pub(crate) struct PreviousSequences {
    pub durable_sequence: WalSequence,
    pub sole_voter_sequence: WalSequence,
}

/// Returns the sequences of the process that last used this data directory, unless the machine has
/// rebooted since. Call it before this process stores its id.
pub(crate) async fn read_previous_sequences(runtime: &Runtime) -> Option<PreviousSequences> {
    let (first_process_id, last_process_id) = read_process_ids(runtime).await?;
    let [file, field_file] = open_files(runtime, first_process_id).ok()?;
    let (durable_sequence, content) = read_record(&*file).ok()?;
    let sequence = read_field(&*field_file, SOLE_VOTER_SEQUENCE_OFFSET, last_process_id);
    (content.process_id == last_process_id).then_some(PreviousSequences {
        durable_sequence,
        sole_voter_sequence: sequence.unwrap_or(0),
    })
}

fn open_files(runtime: &Runtime, first_process_id: u64) -> io::Result<[Arc<dyn VolatileFile>; 2]> {
    let open_file =
        |suffix| runtime.open_volatile_file(&format!("liveshard-{first_process_id:016x}{suffix}"));
    Ok([open_file("")?, open_file("-sole")?])
}

fn write_field(
    file: &dyn VolatileFile,
    offset: u64,
    process_id: u64,
    value: u64,
) -> io::Result<()> {
    file.write_at(
        offset,
        [process_id, value].map(u64::to_le_bytes).as_flattened(),
    )
}

/// Returns `None` unless the process `process_id` has written the field at `offset`.
fn read_field(file: &dyn VolatileFile, offset: u64, process_id: u64) -> Option<u64> {
    let mut words = [[0; 8]; 2];
    file.read_at(offset, words.as_flattened_mut()).ok()?;
    let [writer_id, value] = words.map(u64::from_le_bytes);
    (writer_id == process_id).then_some(value)
}

fn read_record(file: &dyn VolatileFile) -> io::Result<(WalSequence, Content)> {
    let (mut sequence, mut length) = ([0; 8], [0; 4]);
    file.read_at(0, &mut sequence)?;
    file.read_at(LENGTH_OFFSET, &mut length)?;
    let mut content = vec![0; u32::from_le_bytes(length) as usize];
    file.read_at(CONTENT_OFFSET, &mut content)?;
    Ok((u64::from_le_bytes(sequence), FORMAT.decode_value(&content)?))
}

fn write_content(file: &dyn VolatileFile, content: &Content) -> io::Result<()> {
    let content = FORMAT.encode_value(content);
    let length = (content.len() as u32).to_le_bytes();
    file.write_at(LENGTH_OFFSET, &[&length[..], &content].concat())
}
