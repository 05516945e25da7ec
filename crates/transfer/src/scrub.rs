//! Verifies each file of the node once per interval. See `journal/decisions/corruption-repair.md`.

use std::{sync::Arc, time::Duration};

use liveshard_model::ContentHash;
use liveshard_runtime::BulkClass;

use crate::{context::Context, scrub_schedule::Schedule, snapshot_scrub::scrub_snapshot};

/// The loops are concurrent, so a large snapshot does not delay the files of the replicas.
pub(crate) async fn scrub_files(context: Arc<Context>, interval: Duration) {
    tokio::join!(
        scrub_replicas(&context, interval),
        context.cluster.scrub_metadata_checkpoint(interval),
        scrub_snapshots(&context, interval)
    );
}

/// The id of a snapshot determines the time of all its files, so its manifests are read once.
async fn scrub_snapshots(context: &Context, interval: Duration) {
    let mut schedule = Schedule::load_file(context, "snapshot-scrub", interval).await;
    loop {
        schedule.wait_for_step().await;
        let snapshots = context.cluster.load_map().snapshots.clone();
        schedule.set_cursor_ids(snapshots.keys().map(|id| id.0));
        for (id, snapshot) in snapshots {
            let is_due = schedule.advance_cursor(id.0);
            if let Some(publication) = &snapshot.publication
                && is_due(ContentHash::from_content(&id.0.to_le_bytes()))
            {
                scrub_snapshot(context, id, publication).await;
            }
        }
    }
}

async fn scrub_replicas(context: &Context, interval: Duration) {
    let mut schedule = Schedule::load_file(context, "replica-scrub", interval).await;
    loop {
        schedule.wait_for_step().await;
        let (mut files, mut manifest_keys) = (Vec::new(), Vec::new());
        // The map also has the replicas that are not open yet.
        schedule.set_cursor_ids(
            (context
                .cluster
                .load_map()
                .iter_node_members(context.cluster.get_node_id()))
            .map(|(.., member)| member.replica_id.0),
        );
        for (&key, replica) in context.table.load().iter() {
            let replica_id = replica.get_group().get_member().replica_id;
            let is_due = schedule.advance_cursor(replica_id.0);
            let stored_files = replica.get_store().list_files();
            let due_files = (stored_files.iter()).filter(|file| is_due(file.get_descriptor().hash));
            files.extend(due_files.map(Arc::downgrade));
            // The manifest has no content name, so the replica id determines its time.
            if is_due(ContentHash::from_content(&replica_id.0.to_le_bytes())) {
                manifest_keys.push(key);
            }
        }
        for global_shard_id in manifest_keys {
            if let Some(replica) = context.find_replica(global_shard_id)
                && let Err(error) = replica.get_store().scrub_manifest().await
            {
                tracing::warn!(shard_key = %global_shard_id, %error, "rewriting a corrupt manifest");
            }
        }
        for file in files {
            if let Some(file) = file.upgrade()
                && let Err(error) = file.verify_content(BulkClass::Scrub).await
            {
                tracing::warn!(%error, "the scrub found an unreadable file");
            }
        }

        let store = context.storage.get_codebook_store();
        for codebook in store.list_codebooks() {
            if (schedule.is_due_in_step(codebook.get_hash()) || codebook.get_file().is_suspect())
                && let Err(error) = store.scrub_codebook(codebook).await
            {
                tracing::warn!(%error, "cannot repair a codebook file");
            }
        }
    }
}
