//! Measures for how long the disk has not responded, and publishes that in the node's heartbeats.
//! See `journal/bugs/storage/hung-disks.md`.

use std::{
    io,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use liveshard_model::SpaceLevel;
use liveshard_runtime::{AlignedBuffer, BLOCK_BYTES, OpenMode, OpenOptions, Runtime};
use liveshard_transport::{DiskStall, Transport};
use liveshard_wal::Wal;
use tokio::time::sleep;

const PROBE_PATH: &str = "probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Waits are counted in ticks, so that a pause of the process does not look like a stall.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A working disk can need seconds to delete or sync a data file. Shorter waits are published only
/// for the probe and the WAL, so that they move no leaderships.
const MIN_FILE_STALL: Duration = Duration::from_secs(4);

pub(crate) struct DiskWatchdog {
    runtime: Runtime,
    transport: Transport,
    wal: OnceLock<Wal>,
    /// Odd while a request of the probe is pending.
    probe_sequence: AtomicU32,
}

/// Measures for how long the same request has been pending.
#[derive(Default)]
struct WaitTimer {
    request_id: Option<u64>,
    duration: Duration,
}

impl WaitTimer {
    fn count_tick(&mut self, request_id: Option<u64>) -> Duration {
        let is_unchanged = std::mem::replace(&mut self.request_id, request_id) == request_id;
        self.duration = match is_unchanged && request_id.is_some() {
            true => self.duration + TICK_INTERVAL,
            false => Duration::ZERO,
        };
        self.duration
    }
}

/// `sequence` is odd while a request is pending.
fn to_request_id(sequence: u64) -> Option<u64> {
    (sequence % 2 == 1).then_some(sequence)
}

impl DiskWatchdog {
    /// Runs until the node stops.
    pub fn start(runtime: &Runtime, transport: &Transport) -> Arc<Self> {
        let watchdog = Arc::new(Self {
            runtime: runtime.clone(),
            transport: transport.clone(),
            wal: OnceLock::new(),
            probe_sequence: AtomicU32::new(0),
        });
        let owner = watchdog.clone();
        let watch_disk = async move { tokio::join!(owner.run_probes(), owner.publish_stalls()) };
        runtime.spawn_task(watch_disk).detach();
        watchdog
    }

    /// One write of `wal` can hang while other requests to the disk complete.
    pub fn watch_wal(&self, wal: &Wal) {
        self.wal.get_or_init(|| wal.clone());
    }

    async fn publish_stalls(&self) {
        let (mut probe_timer, mut wal_timer) = (WaitTimer::default(), WaitTimer::default());
        let mut thread_timers: Vec<WaitTimer> = Vec::new();
        let mut previous = DiskStall::default();
        loop {
            sleep(TICK_INTERVAL).await;
            let probe_id = to_request_id(self.probe_sequence.load(Relaxed).into());
            // On a full disk, a commit waits for space although the disk responds.
            let wal = (self.wal.get()).filter(|wal| wal.get_space_level() < SpaceLevel::Low);
            let wal_id = wal.and_then(|wal| {
                Some(wal.get_durable_sequence()).filter(|&id| id < wal.get_submitted_sequence())
            });
            let commit_duration =
                (probe_timer.count_tick(probe_id)).max(wal_timer.count_tick(wal_id));
            let sequences = self.runtime.get_disk().list_request_sequences();
            thread_timers.resize_with(sequences.len(), WaitTimer::default);
            let total_duration = (thread_timers.iter_mut().zip(sequences))
                .map(|(timer, sequence)| timer.count_tick(to_request_id(sequence)))
                .fold(commit_duration, Duration::max);
            let is_isolated = !total_duration.is_zero()
                && (previous.is_node_failure() || self.are_most_peer_disks_responding());
            let stall = DiskStall {
                total_duration,
                isolated_duration: match is_isolated {
                    true => total_duration.min(previous.isolated_duration + TICK_INTERVAL),
                    false => Duration::ZERO,
                },
            };
            match (previous.is_hung(), stall.is_hung()) {
                (false, true) => {
                    tracing::error!("the disk has not responded for {total_duration:?}")
                }
                (true, false) => tracing::info!("the disk responds again"),
                _ => {}
            }
            self.transport
                .set_disk_stall(match total_duration < MIN_FILE_STALL {
                    true => DiskStall {
                        total_duration: commit_duration,
                        isolated_duration: commit_duration.min(stall.isolated_duration),
                    },
                    false => stall,
                });
            previous = stall;
        }
    }

    /// Half of the timeout allows for peers that notice a common stall later than this node.
    fn are_most_peer_disks_responding(&self) -> bool {
        let (responding, stalled): (Vec<_>, Vec<_>) = (self.transport.list_peers().into_iter())
            .map(|node_id| self.transport.get_peer_status(node_id))
            .filter(|status| status.is_reachable)
            .map(|status| status.gauges.disk_stall.total_duration)
            .partition(|&duration| duration < DiskStall::HANG_TIMEOUT / 2);
        responding.len() > stalled.len()
    }

    /// An error is a response. The components that own data handle their own errors.
    async fn run_probes(&self) {
        while let Err(error) = self.probe_until_error().await {
            tracing::debug!(%error, "the disk probe failed");
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Finds a hang on an idle node too. Direct I/O keeps the page cache from answering.
    async fn probe_until_error(&self) -> io::Result<()> {
        let options = OpenOptions {
            mode: OpenMode::Create,
            is_direct: true,
            ..OpenOptions::default()
        };
        let open = (self.runtime.get_disk()).open_file_with(Path::new(PROBE_PATH), options);
        let file = self.track_request(open).await?;
        let block = AlignedBuffer::from_zeros(BLOCK_BYTES).into_blocks();
        loop {
            self.track_request(file.write_at(0, block.clone())).await?;
            self.track_request(file.sync_data()).await?;
            self.track_request(file.read_at(0, BLOCK_BYTES)).await?;
            self.track_request(self.runtime.get_disk().has_path(Path::new(PROBE_PATH)))
                .await?;
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn track_request<T>(&self, request: impl Future<Output = T>) -> T {
        self.probe_sequence.fetch_add(1, Relaxed);
        let output = request.await;
        self.probe_sequence.fetch_add(1, Relaxed);
        output
    }
}
