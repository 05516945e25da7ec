//! What a leader knows of one other member, and the flow control towards it.

use std::collections::VecDeque;

use crate::{Append, Condition, Entry, Log, Member};

/// The target size of one append message.
pub const MAX_APPEND_BYTES: usize = 128 << 10;
/// The bytes that a member may have received and not yet made durable. A member with a slow disk
/// keeps applying and serving reads until it is this far behind.
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// The least window of a member that is served from the stored log. A full window would turn its
/// catch-up into large WAL writes, which delay every other group and query on its disk.
const MIN_CATCH_UP_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Hash)]
pub(crate) struct Progress {
    pub member: Member,
    /// The member has the leader's log durably through this index. Lowering it is always safe.
    pub match_index: u64,
    /// The first entry that has not been sent.
    pub next_index: u64,
    /// Whether the member is believed to accept `next_index`. Otherwise it only receives probes.
    pub is_streaming: bool,
    pub needs_probe: bool,
    /// Whether the driver is reading entries for this member from the stored log.
    pub is_loading: bool,
    pub condition: Condition,
    /// Whether entries are withheld to preserve the member's remaining disk space.
    pub is_paused: bool,
    /// Whether the member gets one message at a time, because those to its node fill the leader's memory.
    pub is_throttled: bool,
    /// The audits since the member last responded.
    pub silent_audit_count: u32,
    /// The commit index that the member has after all sent messages.
    sent_commit_index: u64,
    /// The last index and the size of each unacknowledged message.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
}

impl Progress {
    /// Assumes that the member is up to date, which saves a round trip after an election.
    pub fn new(member: Member, next_index: u64) -> Self {
        Self {
            member,
            match_index: 0,
            next_index,
            is_streaming: true,
            needs_probe: false,
            is_loading: false,
            condition: Condition::default(),
            is_paused: false,
            is_throttled: false,
            silent_audit_count: 0,
            sent_commit_index: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    /// Sends nothing until the next probe. Also forgets the member's acknowledgements, because it
    /// may return with an old disk.
    pub fn stop_streaming(&mut self) {
        *self = Self {
            is_streaming: false,
            is_loading: self.is_loading,
            silent_audit_count: self.silent_audit_count,
            ..Self::new(self.member, self.next_index)
        };
    }

    pub fn restart_probing(&mut self) {
        self.stop_streaming();
        self.needs_probe = true;
    }

    pub fn record_acceptance(
        &mut self,
        received_index: u64,
        durable_index: u64,
        condition: Condition,
    ) {
        // A member with a full log has discarded entries; a probe finds out which.
        self.needs_probe |= self.condition.is_log_full && !condition.is_log_full;
        self.condition = condition;
        self.silent_audit_count = 0;
        if !self.is_streaming || received_index >= self.next_index {
            self.is_streaming = true;
            self.next_index = received_index + 1;
        }
        self.match_index = self.match_index.max(durable_index);
        while let Some((_, bytes)) = self
            .in_flight
            .pop_front_if(|(index, _)| *index <= durable_index)
        {
            self.in_flight_bytes -= bytes;
        }
    }

    pub fn can_send_entries(&self, log: &Log) -> bool {
        self.is_streaming
            && self.next_index <= log.get_last_index()
            && self.in_flight_bytes < self.get_window_bytes(log)
            && (!self.is_throttled || self.in_flight.is_empty())
            && !self.is_loading
            && !self.is_paused
            && !self.condition.is_log_full
    }

    pub fn needs_empty_append(&self, log: &Log) -> bool {
        self.needs_probe
            || (self.is_streaming && self.sent_commit_index < self.get_usable_commit_index(log))
    }

    /// Returns whether the member responds and is within one flow control window of the commit.
    pub fn is_caught_up(&self, log: &Log) -> bool {
        self.match_index > 0
            && self.next_index > log.get_commit_index()
            && !self.condition.is_log_full
    }

    /// Builds the message for `entries`, which start at `next_index`, and records it as sent.
    pub fn build_append(
        &mut self,
        log: &Log,
        entries: Vec<Entry>,
        replicated_index: u64,
    ) -> Append {
        let previous_id = log.get_id(self.next_index - 1);
        if let Some(last) = entries.last() {
            let byte_count = entries.iter().map(Entry::get_byte_count).sum();
            self.in_flight.push_back((last.id.index, byte_count));
            self.in_flight_bytes += byte_count;
            self.next_index = last.id.index + 1;
        }
        self.sent_commit_index = self.get_usable_commit_index(log);
        Append {
            previous_id,
            entries,
            commit_id: log.get_commit_id(),
            replicated_index,
            is_log_start: previous_id.index == log.get_purged_index(),
            is_probe: std::mem::take(&mut self.needs_probe),
        }
    }

    /// The cache grows with the write rate, so a catch-up stays faster than the writes.
    fn get_window_bytes(&self, log: &Log) -> usize {
        if self.next_index >= log.get_first_cached_index() {
            MAX_IN_FLIGHT_BYTES
        } else {
            MAX_IN_FLIGHT_BYTES.min(MIN_CATCH_UP_BYTES + 4 * log.get_cached_bytes())
        }
    }

    fn get_usable_commit_index(&self, log: &Log) -> u64 {
        log.get_commit_index().min(self.next_index - 1)
    }
}
