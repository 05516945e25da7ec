//! Proves that the WAL was not rolled back since the previous process on this boot of the machine
//! (G8). See `journal/old-disks.md`.
//!
//! Layout of the volatile file: the durable WAL sequence (u64), the length of the encoded `Content`
//! (u32), and that content. Integers are little-endian. A second volatile file has the process id
//! (u64) and the last sequence on which a sole voter has relied (u64).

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

use crate::stamps::read_process_ids;

const FORMAT: FileFormat = FileFormat {
    magic: *b"LVSBOOTR",
    version: 1,
};
const LENGTH_OFFSET: u64 = size_of::<WalSequence>() as u64;
const CONTENT_OFFSET: u64 = LENGTH_OFFSET + size_of::<u32>() as u64;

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
    sole_voter_file: Arc<dyn VolatileFile>,
    content: Mutex<Content>,
    /// The replicas that are intact once the WAL is durable through the given sequence.
    pending_sequences: Mutex<BTreeMap<ReplicaId, WalSequence>>,
}

impl BootRecord {
    /// Takes over the record of the previous process. No replica may run yet.
    pub fn open(runtime: &Runtime, wal: &Wal, ids: StartIds) -> io::Result<Self> {
        let [file, sole_voter_file] = open_files(runtime, ids.first_process_id)?;
        let start_sequence = wal.get_durable_sequence();
        let previous = read_record(&*file).ok();
        let last_peer_id = previous
            .as_ref()
            .and_then(|(_, previous)| previous.last_peer_id);
        let previous = previous.filter(|(sequence, previous)| {
            previous.process_id == ids.previous_process_id && *sequence <= start_sequence
        });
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
        write_sole_voter_sequence(&*sole_voter_file, ids.process_id, start_sequence)?;
        Ok(Self {
            runtime: runtime.clone(),
            wal: wal.clone(),
            file,
            sole_voter_file,
            content: Mutex::new(content),
            pending_sequences: Mutex::default(),
        })
    }

    /// Must precede every vote and acknowledgement that relies on `durable_sequence`.
    pub fn record_sequence(&self, durable_sequence: WalSequence) {
        if let Err(error) = self.file.write_at(0, &durable_sequence.to_le_bytes()) {
            self.runtime
                .stop_node(format!("cannot update the boot record: {error}"));
        }
    }

    /// Must precede every commit of a sole voter that relies on `durable_sequence`.
    pub fn record_sole_voter_sequence(&self, durable_sequence: WalSequence) {
        let process_id = self.content.lock().process_id;
        if let Err(error) =
            write_sole_voter_sequence(&*self.sole_voter_file, process_id, durable_sequence)
        {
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
    let [file, sole_voter_file] = open_files(runtime, first_process_id).ok()?;
    let (durable_sequence, content) = read_record(&*file).ok()?;
    let mut fields = [[0; 8]; 2];
    let is_read = sole_voter_file
        .read_at(0, fields.as_flattened_mut())
        .is_ok();
    let [process_id, sequence] = fields.map(u64::from_le_bytes);
    let is_current = is_read && process_id == last_process_id;
    (content.process_id == last_process_id).then_some(PreviousSequences {
        durable_sequence,
        sole_voter_sequence: if is_current { sequence } else { 0 },
    })
}

fn open_files(runtime: &Runtime, first_process_id: u64) -> io::Result<[Arc<dyn VolatileFile>; 2]> {
    let open_file =
        |suffix| runtime.open_volatile_file(&format!("liveshard-{first_process_id:016x}{suffix}"));
    Ok([open_file("")?, open_file("-sole")?])
}

fn write_sole_voter_sequence(
    file: &dyn VolatileFile,
    process_id: u64,
    sequence: WalSequence,
) -> io::Result<()> {
    file.write_at(
        0,
        [process_id, sequence].map(u64::to_le_bytes).as_flattened(),
    )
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
