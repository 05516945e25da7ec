//! The cluster version and the encodings of the map.

use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::{Fixture, create_location};

fn create_version_1_fixture() -> Fixture {
    let mut fixture = Fixture::new(3, 3);
    fixture.map.cluster_version = ClusterVersion::V1;
    fixture.with_collection(2, 3)
}

fn create_upgrade(map: &ShardMap) -> Command {
    Command::RaiseClusterVersion {
        version: ClusterVersion::V2,
        last_node_id: map.get_last_node_id(),
    }
}

#[test]
fn map_of_each_cluster_version_decodes_inside_another_value() {
    let mut fixture = create_version_1_fixture();
    let old_map = fixture.map.clone();
    fixture.run_command(create_upgrade(&old_map));
    assert_eq!(fixture.map.cluster_version, ClusterVersion::V2);
    let value = (old_map, fixture.map, Fixture::new(3, 3).map, 7u8);
    let content = postcard::to_stdvec(&value).unwrap();
    assert_eq!(postcard::from_bytes(&content), Ok(value));
}

#[test]
fn map_of_a_newer_cluster_version_is_refused() {
    let mut map = Fixture::new(1, 1).map;
    map.cluster_version.0 += 1;
    let content = postcard::to_stdvec(&map).unwrap();
    assert!(postcard::from_bytes::<ShardMap>(&content).is_err());
}

#[test]
fn only_the_first_of_a_concurrent_join_and_upgrade_succeeds() {
    for is_join_first in [false, true] {
        let mut fixture = create_version_1_fixture();
        let join = Command::JoinNode(fixture.create_join(create_location(3, 0)));
        let mut commands = [create_upgrade(&fixture.map), join];
        commands.rotate_left(is_join_first.into());
        let [first, second] = commands;
        fixture.run_command(first);
        let result = fixture.try_command(second);
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
}

#[test]
fn recovered_copy_is_recognized_with_the_gap_of_each_release() {
    let mut fixture = Fixture::new(3, 3);
    let (original, [copied_id, lost_id]) = (fixture.map.clone(), [1, 2].map(NodeId));
    fixture.map =
        create_recovered_map(&original, copied_id, &[lost_id], &Default::default()).unwrap();
    assert!(fixture.map.may_be_recovered_copy(&original, copied_id));

    // The gap of releases 0.1.0 and 0.2.0.
    fixture.map.version.0 = original.version.0 + 1_000_000_000;
    fixture.run_command(Command::SetNodeLocation {
        node_id: copied_id,
        location: create_location(9, 0),
    });
    for node_id in [copied_id, lost_id] {
        assert!(fixture.map.may_be_recovered_copy(&original, node_id));
    }
}

#[test]
fn repeated_recoveries_of_different_founders_share_no_range_of_ids() {
    let mut range_indexes = std::collections::BTreeSet::new();
    let original = Fixture::new(9, 3).map;
    for &founder_id in original.nodes.keys() {
        let mut map = original.clone();
        for _ in 0..140 {
            let next_map =
                create_recovered_map(&map, founder_id, &[], &Default::default()).unwrap();
            assert!(next_map.may_be_recovered_copy(&map, founder_id));
            map = next_map;
            assert!(range_indexes.insert(map.get_last_node_id().0 / 1_000_000_000_000));
        }
        assert!(map.version.0 < 1 << 53);
    }
}
