//! The random fault test. A seed selects the cluster, a subset of the faults and of the operator
//! requests, and every later decision.

mod archive_faults;
mod coverage;
mod disk_loss;
mod faults;
mod floods;
mod index_changes;
mod lasting_faults;
mod lost_nodes;
mod names;
mod operator;
mod partitions;
mod reboots;
mod remedies;
mod removals;
mod restore_writes;
mod searches;
mod snapshots;
mod splits;
mod stalls;
mod starvation;
mod supervisor;
mod time_restores;
mod unmounted_disks;
mod vector_names;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_model::{ClusterVersion, NodeId};
use liveshard_node::{NodeOptions, ReadOptions};
use liveshard_simulator::{DiskImage, Simulation, run_simulation};
use strum::VariantArray;
use tokio::time::Instant;

pub use self::coverage::CoveredPath;
use self::{coverage::Coverage, faults::Fault, operator::Operation};
use crate::{
    Host, TestCluster, Workload,
    checkers::{LogMonitor, check_transfer_isolation},
    faulty_store::FaultyStore,
};

const COLLECTION_NAME: &str = "products";
/// Above the size at which a collection gets a codebook.
const TRAINED_POINT_COUNT: u64 = 2048;
/// Lower seeds belong to fixed tests, which keep their workload.
const FIRST_FENCE_CHECK_SEED: u64 = 1000;
const FIRST_VECTOR_CHECK_SEED: u64 = 2000;
const FIRST_FLOOD_SEED: u64 = 3000;
const FIRST_SPLIT_SEED: u64 = 100_000;
const FIRST_TIME_RESTORE_SEED: u64 = 1_000_000;
const FIRST_STARVATION_SEED: u64 = 2_000_000;
/// From this seed, all features are drawn independently, and searches use the methods of large clusters.
pub const FIRST_COMBINED_SEED: u64 = 3_000_000;
/// The duration of the searches on the recovered cluster.
const FINAL_SEARCH_DURATION: Duration = Duration::from_secs(2);
/// The steps of a transfer that can take minutes.
const SLOW_TRANSFER_FAILPOINTS: [&str; 6] = [
    "transfer.create_checkpoint",
    "transfer.read_chunk",
    "transfer.write_chunk",
    "transfer.sync",
    "transfer.start_learner",
    "transfer.delete_files",
];

/// Equal for two runs of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    pub trace_hash: u64,
    pub virtual_time: Duration,
    pub read_count: u64,
    pub write_count: u64,
    pub error_count: usize,
    pub map_version: u64,
    pub covered_paths: BTreeSet<CoveredPath>,
}

/// A run that omits most kinds of fault reaches states that a mix of all of them rarely does.
#[derive(Debug)]
struct Scenario {
    host_count: usize,
    /// A lower version than the latest rises once host 0 has restarted.
    initial_cluster_version: ClusterVersion,
    shard_count: u32,
    replication_factor: u32,
    fault_duration: Duration,
    concurrent_fault_count: usize,
    faults: Vec<Fault>,
    operations: Vec<Operation>,
    /// Without relays, connectivity need not be transitive.
    disables_relays: bool,
    checks_isolation: bool,
    swaps_aliases: bool,
    recreates_collection: bool,
    restores_snapshots: bool,
    /// Loads the points for a codebook during the faults.
    trains_codebook: bool,
    trains_before_faults: bool,
    changes_indexes: bool,
    writes_during_restores: bool,
    changes_vector_names: bool,
    floods_writes: bool,
    splits_shards: bool,
    restores_to_time: bool,
    starves_host: bool,
    has_store_faults: bool,
    /// One clock jumps beside the restores to a time.
    has_wrong_clock: bool,
    checks_searches: bool,
    read_options: ReadOptions,
    /// Whether every collection with a codebook gets a probe budget.
    lowers_budget_threshold: bool,
    /// A random choice among the remedies hides a first one that never ends the outage.
    runs_first_remedy: bool,
}

