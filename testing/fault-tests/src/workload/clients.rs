//! Clients that send random requests to random hosts.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use itertools::Itertools;
use liveshard_history::{Key, Write, WriteId};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{FIRST_STATIC_KEY, MUTABLE_KEYS, Workload};
use crate::{Host, RECOVERY_TIMEOUT};

const MAX_REQUEST_GAP_MS: u64 = 60;
/// Above one, so that a host that does not respond does not stop the requests to the others.
const MAX_REQUESTS_PER_CLIENT: usize = 16;
const MAX_BATCH_KEY_COUNT: usize = 5;

impl Workload {
    /// Adds clients that each start about 30 requests per second.
    pub fn start_clients(&self, client_count: usize) {
        let clients = (0..client_count).map(|_| self.cluster.spawn_task(self.clone().run_client()));
        self.state.lock().clients.extend(clients);
    }

    /// Returns once the clients' requests, and all other writes, have ended.
    pub async fn stop_clients(&self) {
        let clients = std::mem::take(&mut self.state.lock().clients);
        join_all(clients).await;
        wait_until(RECOVERY_TIMEOUT, || {
            self.state.lock().in_flight_write_count == 0
        })
        .await;
    }

    async fn run_client(self) {
        let hosts = stream::unfold((), |()| async {
            let gap_ms = self
                .cluster
                .simulation
                .generate_in_range(1..=MAX_REQUEST_GAP_MS);
            sleep(Duration::from_millis(gap_ms)).await;
            let is_running = !self.state.lock().clients.is_empty();
            is_running.then(|| (self.cluster.choose_host(), ()))
        });
        hosts
            .for_each_concurrent(MAX_REQUESTS_PER_CLIENT, |host| {
                self.send_random_request(host)
            })
            .await;
    }

    async fn send_random_request(&self, host: Host) {
        let simulation = &self.cluster.simulation;
        let key_count = if simulation.generate_bool(0.6) {
            1
        } else {
            MAX_BATCH_KEY_COUNT
        };
        let keys = (0..key_count)
            .map(|_| self.choose_key())
            .sorted()
            .dedup()
            .collect_vec();
        if simulation.generate_bool(0.3) {
            return self.send_random_read(&host, keys).await;
        }
        let (write_id, upsert_id) = (self.allocate_write_id(), self.get_last_upsert_id(keys[0]));
        let write = match simulation.generate_in_range(0..12) {
            0..6 => Write::Upsert(write_id),
            6..9 => Write::Update(write_id),
            9 => Write::Delete,
            10 => Write::UpdateIf {
                upsert_id,
                update_id: write_id,
            },
            _ => Write::DeleteIf { upsert_id },
        };
        // A replica is most likely to be stale immediately after the acknowledgement.
        if self.write_keys(&host, &keys, write).await.is_ok() && simulation.generate_bool(0.4) {
            self.send_random_read(&self.cluster.choose_host(), keys)
                .await;
        }
    }

    async fn send_random_read(&self, host: &Host, mut keys: Vec<Key>) {
        let simulation = &self.cluster.simulation;
        let static_point_count = self.state.lock().static_point_count;
        if simulation.generate_bool(0.5) {
            keys.push(FIRST_STATIC_KEY + simulation.generate_in_range(0..=static_point_count));
        }
        let limit = simulation.generate_in_range(1..=12);
        // The history and the statistics hold the result.
        match simulation.generate_in_range(0..8) {
            0..3 => drop(self.retrieve_keys(host, &keys).await),
            3 => drop(self.scroll_keys(host, keys[0], limit).await),
            4 => drop(self.search_keys(host, &keys).await),
            5 => drop(self.search_neighbors(host, limit).await),
            6 => drop(self.count_keys(host, Some(&keys)).await),
            _ => drop(self.count_keys(host, None).await),
        }
    }

    /// Low keys are far more frequent than high ones, which stay unchanged for long periods.
    pub(super) fn choose_key(&self) -> Key {
        let simulation = &self.cluster.simulation;
        simulation
            .generate_in_range(MUTABLE_KEYS.start..=simulation.generate_in_range(MUTABLE_KEYS))
    }

    /// Returns 0, which no write has as its id, for a key without an upsert.
    pub(super) fn get_last_upsert_id(&self, key: Key) -> WriteId {
        self.state
            .lock()
            .last_upsert_ids
            .get(&key)
            .copied()
            .unwrap_or(0)
    }
}
