//! The record of all writes, from which the checker derives the versions that a read may return.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    SetPayload,
    Upsert,
    Delete,
}

/// A point after `version` writes. The default is the point as loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PointState {
    pub version: u32,
    /// The version written by the latest upsert.
    pub vector_version: u32,
    pub is_deleted: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub id: u64,
    pub kind: WriteKind,
    pub version: u32,
}

struct WriteEntry {
    state: PointState,
    sent_at: Instant,
    acknowledged_at: Option<Instant>,
}

/// A write for another client's ledger, with times relative to the clients' epoch.
#[derive(Serialize, Deserialize)]
pub struct ExportedWrite {
    id: u64,
    state: PointState,
    sent_at: Duration,
    acknowledged_at: Option<Duration>,
}

#[derive(Default, Serialize, Deserialize)]
struct PointHistory {
    /// The last acknowledged state before `entries`.
    initial_state: PointState,
    /// The state of a discarded entry that was never acknowledged. No entry can follow it.
    unacknowledged_state: Option<PointState>,
    /// Consecutive versions. Only the last entry can be unacknowledged.
    #[serde(skip)]
    entries: Vec<WriteEntry>,
    /// Whether a request for this point may still take effect.
    has_pending_request: bool,
}

/// A point has at most one pending request, so the order of its versions is known.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    histories: BTreeMap<u64, PointHistory>,
}

impl Ledger {
    /// Records the next write to point `id`, which is an upsert if the point is deleted.
    /// Returns `None` if the point has a pending request.
    pub fn begin_write(&mut self, id: u64, kind: WriteKind, sent_at: Instant) -> Option<Write> {
        let history = self.histories.entry(id).or_default();
        if std::mem::replace(&mut history.has_pending_request, true) {
            return None;
        }
        let previous = history
            .entries
            .last()
            .map_or(history.initial_state, |entry| entry.state);
        let kind = if previous.is_deleted {
            WriteKind::Upsert
        } else {
            kind
        };
        let version = previous.version + 1;
        let state = PointState {
            version,
            vector_version: if kind == WriteKind::Upsert {
                version
            } else {
                previous.vector_version
            },
            is_deleted: kind == WriteKind::Delete,
        };
        history.entries.push(WriteEntry {
            state,
            sent_at,
            acknowledged_at: None,
        });
        Some(Write { id, kind, version })
    }

    /// The first attempt of a retried write stays pending forever, as does a failed write: either
    /// may still be applied, and could then overwrite a later version.
    pub fn acknowledge_write(&mut self, id: u64, acknowledged_at: Instant, is_retried: bool) {
        let history = self.histories.get_mut(&id).expect("the write has begun");
        let entry = history.entries.last_mut().expect("the write has begun");
        entry.acknowledged_at = Some(acknowledged_at);
        history.has_pending_request = is_retried;
    }

    /// Returns the states that a read of point `id` may observe: from the last one acknowledged
    /// before the read was sent, to the last one sent before the read finished.
    pub fn list_allowed_states(
        &self,
        id: u64,
        read_interval: &std::ops::Range<Instant>,
    ) -> Vec<PointState> {
        let Some(history) = self.histories.get(&id) else {
            return vec![PointState::default()];
        };
        let entries = &history.entries;
        let oldest_version = entries.partition_point(|entry| {
            entry
                .acknowledged_at
                .is_some_and(|at| at < read_interval.start)
        });
        let newest_version = entries.partition_point(|entry| entry.sent_at <= read_interval.end);
        (oldest_version..=newest_version)
            .map(|version| {
                version
                    .checked_sub(1)
                    .map_or(history.initial_state, |index| entries[index].state)
            })
            .chain(history.unacknowledged_state)
            .collect()
    }

    /// Undoes `begin_write` for a write that the server refused without applying it.
    pub fn cancel_write(&mut self, id: u64) {
        let history = self.histories.get_mut(&id).expect("the write has begun");
        history.entries.pop();
        history.has_pending_request = false;
    }

    pub fn export_writes(&self, epoch: Instant) -> Vec<ExportedWrite> {
        let writes = self.histories.iter().flat_map(|(&id, history)| {
            history.entries.iter().map(move |entry| ExportedWrite {
                id,
                state: entry.state,
                sent_at: entry.sent_at - epoch,
                acknowledged_at: entry.acknowledged_at.map(|time| time - epoch),
            })
        });
        writes.collect()
    }

    /// Adds writes to other clients' keys. Each interval is widened by `clock_error` on both sides.
    pub fn import_writes(
        &mut self,
        writes: impl IntoIterator<Item = ExportedWrite>,
        epoch: Instant,
        clock_error: Duration,
    ) {
        for write in writes {
            self.histories
                .entry(write.id)
                .or_default()
                .entries
                .push(WriteEntry {
                    state: write.state,
                    sent_at: epoch + write.sent_at - clock_error,
                    acknowledged_at: write.acknowledged_at.map(|time| epoch + time + clock_error),
                });
        }
    }

    /// Keeps only what reads that start from now on may observe. Only that part is serialized.
    pub fn discard_superseded_writes(&mut self) {
        for history in self.histories.values_mut() {
            for entry in std::mem::take(&mut history.entries) {
                match entry.acknowledged_at {
                    Some(_) => history.initial_state = entry.state,
                    None => history.unacknowledged_state = Some(entry.state),
                }
            }
        }
    }

    pub fn count_acknowledged_writes(&self) -> usize {
        let entries = self.histories.values().flat_map(|history| &history.entries);
        entries
            .filter(|entry| entry.acknowledged_at.is_some())
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn imported_writes_allow_for_the_clock_error_and_survive_serialization() {
        let (mut writer, mut reader, epoch) =
            (Ledger::default(), Ledger::default(), Instant::now());
        let to_instant = |milliseconds| epoch + Duration::from_millis(milliseconds);
        writer.begin_write(7, WriteKind::Upsert, to_instant(10));
        writer.acknowledge_write(7, to_instant(20), false);
        writer.begin_write(7, WriteKind::Upsert, to_instant(40));
        reader.import_writes(writer.export_writes(epoch), epoch, Duration::from_millis(2));
        let list_versions = |ledger: &Ledger, time_ms| -> Vec<_> {
            let states = ledger.list_allowed_states(7, &(to_instant(time_ms)..to_instant(time_ms)));
            states.iter().map(|state| state.version).collect()
        };
        assert_eq!(list_versions(&reader, 7), [0]);
        assert_eq!(list_versions(&reader, 9), [0, 1]);
        assert_eq!(list_versions(&reader, 21), [0, 1]);
        assert_eq!(list_versions(&reader, 23), [1]);
        reader.discard_superseded_writes();
        let restored = postcard::from_bytes(&postcard::to_stdvec(&reader).unwrap()).unwrap();
        assert_eq!(list_versions(&restored, 50), [1, 2]);
    }

    #[test]
    fn point_with_a_pending_or_retried_write_is_not_written_again() {
        let (mut ledger, now) = (Ledger::default(), Instant::now());
        ledger.begin_write(7, WriteKind::Delete, now).unwrap();
        assert!(ledger.begin_write(7, WriteKind::SetPayload, now).is_none());
        ledger.acknowledge_write(7, now, false);
        let write = ledger.begin_write(7, WriteKind::SetPayload, now).unwrap();
        assert_eq!((write.kind, write.version), (WriteKind::Upsert, 2));
        ledger.acknowledge_write(7, now, true);
        assert!(ledger.begin_write(7, WriteKind::SetPayload, now).is_none());
    }
}
