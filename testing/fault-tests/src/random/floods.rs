//! Floods a second collection with writes, on hosts with little memory and slow disks.

use std::{cell::RefCell, collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use futures::future::{join, join_all};
use liveshard_history::Key;
use liveshard_model::*;
use liveshard_node::Node;
use liveshard_simulator::wait_until;
use tokio::time::{sleep, timeout};

use super::{CoveredPath, Run};
use crate::{Host, RECOVERY_TIMEOUT, points::*};

const NAME: &str = "flooded";
/// At the smaller size, the flood fills the memory of the points, and work cannot borrow.
const MEMORY_SIZES: [u64; 2] = [1 << 20, 16 << 20];
const WRITE_INTERVAL: Duration = Duration::from_millis(25);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
const BATCH_POINT_COUNT: u64 = 8;
const INDEXED_VALUE_COUNT: u64 = 16;
const FIELD: &str = "values";
/// The flood's last writes time out, and its notices expire, within this time.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn limit_memory(host: &Host, seed: u64) {
    let byte_count = MEMORY_SIZES[(seed / 5) as usize % MEMORY_SIZES.len()];
    host.machine.set_available_memory_bytes(byte_count);
}

fn create_batch(batch_index: u64) -> WriteRequest {
    let keys = batch_index * BATCH_POINT_COUNT..(batch_index + 1) * BATCH_POINT_COUNT;
    let points = keys.map(|key| {
        let values = Vec::from_iter(key * INDEXED_VALUE_COUNT..(key + 1) * INDEXED_VALUE_COUNT);
        Point {
            payload: Payload::from_object(&JsonObject::from_iter([(FIELD.into(), values.into())])),
            ..create_point(key, 0)
        }
    });
    WriteRequest::Upsert(points.collect())
}

impl Run {
    /// Returns the keys of the writes that were refused as a whole.
    pub(super) async fn flood_with_writes(&self) -> BTreeSet<Key> {
        if !self.scenario.floods_writes
            || self.create_missing_collection(NAME.into()).await.is_err()
        {
            return BTreeSet::new();
        }
        let bandwidth = self.simulation.generate_in_range(100_000..1_000_000);
        let set_bandwidths = |bandwidth| {
            for host in self.cluster.list_hosts() {
                host.machine.get_disk().set_bandwidth(bandwidth);
            }
        };
        set_bandwidths(Some(bandwidth));
        let write_count = self
            .scenario
            .fault_duration
            .div_duration_f64(WRITE_INTERVAL) as u32;
        let writes = (0..write_count).map(async |index| {
            sleep(index * WRITE_INTERVAL).await;
            let request = create_batch(index.into());
            let write = async |node: Arc<Node>| node.write_points(NAME, request).await;
            match self.send_request_with_timeout(CLIENT_TIMEOUT, write).await {
                Err(Error::Overloaded(message) | Error::DiskFull(message)) => {
                    self.coverage.record_path(CoveredPath::RefusedWrite);
                    (!message.contains("may have been applied")).then_some(u64::from(index))
                }
                _ => None,
            }
        });
        let (refused_indexes, ()) = join(join_all(writes), self.create_flood_index()).await;
        set_bandwidths(None);
        let refused_indexes = Vec::from_iter(refused_indexes.into_iter().flatten());
        tracing::info!(
            write_count,
            refused_count = refused_indexes.len(),
            "the flood has ended"
        );
        (refused_indexes.into_iter())
            .flat_map(|index| index * BATCH_POINT_COUNT..(index + 1) * BATCH_POINT_COUNT)
            .collect()
    }

    async fn create_flood_index(&self) {
        let duration_ms = self.scenario.fault_duration.as_millis() as u64;
        self.cluster.sleep_random_duration(duration_ms).await;
        let key = FIELD.parse().expect("the field name is a valid path");
        let schema = Some(FieldSchema {
            field_type: FieldType::Integer,
            tuning: Payload::default(),
        });
        let result =
            (self.send_request(async |node| node.set_payload_index(NAME, key, schema).await)).await;
        tracing::info!(?result, "index of the flooded collection");
    }

    /// Runs `load`, which needs memory for points. If the flood has filled that memory, only the
    /// deletion of its collection ends the refusals.
    pub(super) async fn load_beside_flood(
        &self,
        load: impl Future<Output = ()>,
        refused_keys: &RefCell<BTreeSet<Key>>,
    ) {
        let mut load = pin!(load);
        if timeout(RECOVERY_TIMEOUT / 2, &mut load).await.is_ok() {
            return;
        }
        let is_full = |host: &Host| {
            (host.get_node().get_storage())
                .is_some_and(|storage| storage.get_runtime().get_memory_account().is_full())
        };
        if self.cluster.list_running_hosts().iter().any(is_full) {
            self.check_flood(&refused_keys.take()).await;
        }
        load.await;
    }

    /// Checks the flooded collection, and deletes it, so that later steps have memory for points.
    pub(super) async fn check_flood(&self, refused_keys: &BTreeSet<Key>) {
        if !self.scenario.floods_writes {
            return;
        }
        sleep(OVERLOAD_TIMEOUT).await;
        let count_points = async |filter: Filter| {
            let result = self.send_request(async |node| node.count_points(NAME, filter).await);
            result.await.ok()
        };
        let refused_count = count_points(create_key_filter(&Vec::from_iter(
            refused_keys.iter().copied(),
        )))
        .await;
        assert_eq!(
            refused_count.unwrap_or(0),
            0,
            "G1: refused writes took effect"
        );
        let delete_collection = async |node: Arc<Node>| node.delete_collection(NAME, true).await;
        self.cluster.retry_request(delete_collection).await;
    }

    /// All work has ended, so no host may have borrowed memory.
    pub(super) async fn check_memory_accounts(&self) {
        let is_settled = |host: &Host| {
            let node = host.get_node();
            (node.get_storage()).is_none_or(|storage| {
                let account = storage.get_runtime().get_memory_account();
                account.get_borrowed_bytes() == 0 && !account.is_full()
            })
        };
        if self.scenario.floods_writes {
            wait_until(RECOVERY_TIMEOUT, || {
                self.cluster.list_running_hosts().iter().all(is_settled)
            })
            .await;
        }
    }
}
