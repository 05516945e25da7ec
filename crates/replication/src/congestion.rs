//! Makes a leader yield if its link cannot carry its entries. See `journal/decisions/replica-lag.md`.

use liveshard_model::ReplicaId;
use liveshard_raft::{Body, Member, Raft};

use crate::lag::DelayTimer;

/// A receipt is late if an entry that was sent this many ticks ago has still reached no follower.
const LATE_RECEIPT_TICKS: u32 = 8;
/// One large entry, or the end of a partition, causes fewer late receipts in a row.
const MAX_LATE_RECEIPT_COUNT: u32 = 10;
/// The same for a saturated link that is so fast that flow control keeps its receipts from being late.
const QUEUED_RECEIPT_TICKS: u32 = 2;
const MAX_QUEUED_RECEIPT_COUNT: u32 = 50;
/// Five minutes. Only leading shows whether the link has recovered, and each attempt delays requests.
const INITIAL_BACKOFF_TICKS: u32 = 6000;
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// For this long, a replica that has yielded compares its successor's rate of entries with its own.
const COMPARISON_TICKS: u32 = 100;
/// Below this ratio of the rates, the writes have ended, which says nothing about the successor.
const IDLE_RATE_RATIO: f64 = 0.1;
/// The ratio that a successor must reach after late receipts. A slow follower reaches half.
const MIN_LATE_RATE_RATIO: f64 = 0.75;
/// The same after queued receipts, which every bulk load causes that saturates the network.
const MIN_QUEUED_RATE_RATIO: f64 = 1.1;

/// Compares what a leader has sent with what its fastest follower has received. A follower with a
/// slow disk receives entries before it stores them, so it does not look like a slow link. Slow links
/// of all followers do, and only the successor's rate tells them from one of the leader.
#[derive(Default)]
pub(crate) struct CongestionDetector {
    link: LinkState,
    /// The replica that last handed the leadership to this one.
    predecessor_id: Option<ReplicaId>,
    /// Ends with the backoff, or with a comparison that the successor fails.
    has_yielded: bool,
    comparison: Option<RateComparison>,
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
    /// The ticks with a queued receipt, minus those without a queue. The write window oscillates.
    queued_receipt_count: u32,
    /// Covers the time since `queued_receipt_count` was 0.
    queued_rate: RateMeter,
}

#[derive(Default)]
struct RateMeter {
    start_index: u64,
    tick_count: u32,
}

impl RateMeter {
    fn from_index(start_index: u64) -> Self {
        Self {
            start_index,
            tick_count: 0,
        }
    }

    fn compute_entries_per_tick(&self, index: u64) -> f64 {
        index.saturating_sub(self.start_index) as f64 / f64::from(self.tick_count)
    }
}

struct RateComparison {
    own_entries_per_tick: f64,
    min_ratio: f64,
    successor_rate: RateMeter,
}

impl LinkState {
    fn count_tick(&mut self, raft: &Raft) {
        self.timer.count_tick(self.received_index, self.sent_index);
        let receipt_count = u32::from(std::mem::take(&mut self.has_new_receipt));
        let delay_ticks = self.timer.get_delay_ticks();
        self.late_receipt_count = match delay_ticks >= LATE_RECEIPT_TICKS {
            true => self.late_receipt_count + receipt_count,
            false => 0,
        };
        self.queued_rate.tick_count += 1;
        self.queued_receipt_count = match delay_ticks >= QUEUED_RECEIPT_TICKS {
            true => MAX_QUEUED_RECEIPT_COUNT.min(self.queued_receipt_count + receipt_count),
            false => self.queued_receipt_count.saturating_sub(1),
        };
        if self.queued_receipt_count == 0 {
            // A new leader has had no receipt.
            let index = self.received_index.max(raft.get_log().get_commit_index());
            self.queued_rate = RateMeter::from_index(index);
        }
    }
}

impl CongestionDetector {
    pub fn record_sent_message(&mut self, body: &Body) {
        if let Body::Append(append) = body
            && let Some(entry) = append.entries.last()
        {
            self.link.sent_index = self.link.sent_index.max(entry.id.index);
        }
    }

    pub fn record_received_message(&mut self, sender: Member, body: &Body) {
        match *body {
            Body::AppendAccepted { received_index, .. }
            | Body::RestrictedAppendAccepted { received_index, .. }
                if received_index > self.link.received_index =>
            {
                (self.link.received_index, self.link.has_new_receipt) = (received_index, true);
            }
            Body::TimeoutNow => self.predecessor_id = Some(sender.replica_id),
            _ => {}
        }
    }

    pub fn count_tick(&mut self, raft: &mut Raft) {
        self.remaining_backoff_ticks = self.remaining_backoff_ticks.saturating_sub(1);
        self.has_yielded &= self.remaining_backoff_ticks > 0;
        self.compare_rates(raft);
        let link = &mut self.link;
        if !raft.is_leader() {
            return *link = LinkState::default();
        }
        link.count_tick(raft);
        if self.has_yielded {
            // The handover needs the whole log on its successor.
            if link.received_index < link.sent_index {
                raft.extend_handover();
            }
        } else if link.late_receipt_count >= MAX_LATE_RECEIPT_COUNT {
            self.yield_leadership(raft, MIN_LATE_RATE_RATIO);
        } else if link.queued_receipt_count >= MAX_QUEUED_RECEIPT_COUNT
            && self.remaining_backoff_ticks == 0
        {
            self.yield_leadership(raft, MIN_QUEUED_RATE_RATIO);
        }
        // The predecessor accepts the leadership only if it was not the cause of the delays.
        if self.predecessor_id.is_some() && self.avoids_leadership(raft) {
            raft.start_handover(self.predecessor_id);
        }
    }

    fn yield_leadership(&mut self, raft: &mut Raft, min_ratio: f64) {
        // A successor that has yielded ends the quorum, so a leadership does not keep moving.
        if !raft.has_quorum_of_successors() {
            return;
        }
        let link = &self.link;
        self.has_yielded = true;
        self.remaining_backoff_ticks = INITIAL_BACKOFF_TICKS << self.backoff_exponent;
        self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        self.comparison = Some(RateComparison {
            own_entries_per_tick: (link.queued_rate).compute_entries_per_tick(link.received_index),
            min_ratio,
            successor_rate: RateMeter::from_index(raft.get_log().get_last_index()),
        });
        tracing::warn!(
            delay_ms = (liveshard_raft::TICK_INTERVAL * link.timer.get_delay_ticks()).as_millis(),
            "yielding a leadership, because its entries reach every follower late"
        );
    }

    /// Accepts the leadership again if the successor has replicated too few entries.
    fn compare_rates(&mut self, raft: &Raft) {
        let Some(comparison) = &mut self.comparison else {
            return;
        };
        let (rate, index) = (
            &mut comparison.successor_rate,
            raft.get_log().get_last_index(),
        );
        if raft.is_leader() {
            return *rate = RateMeter::from_index(index);
        }
        rate.tick_count += 1;
        if rate.tick_count == COMPARISON_TICKS {
            let ratio = rate.compute_entries_per_tick(index) / comparison.own_entries_per_tick;
            self.has_yielded &= !(IDLE_RATE_RATIO..comparison.min_ratio).contains(&ratio);
            self.comparison = None;
        }
    }

    /// Beside a dead voter, a leader sends no more than a follower receives.
    pub fn avoids_leadership(&self, raft: &Raft) -> bool {
        self.has_yielded && raft.are_all_voters_live()
    }
}
