//! A second collection with no replica on a failed node. Its searches share the nodes with the
//! transfers, but read no transferred shard (G3).

use std::collections::BTreeSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use liveshard_load_generator::admin::{AdminClient, POLL_INTERVAL, Placement, list_placements};
use liveshard_load_generator::ingest::ingest_catalog;
use liveshard_load_generator::load::Load;
use liveshard_load_generator::options::CollectionOptions;
use liveshard_load_generator::reports::{RunReport, WindowReport};
use liveshard_load_generator::run::{CheckedRun, prepare_workload};
use liveshard_load_generator::workload::TrafficMix;
use liveshard_testkit::wait_until;
use reqwest::Method;
use serde::Serialize;
use serde_json::json;

use super::baseline::Baseline;
use super::faults::select_failed_nodes;
use super::options::RebuildOptions;
use super::report::PhaseReports;
use super::summarize_intervals;
use crate::benchmark::create_collection;
use crate::deployment::Deployment;

const COLLECTION_NAME: &str = "benchmark_unmoved";
/// These searches are added to the load of the first collection.
const MAX_SEARCHES_PER_SECOND: u32 = 100;
const MOVE_TIMEOUT: Duration = Duration::from_secs(120);

pub struct UnmovedCollection {
    /// The client of a node that does not fail.
    admin: AdminClient,
    replicas: BTreeSet<(u32, u64)>,
    run: CheckedRun,
}

#[derive(Serialize)]
pub struct UnmovedReport {
    pub search_p99_ratio: f64,
    baseline: Baseline,
    steady: WindowReport,
    rebuild: WindowReport,
}

impl UnmovedCollection {
    /// Gives each surviving node about one replica.
    pub async fn create_collection(
        options: &RebuildOptions,
        deployment: &mut Deployment,
        point_count: NonZeroUsize,
    ) -> Result<Self> {
        let placements = list_placements(&deployment.admins).await?;
        let failed_indexes = select_failed_nodes(options, deployment, &placements);
        let (mut survivors, mut admins) = (Vec::new(), Vec::new());
        for index in (0..placements.len()).filter(|index| !failed_indexes.contains(index)) {
            let peer_id = placements[index].peer_id;
            let rack = deployment.get_node_mut(index).get_config().rack.clone();
            survivors.push((peer_id, rack.unwrap_or_else(|| peer_id.to_string())));
            admins.push((deployment.admins[index].clone()).with_collection(COLLECTION_NAME));
        }
        let rack_count = survivors.iter().unique_by(|(_, rack)| rack).count();
        let mut common = options.common.clone();
        let replication_factor = common.collection.replication_factor.get().min(rack_count);
        let shard_count = survivors.len().div_ceil(replication_factor) as u32;
        common.collection = CollectionOptions {
            name: COLLECTION_NAME,
            point_count,
            shard_count: NonZeroU32::try_from(shard_count)?,
            replication_factor: replication_factor.try_into()?,
            ..common.collection
        };
        let client = deployment.create_client()?;
        let workload = prepare_workload(&common.collection, &common.traffic, client).await?;
        let admin = admins[0].clone();
        create_collection(&admin, workload.catalog.dimension, &common).await?;
        let replicas = move_replicas_to_survivors(&admin, &survivors).await?;
        let ingest = ingest_catalog(&admins, &workload, async { Ok(()) }).await?;
        Ok(Self {
            admin,
            replicas,
            run: CheckedRun::new(workload, common.collection.seed, ingest),
        })
    }

    /// `mix` is that of the first collection.
    pub async fn start_load(&mut self, mix: &TrafficMix) -> Load {
        let mix = TrafficMix {
            searches_per_second: mix.searches_per_second.min(MAX_SEARCHES_PER_SECOND),
            has_writes: false,
            ..mix.clone()
        };
        self.run.start_load(mix, Duration::ZERO).await
    }

    /// `windows` are before and after the fault. Adds the failures and violations to `total`.
    pub async fn evaluate_load(
        mut self,
        load: Load,
        windows: [Range<Instant>; 2],
        recovered_window: Range<Instant>,
        total: &mut RunReport,
    ) -> Result<UnmovedReport> {
        let records = self.run.stop_load(load).await;
        let [steady, rebuild] = self.run.evaluate_records(&records, windows);
        total.failed_request_count += self.run.report.failed_request_count;
        (total.violations).merge_violations(self.run.report.violations);
        let replicas = list_replicas(&self.admin.get_placement().await?);
        ensure!(
            replicas == self.replicas,
            "the replicas of {COLLECTION_NAME} are {replicas:?}, expected {:?}",
            self.replicas
        );
        let phases = PhaseReports {
            recovered: summarize_intervals(&records, &[recovered_window]),
            ..PhaseReports::default()
        };
        let baseline = Baseline::from_windows(&steady.traffic.total, &phases);
        Ok(UnmovedReport {
            search_p99_ratio: rebuild.traffic.total.searches.p99_ms / baseline.search_p99_ms,
            baseline,
            steady,
            rebuild,
        })
    }
}

/// Returns pairs of a shard id and a peer id.
fn list_replicas(placement: &Placement) -> BTreeSet<(u32, u64)> {
    (placement.iter_replicas())
        .map(|replica| (replica.shard_id, replica.peer_id))
        .collect()
}

/// `survivors` are peer ids with their racks. Returns the final replicas.
async fn move_replicas_to_survivors(
    admin: &AdminClient,
    survivors: &[(u64, String)],
) -> Result<BTreeSet<(u32, u64)>> {
    loop {
        let placement = admin.get_placement().await?;
        let replicas = list_replicas(&placement);
        let is_survivor = |peer_id| survivors.iter().any(|survivor| survivor.0 == peer_id);
        let Some(&(shard_id, from_id)) = replicas.iter().find(|replica| !is_survivor(replica.1))
        else {
            return Ok(replicas);
        };
        let has_replica = |rack: &String| {
            (survivors.iter())
                .any(|(id, other)| other == rack && replicas.contains(&(shard_id, *id)))
        };
        let &(to_id, _) = (survivors.iter())
            .filter(|(_, rack)| !has_replica(rack))
            .min_by_key(|(peer_id, _)| placement.count_peer_replicas(*peer_id))
            .with_context(|| format!("every surviving rack has a replica of shard {shard_id}"))?;
        let body = json!({
            "move_shard": { "shard_id": shard_id, "from_peer_id": from_id, "to_peer_id": to_id }
        });
        (admin.send_collection_request(Method::POST, "/cluster", Some(body))).await?;
        wait_until("the move to end", MOVE_TIMEOUT, POLL_INTERVAL, async || {
            let placement = admin.get_placement().await?;
            Ok(placement.shard_transfers.is_empty()
                && !list_replicas(&placement).contains(&(shard_id, from_id)))
        })
        .await?;
    }
}
