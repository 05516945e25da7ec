//! Makes a leader yield if its link cannot carry its entries. See `journal/decisions/replica-lag.md`.

use liveshard_raft::{Body, Raft};

use crate::lag::DelayTimer;

/// A receipt is late if an entry that was sent this many ticks ago has still reached no follower.
const LATE_RECEIPT_TICKS: u32 = 8;
/// One large entry, or the end of a partition, causes fewer late receipts in a row.
const MAX_LATE_RECEIPT_COUNT: u32 = 10;
/// Five minutes. Only leading shows whether the link has recovered, and each attempt delays requests.
const INITIAL_BACKOFF_TICKS: u32 = 6000;
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// Compares what a leader has sent with what its fastest follower has received. A follower with a
/// slow disk receives entries before it stores them, so it does not look like a slow link.
#[derive(Default)]
pub(crate) struct CongestionDetector {
    link: LinkState,
    remaining_backoff_ticks: u32,
    backoff_exponent: u32,
}

/// Covers the current leadership.
#[derive(Default)]
struct LinkState {
    sent_index: u64,
    received_index: u64,
    has_new_receipt: bool,
    timer: DelayTimer,
    /// The ticks with a late receipt since the delay was last short.
    late_receipt_count: u32,
}

impl CongestionDetector {
    pub fn record_sent_message(&mut self, body: &Body) {
        if let Body::Append(append) = body
            && let Some(entry) = append.entries.last()
        {
            self.link.sent_index = self.link.sent_index.max(entry.id.index);
        }
    }

    pub fn record_received_message(&mut self, body: &Body) {
        if let Body::AppendAccepted { received_index, .. }
        | Body::RestrictedAppendAccepted { received_index, .. } = *body
            && received_index > self.link.received_index
        {
            (self.link.received_index, self.link.has_new_receipt) = (received_index, true);
        }
    }

    pub fn count_tick(&mut self, raft: &mut Raft) {
        self.remaining_backoff_ticks = self.remaining_backoff_ticks.saturating_sub(1);
        let link = &mut self.link;
        if !raft.is_leader() {
            return *link = LinkState::default();
        }
        link.timer.count_tick(link.received_index, link.sent_index);
        let has_new_receipt = std::mem::take(&mut link.has_new_receipt);
        link.late_receipt_count = match link.timer.get_delay_ticks() >= LATE_RECEIPT_TICKS {
            true => link.late_receipt_count + u32::from(has_new_receipt),
            false => 0,
        };
        if self.remaining_backoff_ticks > 0 {
            // The handover needs the whole log on its successor.
            if link.received_index < link.sent_index {
                raft.extend_handover();
            }
        // A successor in backoff ends the quorum, so a saturated network moves a leadership only once.
        } else if link.late_receipt_count >= MAX_LATE_RECEIPT_COUNT
            && raft.has_quorum_of_successors()
        {
            self.remaining_backoff_ticks = INITIAL_BACKOFF_TICKS << self.backoff_exponent;
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
            tracing::warn!(
                delay_ms =
                    (liveshard_raft::TICK_INTERVAL * link.timer.get_delay_ticks()).as_millis(),
                "yielding a leadership, because its entries reach every follower late"
            );
        }
    }

    /// Beside a dead voter, a leader sends no more than a follower receives.
    pub fn avoids_leadership(&self, raft: &Raft) -> bool {
        self.remaining_backoff_ticks > 0 && raft.are_all_voters_live()
    }
}