impl Scenario {
    fn from_simulation(simulation: &Simulation, seed: u64) -> Self {
        let host_count = [3, 3, 4, 4, 4, 5, 5, 6][simulation.generate_in_range(0..8)];
        let scenario = Self {
            host_count,
            initial_cluster_version: match seed % 8 {
                3 | 7 => ClusterVersion::MINIMUM,
                _ => ClusterVersion::LATEST,
            },
            shard_count: simulation.generate_in_range(1..=3),
            replication_factor: simulation.generate_in_range(1..=10).min(3),
            fault_duration: Duration::from_secs(simulation.generate_in_range(5..=15)),
            concurrent_fault_count: simulation.generate_in_range(1..=3),
            faults: choose_subset(simulation, 0.3),
            operations: choose_subset(simulation, 0.5),
            disables_relays: seed % 4 == 1,
            checks_isolation: host_count > 3 && simulation.generate_bool(0.1),
            swaps_aliases: simulation.generate_bool(0.25),
            recreates_collection: simulation.generate_bool(0.25),
            restores_snapshots: simulation.generate_bool(0.25),
            trains_codebook: simulation.generate_bool(0.05),
            trains_before_faults: false,
            changes_indexes: seed >= FIRST_FENCE_CHECK_SEED && seed % 5 == 1,
            writes_during_restores: seed >= FIRST_FENCE_CHECK_SEED && seed % 5 == 2,
            changes_vector_names: seed >= FIRST_VECTOR_CHECK_SEED && seed % 5 == 3,
            floods_writes: seed >= FIRST_FLOOD_SEED && seed % 5 == 4,
            splits_shards: seed >= FIRST_SPLIT_SEED
                && (seed < FIRST_TIME_RESTORE_SEED || seed.is_multiple_of(3)),
            // Clocks do not jump in these runs.
            restores_to_time: seed >= FIRST_TIME_RESTORE_SEED
                && (seed < FIRST_STARVATION_SEED || seed.is_multiple_of(7)),
            starves_host: seed >= FIRST_STARVATION_SEED,
            has_store_faults: false,
            has_wrong_clock: false,
            checks_searches: false,
            read_options: ReadOptions::default(),
            lowers_budget_threshold: false,
            runs_first_remedy: false,
        };
        match seed >= FIRST_COMBINED_SEED {
            true => scenario.draw_independent_features(simulation),
            false => scenario,
        }
    }

    fn draw_independent_features(self, simulation: &Simulation) -> Self {
        let draw = |probability| simulation.generate_bool(probability);
        let host_count = [3, 4, 5, 6, 6, 7, 9, 12][simulation.generate_in_range(0..8)];
        let initial_cluster_version = match simulation.generate_in_range(0..8) {
            0 => ClusterVersion::MINIMUM,
            1 => ClusterVersion::V4,
            _ => ClusterVersion::LATEST,
        };
        let (is_trained, is_trained_early, restores_to_time) = (draw(0.5), draw(0.7), draw(0.4));
        let mut read_options = ReadOptions::default();
        if draw(0.8) {
            read_options.min_wide_node_count = 0;
        }
        if draw(0.8) {
            read_options.max_single_phase_node_count = 0;
        }
        if draw(0.7) {
            read_options.min_delegated_search_rate = 0.0;
        }
        Self {
            host_count,
            initial_cluster_version,
            shard_count: simulation.generate_in_range(1..=6),
            disables_relays: draw(0.25),
            checks_isolation: host_count > 3 && draw(0.05),
            trains_codebook: is_trained && !is_trained_early,
            trains_before_faults: is_trained && is_trained_early,
            changes_indexes: draw(0.3),
            writes_during_restores: draw(0.3),
            changes_vector_names: draw(0.3),
            floods_writes: draw(0.2),
            splits_shards: draw(0.4),
            restores_to_time,
            starves_host: draw(0.3),
            has_store_faults: restores_to_time && draw(0.6),
            // Below version 5, each node uses its own clock.
            has_wrong_clock: restores_to_time
                && initial_cluster_version >= ClusterVersion::V5
                && draw(0.6),
            checks_searches: true,
            read_options,
            lowers_budget_threshold: draw(0.8),
            runs_first_remedy: true,
            ..self
        }
    }
}

