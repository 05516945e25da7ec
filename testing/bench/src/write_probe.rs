//! Measures pauses of writes with a closed loop of requests that each write to all shards.
//!
//! A probe is always in flight, so a pause of any shard appears in the latency of one.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use liveshard_load_generator::statistics::{LatencySummary, Operation, Sample, TrafficSummary};
use liveshard_load_generator::workload::Workload;
use qdrant_client::qdrant::{DeletePoints, PointId};
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// The probability that no id belongs to a given shard is under 0.01%.
const IDS_PER_SHARD: u64 = 10;

#[derive(Serialize)]
pub(crate) struct WriteProbeReport {
    /// The probes that were in flight within about 200 ms of the end of a transfer, or of the switch of a split.
    pub at_cutovers: LatencySummary,
    pub others: LatencySummary,
}

pub(crate) struct WriteProbe {
    stop_receiver: oneshot::Receiver<()>,
    task: JoinHandle<Vec<Sample>>,
}

impl WriteProbe {
    /// The probes delete ids beyond the catalog, so they are replicated but change no point.
    pub fn start_probes(workload: Arc<Workload>, shard_count: u32, timeout: Duration) -> Self {
        let first_id = u64::MAX / 2;
        let ids = first_id..first_id + IDS_PER_SHARD * u64::from(shard_count);
        let request = DeletePoints {
            points: Some(ids.map(PointId::from).collect_vec().into()),
            ..workload.requests.build_delete(first_id)
        };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let task = tokio::spawn(async move {
            let (mut samples, request) = (Vec::new(), &request);
            while !stop_sender.is_closed() {
                let sent_at = Instant::now();
                let reply = (workload.client)
                    .send_request(timeout, |mut points| async move {
                        points.delete(request.clone()).await
                    })
                    .await;
                samples.push(Sample::from_reply(
                    Operation::Write,
                    sent_at,
                    sent_at,
                    &reply,
                ));
            }
            samples
        });
        Self {
            stop_receiver,
            task,
        }
    }

    pub async fn stop_probes(self, cutovers: &[Range<Instant>]) -> Result<WriteProbeReport> {
        drop(self.stop_receiver);
        let samples = self.task.await?;
        let (at_cutovers, others): (Vec<_>, Vec<_>) =
            (samples.iter()).partition(|sample| sample.overlaps_any(cutovers));
        Ok(WriteProbeReport {
            at_cutovers: TrafficSummary::from_samples(at_cutovers).writes,
            others: TrafficSummary::from_samples(others).writes,
        })
    }
}
