//! Routes the node's events to its groups: messages, WAL syncs, peer changes and ticks.

use std::{collections::BTreeSet, sync::atomic::Ordering, time::Duration};

use liveshard_model::NodeId;
use liveshard_raft::{AUDIT_INTERVAL, Body, LogId, Member, Message, TICK_INTERVAL};
use tokio::time::{Instant, sleep};

use crate::{
    Group, Replication,
    driver::Tick,
    outbox::{Envelope, RaftBatch},
};

const TICKS_PER_AUDIT: u128 = AUDIT_INTERVAL.as_millis() / TICK_INTERVAL.as_millis();
const TICKS_PER_SPEED_CHECK: u128 = 5;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl Replication {
    /// The loops run until the node stops.
    pub(crate) fn start_event_loops(&self) {
        let context = self.0.context.clone();
        let runtime = context.runtime.clone();
        let receiver = self.clone();
        context
            .transport
            .register_message_handler(move |from, batch| receiver.handle_batch(from, batch));
        let receiver = self.clone();
        context
            .transport
            .register_message_handler(move |from, probe| {
                receiver.handle_backlog_probe(from, probe)
            });
        let receiver = self.clone();
        context
            .transport
            .register_message_handler(move |from, response| {
                receiver
                    .0
                    .context
                    .watermarks
                    .handle_response(from, response);
                receiver.handle_rejection();
            });
        runtime
            .spawn_task(self.clone().confirm_synced_writes())
            .detach();
        runtime.spawn_task(self.clone().record_commits()).detach();
        runtime.spawn_task(self.clone().watch_peers()).detach();
        runtime.spawn_task(self.clone().run_ticker()).detach();
        runtime
            .spawn_task(self.clone().relocate_unapplied_entries())
            .detach();
        runtime
            .spawn_task(self.clone().stop_groups_when_behind())
            .detach();
        runtime
            .spawn_task(self.clone().resolve_truncation())
            .detach();
        let send_batches = async move {
            context
                .outbox
                .send_batches(&context.transport, &context.watermarks)
                .await
        };
        runtime.spawn_task(send_batches).detach();
    }

    fn handle_batch(&self, node_id: NodeId, batch: RaftBatch) {
        let context = &self.0.context;
        if !context
            .watermarks
            .accept_watermark(node_id, batch.watermark)
        {
            return;
        }
        let is_log_full = context.wal.is_overloaded();
        let space_level = context.wal.get_space_level();
        let mut envelopes = batch.envelopes.into_iter().peekable();
        while let Some(Envelope { from, to, message }) = envelopes.next() {
            let sender = Member {
                replica_id: from,
                node_id,
            };
            let needs_absence_reply = message != Message::ABSENT;
            let report_nonce = match message.body {
                Body::ReportRequest { nonce } => Some(nonce),
                _ => None,
            };
            let delivery = self.find_group(to).and_then(|group| {
                group.step_driver(|driver| {
                    driver.set_log_capacity(is_log_full, space_level);
                    group.deliver_message(driver, sender, message);
                    while let Some(next) =
                        envelopes.next_if(|next| (next.from, next.to) == (from, to))
                    {
                        group.deliver_message(driver, sender, next.message);
                    }
                })
            });
            if delivery.is_none() && needs_absence_reply {
                context.outbox.queue_message(to, sender, Message::ABSENT);
                if let Some(nonce) = report_nonce {
                    self.report_stored_log(to, sender, nonce);
                }
            }
        }
    }

    fn handle_rejection(&self) {
        (self.0.context.watermarks).handle_rejection(
            || self.has_required_voter(),
            || self.has_only_replica(),
            || (self.0.map_evidence.get()).is_none_or(|map| map.has_newest_map()),
        );
    }

    fn has_required_voter(&self) -> bool {
        (self.list_groups().iter()).any(|group| group.0.driver.lock().raft.is_required_voter())
    }

    pub(crate) fn has_repaired_logs(&self) -> bool {
        (self.list_stored_groups().into_iter()).all(|id| self.find_group(id).is_some())
            && self.list_groups().iter().all(has_repaired_log)
    }

    fn record_intact_replicas(&self, groups: &[Group]) {
        if let Some(record) = &self.0.context.watermarks.boot_record {
            let caught_up_ids = (groups.iter())
                .filter(|group| !record.is_replica_intact(group.0.member.replica_id))
                .filter(|group| has_repaired_log(group))
                .filter(|group| {
                    !group
                        .0
                        .driver
                        .lock()
                        .restrictions
                        .state
                        .may_lack_restriction()
                })
                .map(|group| group.0.member.replica_id);
            record.record_intact_replicas(caught_up_ids.collect());
        }
    }

    async fn record_commits(self) {
        let context = &self.0.context;
        (context.commit_record)
            .run_write_loop(&context.runtime, &context.wal)
            .await;
    }

    async fn confirm_synced_writes(self) {
        let context = &self.0.context;
        let mut durable_sequences = context.wal.subscribe_durable_sequence();
        let mut recorded_sequences = context.commit_record.recorded_sequence.subscribe();
        let mut replica_ids = Vec::new();
        loop {
            let durable_sequence = *durable_sequences.borrow_and_update();
            if let Some(record) = &context.watermarks.boot_record {
                record.record_sequence(durable_sequence);
            }
            (context.watermarks.recorded_sequence).store(durable_sequence, Ordering::SeqCst);
            std::mem::swap(&mut replica_ids, &mut context.unsynced_replicas.lock());
            for group in replica_ids
                .drain(..)
                .filter_map(|replica_id| self.find_group(replica_id))
            {
                group.confirm_writes(durable_sequence);
            }
            // `context` owns both senders.
            tokio::select! {
                biased;
                _ = durable_sequences.changed() => {}
                _ = recorded_sequences.changed() => {}
            }
        }
    }

    async fn run_ticker(self) {
        let context = &self.0.context;
        let mut warning_time = Instant::now();
        for tick_number in (1..=TICKS_PER_AUDIT).cycle() {
            sleep(TICK_INTERVAL).await;
            let own_status = (context.transport).get_peer_status(context.transport.get_node_id());
            let tick = Tick {
                durable_sequence: context.wal.get_durable_sequence(),
                is_log_full: context.wal.is_overloaded(),
                space_level: context.wal.get_space_level(),
                avoids_leadership: self.0.is_shutting_down.load(Ordering::Relaxed)
                    || !own_status.is_responsive(),
            };
            // A shard with a write in flight serves no read until its leader answers or is replaced.
            for replica_id in context.barrier.take_replicas_with_silent_leader() {
                if let Some(group) = self.find_group(replica_id) {
                    group.step_driver(|driver| driver.raft.suspect_leader());
                }
            }
            let groups = self.list_groups();
            let mut lags = Vec::new();
            (groups.iter()).for_each(|group| group.handle_tick(tick, &mut lags));
            context.transport.publish_replica_lags(lags);
            self.handle_rejection();
            context
                .watermarks
                .advance_rollback(|| self.has_repaired_logs());
            let is_audit = tick_number == TICKS_PER_AUDIT;
            self.record_intact_replicas(&groups);
            for group in &groups {
                self.refresh_waivers(group);
            }
            if warning_time.elapsed() >= WARNING_INTERVAL {
                warning_time = Instant::now();
                warn_about_awaited_nodes(&self.list_awaited_nodes());
                self.log_awaited_cancellations();
            }
            (context.watermarks).announce_watermark(is_audit, || has_recovering_replica(&groups));
            if tick_number % TICKS_PER_SPEED_CHECK == 0 {
                groups.iter().for_each(Group::yield_to_faster_voter);
            }
            if is_audit {
                self.audit_groups(&groups);
                self.send_backlog_probes();
            }
        }
    }

    /// All groups audit at once, so that their probes share one batch per peer.
    fn audit_groups(&self, groups: &[Group]) {
        let pinning_indexes = self.0.context.wal.get_pinning_groups();
        for group in groups {
            group.step_driver(|driver| driver.raft.audit_peers());
            let pinning_index = pinning_indexes.get(&group.0.member.replica_id);
            group.purge_log(pinning_index.map_or(0, |index| group.request_checkpoint(*index)));
            // The apply loop polls `is_checkpoint_due`.
            group.0.apply_work_available.notify_one();
        }
    }

    async fn stop_groups_when_behind(self) {
        self.wait_for_rollback_detection().await;
        self.list_groups().iter().for_each(Group::stop_driver);
    }
}

fn has_repaired_log(group: &Group) -> bool {
    group.0.driver.lock().raft.get_vote_floor() == Some(LogId::default())
}

fn has_recovering_replica(groups: &[Group]) -> bool {
    groups.iter().any(|group| group.get_status().is_recovering)
}

fn warn_about_awaited_nodes(node_ids: &BTreeSet<NodeId>) {
    if !node_ids.is_empty() {
        let peer_ids: Vec<_> = node_ids.iter().map(|node_id| node_id.0).collect();
        tracing::warn!(
            ?peer_ids,
            "replicas wait for unreachable peers to confirm that this disk is current. Start those \
             peers. If they are lost, follow `liveshard status`"
        );
    }
}