/// Returns one random variant, and each variant with the given `probability`.
fn choose_subset<T: VariantArray + Copy>(simulation: &Simulation, probability: f64) -> Vec<T> {
    let first = T::VARIANTS[simulation.generate_in_range(0..T::VARIANTS.len())];
    let others = T::VARIANTS
        .iter()
        .copied()
        .filter(|_| simulation.generate_bool(probability));
    std::iter::once(first).chain(others).collect()
}

/// The state that the concurrent activities of one run share.
struct Run {
    simulation: Simulation,
    scenario: Scenario,
    cluster: TestCluster,
    workload: Workload,
    monitor: LogMonitor,
    coverage: Coverage,
    /// By host index. Empty unless the run restores to a time.
    stores: Vec<Arc<FaultyStore>>,
    /// No fault and no operator request starts after this time.
    end_time: Instant,
    /// The number of active faults that block each link, by source and target host index.
    link_block_counts: RefCell<BTreeMap<(usize, usize), usize>>,
    held_failpoints: RefCell<BTreeSet<&'static str>>,
    /// By host index, from before the first fault.
    initial_images: Vec<DiskImage>,
    /// The nodes whose removal the operator has requested.
    removed_node_ids: RefCell<BTreeSet<NodeId>>,
    /// The nodes whose hosts run without their disks. A join may replace them at any time.
    unmounted_node_ids: RefCell<BTreeSet<NodeId>>,
    /// By host index, the latest node whose disk was replaced.
    displaced_node_ids: RefCell<BTreeMap<usize, NodeId>>,
}

/// Panics if a guarantee is violated, or if the cluster does not converge once the faults end.
pub fn run_random_faults(seed: u64) -> RunSummary {
    run_simulation(seed, async |simulation| {
        let run = Run::start(simulation.clone(), seed).await;
        tokio::select! {
            biased;
            never = run.supervise_processes() => match never {},
            () = run.inject_faults_and_check() => {}
        }
        let statistics = run.workload.take_statistics();
        RunSummary {
            trace_hash: simulation.get_trace_hash(),
            virtual_time: simulation.get_elapsed_time(),
            read_count: statistics.read_count,
            write_count: statistics.write_count,
            error_count: statistics.errors.len(),
            map_version: run.cluster.load_latest_map().version.0,
            covered_paths: run.coverage.take_paths(),
        }
    })
}

impl Run {
    async fn start(simulation: Simulation, seed: u64) -> Self {
        let scenario = Scenario::from_simulation(&simulation, seed);
        let cluster = TestCluster::new(&simulation, scenario.host_count);
        for host in cluster
            .list_hosts()
            .iter()
            .filter(|_| scenario.floods_writes)
        {
            floods::limit_memory(host, seed);
        }
        let stores = match scenario.restores_to_time {
            true => time_restores::connect_stores(&cluster),
            false => Vec::new(),
        };
        let update_options = |options: &mut NodeOptions| {
            options.reads = scenario.read_options;
            if scenario.lowers_budget_threshold {
                options.codebooks.min_budgeted_vector_count = TRAINED_POINT_COUNT;
            }
            if options.cluster.bootstrap {
                options.cluster.max_cluster_version = scenario.initial_cluster_version;
            }
        };
        cluster.start_hosts(update_options).await;
        cluster
            .get_host(0)
            .update_options(|options| options.cluster.max_cluster_version = ClusterVersion::LATEST);
        tracing::info!(?scenario);
        let monitor = LogMonitor::start(&cluster);
        let workload = Workload::create_collection(
            &cluster,
            COLLECTION_NAME,
            scenario.shard_count,
            scenario.replication_factor,
        )
        .await;
        workload
            .load_static_points(simulation.generate_in_range(8..100))
            .await;
        if scenario.checks_isolation {
            // Far above the clock resolution of 1 ms, so that latencies have meaningful ratios.
            simulation.get_network().set_latency_ms(4..=6);
            workload.start_clients(1);
            let failpoint = cluster
                .choose_item(SLOW_TRANSFER_FAILPOINTS)
                .expect("the list is not empty");
            check_transfer_isolation(&cluster, &workload, failpoint).await;
            workload.stop_clients().await;
            simulation
                .get_network()
                .set_latency_ms(faults::NORMAL_LATENCY_MS);
        }
        searches::prepare_searches(&cluster, &workload, &scenario).await;
        Self {
            end_time: Instant::now() + scenario.fault_duration,
            initial_images: cluster
                .list_hosts()
                .iter()
                .map(|host| host.machine.get_disk().save_image())
                .collect(),
            coverage: Coverage::default(),
            link_block_counts: RefCell::default(),
            held_failpoints: RefCell::default(),
            removed_node_ids: RefCell::default(),
            unmounted_node_ids: RefCell::default(),
            displaced_node_ids: RefCell::default(),
            simulation,
            scenario,
            cluster,
            workload,
            monitor,
            stores,
        }
    }

