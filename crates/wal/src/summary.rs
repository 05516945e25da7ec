//! A small file outside `wal/` that describes a recent durable state of the log.
//!
//! The log files cannot show that their end is missing, or what a damaged batch contained. With the
//! summary, recovery detects the first, and can prove that the second is no longer needed.

use std::{collections::BTreeMap, io, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_runtime::{FileFormat, Runtime};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    LogPosition, WalSequence,
    group::Group,
    state::{Shared, State},
};

pub(crate) const SUMMARY_PATH: &str = "wal-summary";
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSHDWALS",
    version: 1,
};
/// Bounds the rate of the summary's fsyncs, which compete with commits.
const WRITE_INTERVAL: Duration = Duration::from_secs(2);

/// The state after the durable record `sequence`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub sequence: WalSequence,
    first_required_file_number: u64,
    pub groups: BTreeMap<ReplicaId, GroupSummary>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupSummary {
    pub hard_state: Option<Bytes>,
    pub purged: LogPosition,
    /// An index and a term determine an entry, so this identifies all retained entries.
    term_ends: Vec<LogPosition>,
}

impl GroupSummary {
    /// Whether `position` is that of a retained entry, or of the last purged one.
    pub fn has_position(&self, position: LogPosition) -> bool {
        let mut ends = [&self.purged].into_iter().chain(&self.term_ends);
        position.index >= self.purged.index
            && (ends.find(|end| end.index >= position.index))
                .is_some_and(|end| end.term == position.term)
    }

    fn from_group(group: &Group) -> Self {
        Self {
            hard_state: group.hard_state.clone(),
            purged: group.purged,
            term_ends: group.list_term_ends(),
        }
    }
}

impl Summary {
    /// Repeats the effects of the records that a replay has skipped, except for their entries.
    /// Returns whether `state` then equals the summarized state.
    pub fn repair_state(&self, state: &mut State) -> bool {
        state.first_required_file_number = self.first_required_file_number;
        state.groups.retain(|id, _| self.groups.contains_key(id));
        self.groups.iter().all(|(id, expected)| {
            let group = state.get_or_create_group(*id);
            group.hard_state = expected.hard_state.clone();
            group.purge_prefix(expected.purged);
            group.attach_entries();
            group.base_index == group.purged.index && GroupSummary::from_group(group) == *expected
        })
    }

    fn from_state(state: &State) -> Self {
        let groups =
            (state.groups.iter()).map(|(id, group)| (*id, GroupSummary::from_group(group)));
        Self {
            sequence: state.submitted_sequence,
            first_required_file_number: state.first_required_file_number,
            groups: groups.collect(),
        }
    }

    /// The log does not depend on the file, so an unreadable one counts as absent.
    pub async fn read_file(runtime: &Runtime, path: &Path) -> Option<Self> {
        FORMAT.read_optional_file(runtime, path).await
    }

    async fn write_file(&self, runtime: &Runtime) -> io::Result<()> {
        FORMAT
            .write_file(runtime, Path::new(SUMMARY_PATH), self)
            .await
    }
}

pub(crate) async fn run_summary_loop(shared: Arc<Shared>) {
    loop {
        let _ = timeout(WRITE_INTERVAL, shared.summary_wakeup.notified()).await;
        let summarized_sequence = *shared.summarized_sequence.borrow();
        let summary = {
            let state = shared.state.lock();
            if state.submitted_sequence == summarized_sequence {
                continue;
            }
            Summary::from_state(&state)
        };
        shared.wait_until_durable(summary.sequence).await;
        match summary.write_file(&shared.runtime).await {
            Ok(()) => _ = shared.summarized_sequence.send_replace(summary.sequence),
            Err(error) => tracing::warn!(%error, "cannot write {SUMMARY_PATH}"),
        }
    }
}
