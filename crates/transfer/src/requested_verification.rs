//! Verifies the files of local replicas for a peer that is about to give up another copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_cluster::VerifyReplicas;
use liveshard_model::ReplicaId;
use liveshard_replica::ShardReplica;
use liveshard_runtime::Executor;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, timeout},
};

use crate::{context::Context, drop_verification::verify_files};

/// How long a request waits for the verifications that it has started.
const RESPONSE_DELAY: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_VERIFICATION_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Verification {
    Running,
    /// Has the time of its end. A failed verification leaves no entry, and makes the replica `corrupt`.
    Succeeded(Instant),
}

struct Verifier {
    context: Arc<Context>,
    verifications: watch::Sender<BTreeMap<ReplicaId, Verification>>,
    permits: Semaphore,
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    let verifier = Arc::new(Verifier {
        context: context.clone(),
        verifications: watch::Sender::default(),
        permits: Semaphore::new(MAX_CONCURRENT_VERIFICATION_COUNT),
    });
    (context.transport).register_handler(move |_, request| verifier.clone().serve_request(request));
}

impl Verifier {
    async fn serve_request(self: Arc<Self>, request: VerifyReplicas) -> BTreeSet<ReplicaId> {
        let VerifyReplicas {
            mut replica_ids,
            max_age,
        } = request;
        let running_ids = self.start_verifications(&replica_ids, max_age);
        let mut verifications = self.verifications.subscribe();
        let completion = verifications.wait_for(|verifications| {
            (replica_ids.iter()).all(|id| verifications.get(id) != Some(&Verification::Running))
        });
        drop(timeout(RESPONSE_DELAY, completion).await);
        let verifications = self.verifications.borrow().clone();
        replica_ids.retain(|id| match running_ids.contains(id) {
            true => matches!(verifications.get(id), Some(Verification::Succeeded(_))),
            false => !self.has_own_writes(*id),
        });
        replica_ids
    }

    /// Whether the replica may have acknowledged a write. An unfinished child has those of its parent.
    fn has_own_writes(&self, replica_id: ReplicaId) -> bool {
        (self.context.replication.get_purged_index(replica_id)).is_some()
            && !self.context.child_reports.lock().contains_key(&replica_id)
    }

    /// Returns the ids of all running replicas.
    fn start_verifications(
        self: &Arc<Self>,
        replica_ids: &BTreeSet<ReplicaId>,
        max_age: Duration,
    ) -> BTreeSet<ReplicaId> {
        let replicas = BTreeMap::from_iter(
            (self.context.table.load().values())
                .map(|replica| (replica.get_group().get_member().replica_id, replica.clone())),
        );
        let mut started_ids = Vec::new();
        self.verifications.send_modify(|verifications| {
            verifications.retain(|id, verification| match verification {
                Verification::Running => true,
                Verification::Succeeded(end_time) => {
                    replicas.contains_key(id)
                        && (!replica_ids.contains(id) || end_time.elapsed() <= max_age)
                }
            });
            started_ids.extend(
                (replica_ids.iter().copied())
                    .filter(|id| replicas.contains_key(id) && !verifications.contains_key(id)),
            );
            verifications.extend(started_ids.iter().map(|&id| (id, Verification::Running)));
        });
        for replica_id in started_ids {
            let task = (self.clone()).verify_replica(replica_id, replicas[&replica_id].clone());
            (self.context.runtime.spawn_task_on(Executor::Bulk, task)).detach();
        }
        replicas.into_keys().collect()
    }

    async fn verify_replica(self: Arc<Self>, replica_id: ReplicaId, replica: Arc<ShardReplica>) {
        let _permit = self.permits.acquire().await;
        let runtime = &self.context.runtime;
        runtime.pass_failpoint("transfer.verify_on_request").await;
        let result = verify_files(replica.get_store()).await;
        if let Err(error) = &result {
            tracing::warn!(%replica_id, %error, "a replica that a peer relies on has an unreadable file");
        }
        self.verifications.send_modify(|verifications| {
            match result {
                Ok(()) => verifications.insert(replica_id, Verification::Succeeded(Instant::now())),
                Err(_) => verifications.remove(&replica_id),
            };
        });
    }
}
