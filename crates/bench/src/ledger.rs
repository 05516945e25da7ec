//! The record of all writes, from which the checker derives the versions that a read may return.

use std::collections::BTreeMap;
use std::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    SetPayload,
    Upsert,
    Delete,
}

/// A point after `version` writes. The default is the point as loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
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

#[derive(Default)]
struct PointHistory {
    /// Entry `i` wrote version `i + 1`. Only the last entry can be unacknowledged.
    entries: Vec<WriteEntry>,
    /// Whether a request for this point may still take effect.
    has_pending_request: bool,
}

/// A point has at most one pending request, so the order of its versions is known.
#[derive(Default)]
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
            .map(|entry| entry.state)
            .unwrap_or_default();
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
        let entries = self
            .histories
            .get(&id)
            .map_or(&[][..], |history| &history.entries);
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
                    .map(|index| entries[index].state)
                    .unwrap_or_default()
            })
            .collect()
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
