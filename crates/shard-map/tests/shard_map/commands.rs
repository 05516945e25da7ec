use std::sync::Arc;

use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;
use serde_json::json;

use crate::fixture::*;

fn bind_alias(collection_name: &str, rebind_version: Option<MapVersion>) -> Command {
    let alias = Alias {
        alias_name: "live".into(),
        collection_name: collection_name.into(),
    };
    Command::UpdateAliases {
        operations: vec![AliasOperation::Create(alias)],
        rebind_version,
    }
}

fn begin_rebind(fixture: &mut Fixture) -> MapVersion {
    fixture.run_command(Command::BeginRebind {
        names: vec!["live".into()],
    })
}

fn create_aliased_fixture() -> Fixture {
    let mut fixture = Fixture::new(3, 1).with_collection(4, 2);
    fixture.create_collection("next", 1, 1);
    fixture.run_command(bind_alias("products", None));
    fixture
}

fn start_drop(fixture: &mut Fixture) -> Transfer {
    let node_id = fixture.get_shard(0).replicas[0].node_id;
    fixture
        .request_operation(0, ShardOperation::DropReplica { node_id })
        .unwrap();
    fixture.run_controller();
    fixture.get_shard(0).transfer.unwrap()
}

#[test]
fn points_spread_evenly_over_shards() {
    let fixture = Fixture::new(1, 1).with_collection(7, 1);
    let collection = fixture.map.resolve_name("products").unwrap();
    let counts = (0..70_000).counts_by(|id| collection.route_point(PointId::Integer(id)).key);
    assert_eq!(counts.len(), 7);
    assert!(counts.values().all(|count| (9_500..10_500).contains(count)));
}

#[test]
fn versions_share_unchanged_structure() {
    let mut fixture = create_aliased_fixture();
    let old_map = fixture.map.clone();
    start_drop(&mut fixture);
    let is_shared = (old_map.iter_shards().zip(fixture.map.iter_shards()))
        .map(|(old, new)| Arc::ptr_eq(old, new));
    assert_eq!(is_shared.collect_vec(), [false, true, true, true, true]);
    assert_eq!(old_map.iter_transfers().count(), 0);
}

#[test]
fn a_transfer_is_decided_once_and_then_retired() {
    let mut fixture = create_aliased_fixture();
    let transfer = start_drop(&mut fixture);
    let removed_id = transfer.removed.unwrap().replica_id;
    fixture
        .advance_transfer(&transfer, TransferEvent::Retire)
        .unwrap_err();
    fixture
        .advance_transfer(&transfer, TransferEvent::Complete)
        .unwrap();
    let abort = TransferEvent::Abort {
        reason: "late".into(),
    };
    fixture.advance_transfer(&transfer, abort).unwrap_err();
    assert!(!fixture.map.is_replica_retired(removed_id));
    assert_eq!(fixture.map.iter_transfers().count(), 1);

    fixture
        .advance_transfer(&transfer, TransferEvent::Retire)
        .unwrap();
    assert!(fixture.map.is_replica_retired(removed_id));
    assert_eq!(fixture.map.iter_transfers().count(), 0);
    assert!(!fixture.map.is_replica_retired(ReplicaId(1000)));
    let late_result = fixture.advance_transfer(&transfer, TransferEvent::Complete);
    assert!(matches!(late_result, Err(Error::NotFound(_))));
}

#[test]
fn rebinding_an_alias_requires_a_pending_rebind() {
    let mut fixture = create_aliased_fixture();
    fixture.try_command(bind_alias("next", None)).unwrap_err();
    let rebind_version = begin_rebind(&mut fixture);
    assert!(fixture.map.is_rebind_pending(CollectionId(1)));
    fixture.run_command(Command::AbortRebind { rebind_version });
    fixture
        .try_command(bind_alias("next", Some(rebind_version)))
        .unwrap_err();

    let [first_version, second_version] = [(); 2].map(|()| begin_rebind(&mut fixture));
    fixture.run_command(bind_alias("next", Some(first_version)));
    // The second rebind has not fenced `next`.
    fixture
        .try_command(bind_alias("products", Some(second_version)))
        .unwrap_err();
    assert_eq!(fixture.map.resolve_name("live").unwrap().name, "next");
}

#[test]
fn deleting_a_collection_deletes_its_aliases_and_never_reuses_its_id() {
    let mut fixture = create_aliased_fixture();
    let rebind_version = begin_rebind(&mut fixture);
    fixture.run_command(Command::DeleteCollection {
        collection_id: CollectionId(1),
        rebind_version,
    });
    assert_eq!(fixture.map.list_aliases(), []);
    assert!(fixture.map.pending_rebinds.is_empty());
    fixture.create_collection("products", 1, 1);
    assert_eq!(
        fixture.map.resolve_name("products").unwrap().id,
        CollectionId(3)
    );
}

#[test]
fn invalid_collections_are_rejected() {
    let mut fixture = create_aliased_fixture();
    for name in ["products", "live"] {
        let command = fixture
            .get_planner()
            .plan_collection(name, create_request(1, 1));
        let error = fixture.try_command(command.unwrap()).unwrap_err();
        assert!(matches!(error, Error::AlreadyExists(text) if text.contains("already exists!")));
    }
    for request in [
        create_request(0, 1),
        create_request(u32::MAX, 1),
        create_request(1, 0),
    ] {
        let result = fixture.get_planner().plan_collection("other", request);
        assert!(matches!(result, Err(Error::OutOfRange(_))));
    }
}

#[test]
fn tuning_patches_merge() {
    let mut fixture = create_aliased_fixture();
    let collection_id = CollectionId(1);
    for patch in [
        json!({"hnsw": {"m": 8, "ef": 9}}),
        json!({"hnsw": {"m": null}}),
    ] {
        let tuning_patch = Payload::from_object(patch.as_object().unwrap());
        let update = UpdateCollection {
            replication_factor: None,
            tuning_patch,
        };
        fixture.run_command(Command::UpdateCollection {
            collection_id,
            update,
        });
    }
    let tuning = &fixture.map.collections[&collection_id].config.tuning;
    assert_eq!(tuning.as_bytes(), br#"{"hnsw":{"ef":9}}"#);
}

#[test]
fn only_one_of_two_concurrent_codebooks_is_set() {
    let mut fixture = create_aliased_fixture();
    let results = [b"first", b"other"].map(|content| {
        fixture.try_command(Command::SetCodebook {
            collection_id: CollectionId(1),
            vector_name: Default::default(),
            expected_hash: None,
            codebook: CodebookInfo {
                hash: ContentHash::from_content(content),
                byte_count: 5,
                trained_vector_count: 1,
                source_node_id: NodeId(1),
            },
        })
    });
    assert!(matches!(results, [Ok(_), Err(Error::AlreadyExists(_))]));
}

#[test]
fn alias_that_returns_to_its_collection_has_another_binding() {
    let mut fixture = create_aliased_fixture();
    let mut bindings = vec![fixture.map.find_name_binding("live")];
    let rebind_version = begin_rebind(&mut fixture);
    bindings.push(fixture.map.find_name_binding("live"));
    fixture.run_command(bind_alias("next", Some(rebind_version)));
    let rebind_version = begin_rebind(&mut fixture);
    fixture.run_command(bind_alias("products", Some(rebind_version)));
    assert!(!bindings.contains(&fixture.map.find_name_binding("live")));
}
