use std::sync::Arc;

use liveshard_model::{CollectionId, GlobalShardId, MapVersion, NodeId, ReplicaId, ShardId};
use liveshard_replication::{Configuration, Origin};
use liveshard_shard_map::{Transfer, TransferCause, TransferOutcome};

use super::*;

const TRANSFER_ID: TransferId = TransferId(7);
const REMOVED: Replica = create_replica(1);
const RETAINED: Replica = create_replica(2);
const ADDED: Replica = create_replica(3);

const fn create_replica(id: u64) -> Replica {
    Replica {
        replica_id: ReplicaId(id),
        node_id: NodeId(id),
    }
}

fn create_shard(added: Option<Replica>) -> Shard {
    let key = GlobalShardId {
        collection_id: CollectionId(1),
        shard_id: ShardId(0),
    };
    Shard {
        key,
        first_hash: 0,
        replicas: vec![REMOVED, RETAINED],
        founding_replicas: vec![REMOVED, RETAINED],
        restored_version: None,
        replica_count_override: None,
        pinned_node_ids: Default::default(),
        transfer: Some(Transfer {
            id: TRANSFER_ID,
            global_shard_id: key,
            started_version: MapVersion(5),
            old_replicas: vec![REMOVED, RETAINED],
            added,
            removed: Some(REMOVED),
            source_node_id: None,
            cause: TransferCause::Operator,
            stage: TransferStage::Running,
        }),
    }
}

/// Returns the steps of all members, each of which has applied `stage`.
fn plan_all_steps(shard: &Shard, leader: Replica, stage: Option<Stage>) -> Vec<(Replica, Step)> {
    let origin = stage.map(|stage| Origin {
        transfer_id: TRANSFER_ID,
        map_version: MapVersion(5),
        stage,
    });
    let steps = shard.iter_members().filter_map(|replica| {
        let status = GroupStatus {
            is_leader: replica == leader,
            has_caught_up: true,
            applied_configuration: Arc::new(Configuration {
                origin,
                ..Configuration::default()
            }),
            ..GroupStatus::default()
        };
        Some((replica, plan_step(shard, to_member(replica), &status)?))
    });
    steps.collect()
}

fn create_change(step: ChangeStep) -> Step {
    Step::ChangeConfiguration(Change {
        transfer_id: TRANSFER_ID,
        map_version: MapVersion(5),
        step,
    })
}

#[test]
fn only_the_target_completes_a_move() {
    let shard = create_shard(Some(ADDED));
    let add_learner = create_change(ChangeStep::AddLearners(to_members(&[ADDED])));
    assert_eq!(
        plan_all_steps(&shard, REMOVED, None),
        [(REMOVED, add_learner)]
    );
    let enter_joint = create_change(ChangeStep::EnterJoint(to_members(&[ADDED, RETAINED])));
    assert_eq!(
        plan_all_steps(&shard, REMOVED, Some(Stage::Learner)),
        [(REMOVED, enter_joint)]
    );
    let complete = Step::AdvanceTransfer(TRANSFER_ID, TransferEvent::Complete);
    assert_eq!(
        plan_all_steps(&shard, REMOVED, Some(Stage::Joint)),
        [(ADDED, complete)]
    );
    assert_eq!(plan_all_steps(&shard, REMOVED, Some(Stage::Finished)), []);
}

#[test]
fn the_leader_completes_a_drop() {
    let shard = create_shard(None);
    let enter_joint = create_change(ChangeStep::EnterJoint(to_members(&[RETAINED])));
    assert_eq!(
        plan_all_steps(&shard, RETAINED, None),
        [(RETAINED, enter_joint)]
    );
    let complete = Step::AdvanceTransfer(TRANSFER_ID, TransferEvent::Complete);
    assert_eq!(
        plan_all_steps(&shard, RETAINED, Some(Stage::Joint)),
        [(RETAINED, complete)]
    );
}

#[test]
fn only_a_remaining_leader_retires_a_finished_transfer() {
    let mut shard = create_shard(Some(ADDED));
    shard.replicas = vec![ADDED, RETAINED];
    shard.transfer.as_mut().unwrap().stage = TransferStage::Finishing {
        outcome: TransferOutcome::Completed,
        decided_version: MapVersion(6),
    };
    assert_eq!(plan_all_steps(&shard, ADDED, Some(Stage::Joint)), []);
    assert_eq!(plan_all_steps(&shard, REMOVED, Some(Stage::Finished)), []);
    let retire = Step::AdvanceTransfer(TRANSFER_ID, TransferEvent::Retire);
    assert_eq!(
        plan_all_steps(&shard, ADDED, Some(Stage::Finished)),
        [(ADDED, retire)]
    );
}
