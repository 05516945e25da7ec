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

fn recover_map(map: &ShardMap, recovery_id: u64) -> ShardMap {
    let recovery_id = liveshard_model::RecoveryId(recovery_id);
    create_recovered_map(map, NodeId(1), &[], &Default::default(), recovery_id).unwrap()
}

#[test]
fn recovery_is_recognized_with_the_gap_of_each_release_and_a_skip_is_not() {
    for cluster_version in [ClusterVersion::V3, ClusterVersion::V4] {
        let mut fixture = Fixture::new(3, 3);
        fixture.map.cluster_version = cluster_version;
        let original = fixture.map.clone();
        let mut recovered = recover_map(&original, 7);
        assert!(recovered.is_recovered_from(&original));
        // The gap of releases 0.1.0 and 0.2.0.
        recovered.version.0 = original.version.0 + 1_000_000_000;
        assert!(recovered.is_recovered_from(&original));

        let skip = Command::SkipVersions(original.version);
        let skipped = liveshard_shard_map::apply_command(&original, &skip).unwrap();
        assert!(!skipped.is_recovered_from(&original));
    }
}

#[test]
fn recoveries_at_cluster_version_3_diverge_after_the_upgrade() {
    let [first, second] = [7, 8].map(|recovery_id| {
        let mut fixture = Fixture::new(3, 3);
        fixture.map.cluster_version = ClusterVersion::V3;
        fixture.map = recover_map(&fixture.map, recovery_id);
        assert_eq!(fixture.map.recovery_history, Default::default());
        fixture.run_command(Command::RaiseClusterVersion {
            version: ClusterVersion::V4,
            last_node_id: fixture.map.get_last_node_id(),
        });
        fixture.map.recovery_history
    });
    assert!(first.diverges_from(&second));
}

#[test]
fn recoveries_of_one_map_share_none_of_their_first_million_ids() {
    let original = Fixture::new(3, 3).map;
    let recovery_ids = (0..200u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mut first_ids =
        Vec::from_iter(recovery_ids.map(|id| recover_map(&original, id).get_last_node_id().0));
    first_ids.sort();
    assert!(first_ids[0] > 1_000_000_000_000);
    assert!(first_ids.is_sorted_by(|lower, upper| upper - lower > 1_000_000));
}

#[test]
fn ids_fit_in_53_bits_after_140_recoveries_with_the_largest_gap() {
    let map = (0..140).fold(Fixture::new(3, 3).map, |map, _| {
        let next_map = recover_map(&map, 62_999);
        assert!(next_map.is_recovered_from(&map));
        next_map
    });
    assert!(map.version.0 < 1 << 53);
}