    fn is_active(&self) -> bool {
        Instant::now() < self.end_time
    }

    /// Checks the history and the convergence of all hosts, which the next step needs.
    async fn finish_step(&self) {
        self.workload.finish_and_check().await;
        // That check omits a drained node that has just exited, and that the supervisor will restart.
        while !self.cluster.list_hosts().iter().all(Host::is_ready) {
            self.wait_for_all_processes().await;
            self.workload.finish_and_check().await;
        }
    }

    async fn inject_faults_and_check(&self) {
        let relay_checks: Vec<_> = (self.cluster.list_hosts().iter())
            .filter(|_| self.scenario.disables_relays)
            .map(|host| (host.machine.get_failpoints()).hold_failpoint("transport.check_link"))
            .collect();
        self.workload.start_clients(2);
        let (refused_keys, mut time_samples) = (RefCell::default(), Vec::new());
        let load_training_points = async {
            if self.scenario.trains_codebook {
                let load = self.workload.load_static_points(TRAINED_POINT_COUNT);
                self.load_beside_flood(load, &refused_keys).await;
            }
        };
        let activities = async {
            tokio::join!(
                futures::future::join(
                    join_all(
                        (0..self.scenario.concurrent_fault_count).map(|_| self.inject_faults())
                    ),
                    self.starve_host(),
                ),
                futures::future::join(self.send_operator_requests(), self.split_shards()),
                self.check_alias_swaps(),
                self.check_recreated_collection(),
                self.check_snapshots(),
                // Another branch of `join!` would change the polling order, and so the runs of all seeds.
                async {
                    futures::join!(
                        self.check_index_changes(),
                        self.check_vector_names(),
                        async { refused_keys.replace(self.flood_with_writes().await) },
                        self.check_searches(self.scenario.fault_duration),
                        self.inject_store_faults(),
                        self.inject_clock_jumps(),
                    );
                },
                async {
                    let samples = self.restore_during_faults();
                    time_samples = futures::join!(self.check_restore_writes(), samples).1;
                },
                load_training_points,
            )
        };
        self.record_node_paths(activities).await;
        drop(relay_checks);
        tracing::info!("all faults have ended");
        self.workload.stop_clients().await;
        self.wait_for_all_processes().await;
        self.recover_shards_founded_on_lost_disks().await;
        self.check_flood(&refused_keys.take()).await;
        self.finish_step().await;
        self.check_searches(FINAL_SEARCH_DURATION).await;
        self.check_time_samples(time_samples).await;
        self.check_memory_accounts().await;
        self.check_lasting_fault().await;
        self.check_final_reboot().await;
        match self.simulation.generate_bool(0.5) {
            true => self.check_unmounted_disks().await,
            false => self.check_concurrent_removals().await,
        }
        self.check_lost_nodes().await;
    }
}
