//! How splits interact with the other commands.

use std::collections::BTreeMap;

use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::*;

/// Returns a split of two shards into six, after `step_count` of its decision, switch and retirement.
fn create_split(step_count: usize) -> (Fixture, Split) {
    let mut fixture = Fixture::new(4, 4).with_collection(2, 3);
    let (collection_id, shard_count) = (fixture.get_shard(0).key.collection_id, 6);
    let id = fixture.run_command(
        SplitCommand::Begin {
            collection_id,
            shard_count,
        }
        .into(),
    );
    let split = Split::clone(&fixture.map.splits[&id]);
    let founders = split.founders.clone();
    let commands = [
        SplitCommand::Decide { id, founders },
        SplitCommand::Switch(id),
        SplitCommand::Retire(id),
    ];
    for command in commands.into_iter().take(step_count) {
        fixture.run_command(command.into());
    }
    (fixture, split)
}

#[test]
fn children_partition_the_hash_range_of_their_parent_on_its_nodes() {
    let (fixture, split) = create_split(2);
    let [parent, child] = [split.parent_id, split.child_id].map(|id| &fixture.map.collections[&id]);
    assert_eq!(fixture.map.resolve_name(&parent.name), Some(child));
    assert_eq!(child.get_lineage_id(), parent.id);
    for (shard, children) in parent.shards.iter().zip(child.shards.chunks(3)) {
        assert_eq!(shard.first_hash, children[0].first_hash);
        assert!(
            children
                .iter()
                .all(|child| child.list_node_ids() == shard.list_node_ids())
        );
    }
}

#[test]
fn hidden_collection_refuses_changes_that_clients_would_not_see() {
    for step_count in [1, 2] {
        let (mut fixture, split) = create_split(step_count);
        for collection_id in [split.parent_id, split.child_id] {
            let (key, schema) = ("key".parse().unwrap(), None);
            let result = fixture.try_command(Command::SetPayloadIndex {
                collection_id,
                key,
                schema,
            });
            assert_eq!(
                result.is_err(),
                (collection_id == split.parent_id) == (step_count == 2)
            );
        }
    }
}

#[test]
fn switch_ends_an_unfinished_vector_addition_and_a_pending_deletion() {
    let (mut fixture, split) = create_split(1);
    let (collection_id, name) = (
        split.parent_id,
        fixture.map.collections[&split.parent_id].name.clone(),
    );
    let command = VectorCommand {
        vector_name: "pending".into(),
        action: VectorAction::Prepare(VectorParams::from_dense(2, Distance::Dot)),
    };
    fixture.run_command(Command::Vector(collection_id, Tagged(command)));
    let rebind_version = fixture.run_command(Command::BeginRebind {
        names: vec![name.clone()],
    });
    fixture.run_command(SplitCommand::Switch(split.id).into());
    for collection_id in [split.parent_id, split.child_id] {
        assert!(
            fixture
                .try_command(Command::DeleteCollection {
                    collection_id,
                    rebind_version
                })
                .is_err()
        );
    }
    assert!(
        !fixture
            .map
            .resolve_name(&name)
            .unwrap()
            .get_shard_vectors()
            .contains_key("pending")
    );
}

#[test]
fn rebuild_replaces_founders_before_the_decision_and_skips_the_parent_after_it() {
    let (mut fixture, split) = create_split(0);
    let lost_id = split.founders[0][0].node_id;
    fixture.set_downtime(lost_id, std::time::Duration::MAX);
    fixture.run_until_idle();
    let (id, founders) = (split.id, split.founders.clone());
    assert!(
        fixture
            .try_command(SplitCommand::Decide { id, founders }.into())
            .is_err()
    );
    assert!(
        fixture
            .map
            .is_replica_retired(split.founders[0][0].replica_id)
    );
    assert_eq!(
        fixture.map.splits[&id].founders[0][1..],
        split.founders[0][1..]
    );

    let (mut fixture, split) = create_split(1);
    fixture.set_downtime(lost_id, std::time::Duration::MAX);
    fixture.run_controller();
    let collection_ids = fixture
        .map
        .iter_transfers()
        .map(|transfer| transfer.global_shard_id.collection_id);
    assert_eq!(
        std::collections::BTreeSet::from_iter(collection_ids),
        [split.child_id].into()
    );
}

#[test]
fn metadata_recovery_cancels_an_undecided_split_and_switches_a_decided_one() {
    for step_count in [0, 1] {
        let (fixture, split) = create_split(step_count);
        let map = create_recovered_map(
            &fixture.map,
            NodeId(1),
            &[],
            &BTreeMap::new(),
            RecoveryId(7),
        )
        .unwrap();
        let stage = map.splits.get(&split.id).map(|split| split.stage);
        let switched_version = map.version;
        assert_eq!(
            stage,
            (step_count == 1).then_some(SplitStage::Finishing { switched_version })
        );
        assert_eq!(
            map.find_cancelled_split(split.parent_id).is_some(),
            step_count == 0
        );
    }
}

#[test]
fn parent_is_redundant_only_while_its_children_have_their_writes() {
    let (fixture, split) = create_split(0);
    let parent = fixture.get_shard(0);
    let origin = fixture
        .map
        .describe_origin(parent.key, parent.replicas[0])
        .unwrap();
    let (mut fixture, _) = create_split(3);
    assert!(fixture.map.proves_redundancy(&origin, false));
    assert!(!fixture.map.proves_redundancy(&origin, true));
    assert!(fixture.map.lacks_majority(parent.key, |_| false));
    fixture.run_command(Command::RecoverShard {
        expected_shard: fixture.map.collections[&split.child_id].shards[2].clone(),
        source: RecoverySource::Empty(NodeId(1)),
    });
    assert!(!fixture.map.proves_redundancy(&origin, false));
    assert!(fixture.map.has_recreated_shard(&origin));

    let (collection_id, shard_count) = (split.child_id, 12);
    let id = fixture.run_command(
        SplitCommand::Begin {
            collection_id,
            shard_count,
        }
        .into(),
    );
    let founders = fixture.map.splits[&id].founders.clone();
    for command in [
        SplitCommand::Decide { id, founders },
        SplitCommand::Switch(id),
        SplitCommand::Retire(id),
    ] {
        fixture.run_command(command.into());
    }
    assert!(!fixture.map.proves_redundancy(&origin, false));
}
