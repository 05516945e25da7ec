//! The check that a cluster serves although a fault continues.

use std::time::Duration;

use liveshard_history::Write;
use tokio::time::timeout;

use crate::{Host, MUTABLE_KEYS, Workload};

/// Below the delay after which a stalled read is hedged.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

/// Panics unless each of `hosts` is ready, and completes a write and a search on all shards in time.
pub async fn check_service(workload: &Workload, hosts: &[Host]) {
    let keys = Vec::from_iter(MUTABLE_KEYS);
    for host in hosts {
        let write_and_search = async {
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(host, &keys, write).await?;
            workload.search_keys(host, &keys).await.map(drop)
        };
        let result = timeout(RESPONSE_TIMEOUT, write_and_search).await;
        assert_eq!(result, Ok(Ok(())), "host{} does not serve", host.index);
        assert!(host.is_ready(), "host{} is not ready", host.index);
    }
}
