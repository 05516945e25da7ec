//! The check of G7.

use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use liveshard_history::Write;
use liveshard_shard_map::ShardMap;
use tokio::time::{sleep, timeout};

use crate::{GUARANTEE_TIMEOUT, Host, MUTABLE_KEYS, TestCluster, Workload};

const RESPONSE_TIMEOUT: Duration = Duration::from_millis(600);
/// Enough keys to reach every shard of a small collection.
const KEY_COUNT: usize = 8;

/// Panics if one of `hosts` acknowledges a write while they are a minority of the cluster. They
/// must be cut off from all other hosts from the call until the return. Sends writes at once, and
/// again after their heartbeats have expired.
pub async fn check_minority_refuses_writes(
    cluster: &TestCluster,
    workload: &Workload,
    hosts: &[Host],
) {
    let is_minority = |map: &ShardMap| {
        let members = map
            .nodes
            .values()
            .filter(|node| node.is_counted_in_majority)
            .collect_vec();
        let is_included = |node_id| {
            hosts
                .iter()
                .any(|host| host.find_node_id().is_none_or(|id| id == node_id))
        };
        2 * members.iter().filter(|node| is_included(node.id)).count() < members.len()
    };
    let check_write = |host: &Host, key, response_timeout| {
        let (workload, host) = (workload.clone(), host.clone());
        let (index, was_minority) = (
            host.index,
            host.load_map().is_some_and(|map| is_minority(&map)),
        );
        let mut write = cluster.spawn_task(async move {
            workload
                .write_keys(&host, &[key], Write::Upsert(workload.allocate_write_id()))
                .await
        });
        async move {
            match timeout(response_timeout, &mut write).await {
                Ok(result) => assert!(
                    result.is_err() || !was_minority,
                    "G7: host{index} acknowledged a write of key {key} on the minority side"
                ),
                Err(_) => write.detach(),
            }
        }
    };
    let check_writes = |response_timeout| {
        let writes = hosts.iter().cartesian_product(MUTABLE_KEYS.take(KEY_COUNT));
        join_all(writes.map(|(host, key)| check_write(host, key, response_timeout)))
    };
    tokio::join!(check_writes(GUARANTEE_TIMEOUT), sleep(GUARANTEE_TIMEOUT));
    check_writes(RESPONSE_TIMEOUT).await;
}
