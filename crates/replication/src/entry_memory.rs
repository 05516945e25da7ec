//! Bounds the log entries that all groups of a node hold in memory. See
//! `journal/bugs/memory/catch-up-memory.md`.
//!
//! A cached entry never waits, and is evicted if the caches exceed their limit. A large entry that
//! must be read from the WAL waits for a reservation first.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::NodeId;
use liveshard_raft::{MAX_APPEND_BYTES, Member, Raft};
use liveshard_runtime::{MemoryAccount, MemoryShare};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    Group,
    byte_budget::{ByteBudget, Reservation},
    group::POLL_INTERVAL,
};

/// A command is held both encoded and decoded, or both as an entry and as a frame.
const COPY_COUNT: usize = 2;
/// Entries and caches up to this size have memory that larger ones cannot use.
const MAX_ORDINARY_BYTES: usize = 2 << 20;
/// A smaller cache is never evicted.
const MIN_EVICTED_BYTES: usize = 32 << 10;
/// Keeps the frames below the size at which a send queue is full.
const MAX_SEND_BYTES: usize = 256 << 20;
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct EntryMemory {
    account: Arc<MemoryAccount>,
    /// The caches, and the cached entries that are being applied.
    cache_budget: Arc<ByteBudget>,
    ordinary_replay_budget: Arc<ByteBudget>,
    large_replay_budget: Arc<ByteBudget>,
    scan_budget: Arc<ByteBudget>,
    /// One per peer, so that a slow peer delays no other.
    send_budgets: Mutex<BTreeMap<NodeId, Arc<ByteBudget>>>,
}

impl EntryMemory {
    pub fn new(account: &Arc<MemoryAccount>) -> Self {
        Self {
            account: account.clone(),
            cache_budget: create_budget(account, usize::MAX),
            ordinary_replay_budget: create_budget(account, usize::MAX),
            large_replay_budget: create_budget(account, usize::MAX),
            scan_budget: create_budget(account, usize::MAX),
            send_budgets: Mutex::default(),
        }
    }

    /// Accounts for `byte_count` bytes of cached entries. Never waits.
    pub fn charge_cached_bytes(&self, byte_count: usize) -> Reservation {
        self.cache_budget.charge_bytes(COPY_COUNT * byte_count)
    }

    /// Resizes `reservation` to the cache of `raft`, after an eviction if the node needs one.
    pub fn limit_cache(&self, raft: &mut Raft, reservation: &mut Option<Reservation>) {
        let reservation = reservation.get_or_insert_with(|| self.charge_cached_bytes(0));
        let cached_bytes = raft.get_log().get_cached_bytes();
        reservation.set_byte_count(cached_bytes);
        let max_total_bytes = match cached_bytes <= MAX_ORDINARY_BYTES {
            true => 3 * get_limit_bytes(&self.account),
            false => 2 * get_limit_bytes(&self.account),
        };
        if cached_bytes >= MIN_EVICTED_BYTES && self.cache_budget.get_used_bytes() > max_total_bytes
        {
            raft.evict_cached_entries();
            reservation.set_byte_count(raft.get_log().get_cached_bytes());
        }
    }

    /// Precedes reading and applying a batch whose first entry has `entry_bytes`.
    pub async fn reserve_for_replay(&self, entry_bytes: usize) -> Option<Reservation> {
        let budget = match entry_bytes <= MAX_ORDINARY_BYTES {
            true => &self.ordinary_replay_budget,
            false => &self.large_replay_budget,
        };
        reserve_entry(budget, entry_bytes).await
    }

    /// Precedes reading a batch that is dropped at once.
    pub async fn reserve_for_scan(&self, entry_bytes: usize) -> Option<Reservation> {
        reserve_entry(&self.scan_budget, entry_bytes).await
    }

    /// Precedes reading a batch for the peer `node_id`.
    pub async fn reserve_for_send(
        &self,
        node_id: NodeId,
        entry_bytes: usize,
    ) -> Option<Reservation> {
        let budget = (self.send_budgets.lock().entry(node_id))
            .or_insert_with(|| create_budget(&self.account, MAX_SEND_BYTES))
            .clone();
        reserve_entry(&budget, entry_bytes).await
    }
}

/// Returns an eighth of the share. The caches take three, the budgets for reads three, and two peers the rest.
fn get_limit_bytes(account: &MemoryAccount) -> usize {
    (account.get_share_bytes(MemoryShare::LogEntries) / 8) as usize
}

fn create_budget(account: &Arc<MemoryAccount>, max_bytes: usize) -> Arc<ByteBudget> {
    let account = account.clone();
    ByteBudget::new(move || get_limit_bytes(&account).min(max_bytes))
}

/// A batch exceeds `MAX_APPEND_BYTES` only if it is a single entry. Other batches never wait.
async fn reserve_entry(budget: &Arc<ByteBudget>, entry_bytes: usize) -> Option<Reservation> {
    match entry_bytes > MAX_APPEND_BYTES {
        true => Some(budget.reserve_bytes(COPY_COUNT * entry_bytes).await),
        false => None,
    }
}

impl Group {
    /// Waits while the entry at `index` may be in the send queue of `member`.
    pub(crate) async fn wait_for_acknowledgement(&self, member: Member, index: u64) {
        let poll_progress = async {
            while self.is_entry_in_flight(member, index) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(ACKNOWLEDGEMENT_TIMEOUT, poll_progress).await;
    }

    fn is_entry_in_flight(&self, member: Member, index: u64) -> bool {
        self.0.driver.lock().raft.is_entry_in_flight(member, index)
    }
}
