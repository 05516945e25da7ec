//! The cluster overview as gauges. The number of series is bounded by the number of nodes.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream};
use liveshard_model::{ClusterOverview, CollectionInfo, NodeOverview, Service, ShardHealth};
use prometheus::{GaugeVec, IntGauge, IntGaugeVec, Opts, Registry};

use super::{collection_metrics::MAX_LABELED_COLLECTION_COUNT, encode_registry, register_metric};

const SHARD_HEALTH_LABELS: [(ShardHealth, &str); 3] = [
    (ShardHealth::Healthy, "healthy"),
    (ShardHealth::Degraded, "degraded"),
    (ShardHealth::Unavailable, "unavailable"),
];

const CONCURRENT_DESCRIPTION_COUNT: usize = 4;
/// Below Prometheus's default timeout of a scrape.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(3);

/// Describes the first collections by name. Omits those that do not respond in time.
pub(crate) async fn collect_collection_infos(
    service: &dyn Service,
    overview: &ClusterOverview,
) -> Vec<(String, CollectionInfo)> {
    let names = BTreeSet::from_iter(
        overview
            .shards
            .iter()
            .map(|shard| shard.collection_name.clone()),
    );
    stream::iter(names.into_iter().take(MAX_LABELED_COLLECTION_COUNT))
        .map(|name| async move { (service.get_collection_info(&name).await).map(|info| (name, info)) })
        .buffer_unordered(CONCURRENT_DESCRIPTION_COUNT)
        .take_until(tokio::time::sleep(DESCRIPTION_TIMEOUT))
        .filter_map(|result| std::future::ready(result.ok()))
        .collect()
        .await
}

pub(crate) fn encode_cluster_metrics(
    overview: &ClusterOverview,
    collections: &[(String, CollectionInfo)],
) -> String {
    let registry = Registry::new_custom(Some("liveshard_cluster".into()), None)
        .expect("the prefix is not empty");
    let register_gauges = |name: &str, help: &str, labels: &[&str]| {
        register_metric(&registry, IntGaugeVec::new(Opts::new(name, help), labels))
    };
    let set_gauge = |name: &str, help: &str, value: u64| {
        register_metric(&registry, IntGauge::new(name, help)).set(value as i64);
    };
    let set_node_gauges = |name, help, find_value: fn(&NodeOverview) -> Option<u64>| {
        let gauges = register_gauges(name, help, &["peer_id", "rack"]);
        for node in &overview.nodes {
            if let Some(value) = find_value(node) {
                let labels = [&node.peer_id.to_string(), &node.rack];
                gauges.with_label_values(&labels).set(value as i64);
            }
        }
    };

    set_gauge(
        "has_metadata_leader",
        "1 if a metadata leader confirmed its quorum",
        overview.metadata_leader_id.is_some().into(),
    );
    set_gauge(
        "has_node_majority",
        "1 if the scraped node reaches a majority of the nodes, without which it refuses writes",
        overview.majority_loss.is_none().into(),
    );
    set_gauge(
        "placement_problems",
        "Shards that need a replica that no node can take",
        overview.placement_problems.len() as u64,
    );

    set_node_gauges(
        "node_reachable",
        "1 if the scraped node reaches the node",
        |node| Some(node.is_reachable.into()),
    );
    set_node_gauges(
        "node_relayed",
        "1 if the scraped node reaches the node only through another one",
        |node| Some(node.relay_peer_id.is_some().into()),
    );
    set_node_gauges(
        "node_disk_hung",
        "1 if the disk of the node does not respond",
        |node| Some(node.is_disk_hung.into()),
    );
    set_node_gauges(
        "node_lag_seconds",
        "The largest lag of a replica on the node, in whole seconds",
        |node| Some(node.lag_ms / 1000),
    );
    set_node_gauges("node_draining", "1 if the node is draining", |node| {
        Some(node.is_draining.into())
    });
    set_node_gauges(
        "node_maintenance",
        "1 if the node is in maintenance",
        |node| Some(node.max_downtime_seconds.is_some().into()),
    );
    set_node_gauges("node_free_bytes", "Free disk space of the node", |node| {
        node.free_bytes
    });

    let shards = register_gauges("shards", "Shards of all collections", &["health"]);
    for (health, label) in SHARD_HEALTH_LABELS {
        let matching = overview
            .shards
            .iter()
            .filter(|shard| shard.health == health);
        shards
            .with_label_values(&[label])
            .set(matching.count() as i64);
    }

    let points = register_gauges(
        "collection_points",
        "Points of the collection",
        &["collection"],
    );
    let options = Opts::new(
        "collection_estimated_recall",
        "The lowest estimated recall@10 of the collection's vector names",
    );
    let recalls = register_metric(&registry, GaugeVec::new(options, &["collection"]));
    for (name, info) in collections {
        if let Some(statistics) = &info.statistics {
            points
                .with_label_values(&[name])
                .set(statistics.point_count as i64);
        }
        if let Some(recall) = info.estimated_recalls.values().copied().reduce(f32::min) {
            recalls.with_label_values(&[name]).set(recall.into());
        }
    }

    let transfers = register_gauges("transfers", "Unfinished transfers", &["stage"]);
    for stage in [
        "queued",
        "running",
        "suspended",
        "blocked",
        "finishing",
        "aborting",
    ] {
        transfers.with_label_values(&[stage]).set(0);
    }
    let mut remaining_bytes = 0;
    for transfer in &overview.transfers {
        transfers.with_label_values(&[&transfer.stage]).inc();
        if transfer.is_cancellable {
            remaining_bytes += transfer
                .plan
                .total_bytes
                .saturating_sub(transfer.staged_bytes);
        }
    }
    set_gauge(
        "transfer_remaining_bytes",
        "Bytes that queued and running transfers have yet to copy",
        remaining_bytes,
    );

    let schedules = || overview.backup_schedules.iter();
    let ages = schedules().filter_map(|schedule| schedule.backup_age_seconds);
    set_gauge(
        "backup_age_seconds",
        "The longest time since the last backup of a schedule",
        ages.max().unwrap_or(0),
    );
    set_gauge(
        "overdue_backups",
        "Schedules whose last backup is older than two intervals",
        schedules().filter(|schedule| schedule.is_overdue()).count() as u64,
    );
    let lags = schedules().filter_map(|schedule| schedule.archive_lag_seconds);
    set_gauge(
        "archive_lag_seconds",
        "The longest time for which the log archive of a schedule lacks writes",
        lags.clone().max().unwrap_or(0),
    );
    set_gauge(
        "archive_gaps",
        "Schedules that need a new backup, or have a shard that reports no log archive",
        (schedules().count() - lags.count()) as u64,
    );
    encode_registry(&registry)
}
