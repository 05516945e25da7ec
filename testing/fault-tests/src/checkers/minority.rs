//! The check of G7.

use std::{cell::RefCell, collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::{join, join_all};
use itertools::Itertools;
use liveshard_history::Write;
use liveshard_model::Error;
use liveshard_shard_map::ShardMap;
use tokio::time::{sleep, timeout};

use crate::{GUARANTEE_TIMEOUT, Host, MUTABLE_KEYS, TestCluster, Workload};

const RESPONSE_TIMEOUT: Duration = Duration::from_millis(600);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Enough keys to reach every shard of a small collection.
const KEY_COUNT: usize = 8;

/// Panics if one of `hosts` acknowledges a write while they are a minority of the cluster. They
/// must be cut off from all other hosts from the call until the return. Sends writes at once, and
/// again after their heartbeats have expired. Each must fail with `Error::Unavailable` (503) within
/// `GUARANTEE_TIMEOUT + RESPONSE_TIMEOUT` of the call, unless its process ends or is paused.
///
/// A change of the counted nodes that began before a write can make `hosts` the node majority during
/// it. They may then acknowledge the write, but no other host may confirm the node majority.
pub async fn check_minority_refuses_writes(
    cluster: &TestCluster,
    workload: &Workload,
    hosts: &[Host],
) {
    let is_included = |node_id| {
        hosts
            .iter()
            .any(|host| host.find_node_id().is_none_or(|id| id == node_id))
    };
    let is_minority = |map: &ShardMap| {
        let members = map
            .nodes
            .values()
            .filter(|node| node.is_counted_in_majority)
            .collect_vec();
        2 * members.iter().filter(|node| is_included(node.id)).count() < members.len()
    };
    let paused_indexes = &RefCell::new(BTreeSet::new());
    let check_write = |host: &Host, key, response_timeout| {
        let (workload, host) = (workload.clone(), host.clone());
        let (server, node) = (host.clone(), host.get_node());
        let (index, was_minority) = (
            host.index,
            host.load_map().is_some_and(|map| is_minority(&map)),
        );
        let had_other_side_majority =
            (cluster.load_latest_map()).has_node_majority(|node_id| !is_included(node_id));
        let mut write = cluster.spawn_task(async move {
            let write = Write::Upsert(workload.allocate_write_id());
            let result = workload.write_keys(&server, &[key], write).await;
            (result, server.load_map())
        });
        async move {
            let (result, final_map) = match timeout(response_timeout, &mut write).await {
                Ok((result, map)) => (Some(result), map),
                Err(_) => {
                    write.detach();
                    (None, host.load_map())
                }
            };
            let has_majority = !had_other_side_majority
                && final_map
                    .is_some_and(|map| !is_minority(&map) && map.has_node_majority(is_included));
            let has_stopped = !host.machine.is_running() || !Arc::ptr_eq(&node, &host.get_node());
            match result {
                _ if !was_minority => {}
                Some(Ok(_)) => {
                    assert!(
                        has_majority,
                        "G7: host{index} acknowledged a write of key {key} on the minority side"
                    );
                    check_other_side_lacks_majority(cluster, hosts).await;
                }
                Some(Err(Error::Unavailable(_))) => {}
                None if paused_indexes.borrow().contains(&index) => {}
                _ => assert!(
                    has_majority || has_stopped,
                    "G7: the response of host{index} to a write of key {key} on the minority side is {result:?}, \
                     expected Unavailable within {response_timeout:?}"
                ),
            }
        }
    };
    let check_writes = |response_timeout| {
        let writes = hosts.iter().cartesian_product(MUTABLE_KEYS.take(KEY_COUNT));
        join_all(writes.map(|(host, key)| check_write(host, key, response_timeout)))
    };
    let check_later_writes = async {
        sleep(GUARANTEE_TIMEOUT).await;
        check_writes(RESPONSE_TIMEOUT).await
    };
    let record_pauses = async {
        loop {
            let paused_hosts = hosts.iter().filter(|host| host.machine.is_paused());
            (paused_indexes.borrow_mut()).extend(paused_hosts.map(|host| host.index));
            sleep(PAUSE_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = record_pauses => {}
        _ = join(check_writes(GUARANTEE_TIMEOUT + RESPONSE_TIMEOUT), check_later_writes) => {}
    }
}

/// Panics if a host outside `hosts` passes the check that precedes each of its writes.
async fn check_other_side_lacks_majority(cluster: &TestCluster, hosts: &[Host]) {
    let mut other_hosts = cluster.list_hosts();
    other_hosts.retain(|other| hosts.iter().all(|host| host.index != other.index));
    let checks = other_hosts.iter().map(async |host| {
        let has_majority = host.run_request(async |node| match node.get_cluster() {
            Some(cluster) => Ok(cluster.require_node_majority().await.is_ok()),
            None => Ok(false),
        });
        assert!(
            timeout(GUARANTEE_TIMEOUT, has_majority).await != Ok(Ok(true)),
            "G7: host{} confirmed the node majority after the other side acknowledged a write",
            host.index
        );
    });
    join_all(checks).await;
}
