//! Restores to times before, in and after splits.

use std::time::Duration;

use liveshard_fault_tests::{faulty_store::Fault, *};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::{backups::list_backups, fixture::*, time_restores::*};

impl Fixture {
    async fn begin_split(&self, shard_count: u32) {
        let host = self.cluster.get_host(1);
        let split = host
            .run_request(async move |node| node.split_collection(SOURCE, shard_count, false).await);
        split.await.unwrap();
    }

    /// Writes by id and by filter until the split has switched, and for a second after that.
    async fn write_during_split(&self, shard_count: u32, states: &mut Vec<State>) {
        self.begin_split(shard_count).await;
        let mut remaining_count = 4;
        while remaining_count > 0 {
            let id = 10 + states.len() as u64;
            self.write_keys(id..id + 30, Write::Upsert(id)).await;
            let write = Write::UpdateIf {
                upsert_id: id,
                update_id: id,
            };
            states.push(self.write_and_save(id + 5..id + 20, write).await);
            sleep(Duration::from_millis(200)).await;
            if self.cluster.get_collection(SOURCE).config.shard_count == shard_count {
                remaining_count -= 1;
            }
        }
    }

    /// Around a split, the target can have either number of shards.
    async fn check_restored_points(&self, state: &State) -> u32 {
        let host = self.cluster.choose_host();
        restore_to_time(&host, Some(state.time)).await.unwrap();
        assert_eq!(self.read_points(TARGET).await, state.records);
        self.cluster.wait_for_equal_replicas().await;
        let shard_count = self.cluster.get_collection(TARGET).config.shard_count;
        let deletion = host.run_request(async |node| node.delete_collection(TARGET, false).await);
        deletion.await.unwrap();
        shard_count
    }
}

#[test]
fn window_continues_through_two_splits_without_a_later_backup() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        (stores.iter()).for_each(|store| store.set_fault(Fault::RefusedWrite, "plans"));
        let mut states = vec![fixture.write_and_save(0..40, Write::Upsert(1)).await];
        sleep(ARCHIVE_DELAY).await;
        fixture.write_during_split(4, &mut states).await;
        // The parents are not retired yet.
        let last_state = states.last().unwrap();
        assert_eq!(fixture.check_restored_points(last_state).await, 4);
        wait_until(RECOVERY_TIMEOUT, || {
            fixture.cluster.load_latest_map().splits.is_empty()
        })
        .await;
        fixture.write_during_split(12, &mut states).await;
        let index = FieldSchema {
            field_type: FieldType::Integer,
            tuning: Payload::default(),
        };
        let (host, key) = (fixture.cluster.get_host(0), "upsert_id".parse().unwrap());
        (host.run_request(async |node| node.set_payload_index(SOURCE, key, Some(index)).await))
            .await
            .unwrap();
        let last_state = fixture.write_and_save(0..15, Write::Delete).await;
        fixture.wait_for_windows(1).await;
        sleep(ARCHIVE_DELAY).await;
        assert_eq!(list_backups(&host).await.len(), 1);

        let mut shard_counts = Vec::new();
        for state in &states {
            shard_counts.push(fixture.check_restored_points(state).await);
        }
        shard_counts.dedup();
        assert_eq!(shard_counts, [2, 4, 12]);

        fixture.replace_cluster().await;
        restore_to_time(&host, None).await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await, last_state.records);
        let config = host.run_request(async |node| node.get_collection_config(TARGET).await);
        let config = config.await.unwrap();
        assert_eq!((config.shard_count, config.payload_schema.len()), (12, 1));
    });
}

#[test]
fn split_causes_a_backup_in_the_same_window() {
    run_simulation(2, async |simulation| {
        let fixture = start_scheduled(&simulation, 4).await;
        let mut states = vec![fixture.write_and_save(0..40, Write::Upsert(1)).await];
        fixture.write_during_split(4, &mut states).await;
        fixture.cluster.wait_for_convergence().await;
        fixture.wait_for_windows(1).await;
        let backups = list_backups(&fixture.cluster.get_host(0)).await;
        let shard_counts = Vec::from_iter(backups.iter().map(|backup| backup.shard_count));
        assert_eq!(shard_counts, [2, 4]);
        for state in &states {
            fixture.check_restored_points(state).await;
        }
        let state = fixture.write_and_save(20..60, Write::Upsert(2)).await;
        fixture.check_restore(&state).await;
    });
}

#[test]
fn outage_of_the_store_during_a_cutover_leaves_no_gap() {
    run_simulation(3, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        (stores.iter()).for_each(|store| store.set_fault(Fault::RefusedWrite, ""));
        let mut states = Vec::new();
        fixture.write_during_split(4, &mut states).await;
        sleep(Duration::from_secs(300)).await;
        let split =
            (fixture.cluster).retry_request(|node| async move { node.find_split(SOURCE).await });
        assert!(
            split
                .await
                .unwrap()
                .waits_for
                .unwrap()
                .contains("backup store")
        );
        stores.iter().for_each(|store| store.clear_fault());
        fixture.cluster.wait_for_convergence().await;
        fixture.wait_for_windows(1).await;
        for state in &states {
            fixture.check_restored_points(state).await;
        }
        fixture.check_restore(&first_state).await;
        fixture.check_restore(&fixture.save_state().await).await;
    });
}

#[test]
fn removal_of_a_schedule_waits_for_the_last_segments_of_the_parents() {
    for seed in 1..=4 {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let holds = fixture.hold_failpoints("split.switch");
            fixture.begin_split(4).await;
            wait_for_hit(&holds).await;
            let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            drop(holds);
            let host = fixture.cluster.get_host(0);
            let is_switched = || {
                host.load_map()
                    .unwrap()
                    .resolve_name(SOURCE)
                    .unwrap()
                    .shards
                    .len()
                    == 4
            };
            wait_until(RECOVERY_TIMEOUT, is_switched).await;
            // A parent's upload takes longer than the request would without its wait.
            let holds = fixture.hold_failpoints("archive.write_last_segment");
            let release = async {
                sleep(Duration::from_secs(2)).await;
                drop(holds);
            };
            let deletion =
                host.run_request(async |node| node.delete_collection(SOURCE, false).await);
            let removal = async {
                match seed % 2 {
                    0 => deletion.await.map(drop),
                    _ => set_schedule(&host, None).await,
                }
            };
            tokio::join!(removal, release).0.unwrap();
            fixture.check_restored_points(&state).await;
        });
    }
}

#[test]
fn restore_has_an_index_whose_fence_follows_the_cutover() {
    run_simulation(4, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        (stores.iter()).for_each(|store| store.set_fault(Fault::RefusedWrite, "plans"));
        let switch_holds = fixture.hold_failpoints("split.switch");
        fixture.begin_split(4).await;
        wait_for_hit(&switch_holds).await;
        let proposal_holds = fixture.hold_failpoints("node.propose");
        let _fence_holds = fixture.hold_failpoints("write.complete_fences");
        let index = FieldSchema {
            field_type: FieldType::Integer,
            tuning: Payload::default(),
        };
        let (host, key) = (fixture.cluster.get_host(0), "upsert_id".parse().unwrap());
        let change =
            host.run_request(async |node| node.set_payload_index(SOURCE, key, Some(index)).await);
        let switch = async {
            wait_for_hit(&proposal_holds).await;
            drop(switch_holds);
            sleep(Duration::from_secs(1)).await;
            drop(proposal_holds);
        };
        tokio::join!(change, switch).0.unwrap();
        let state = fixture.save_state().await;
        restore_to_time(&host, Some(state.time)).await.unwrap();
        let config = &fixture.cluster.get_collection(TARGET).config;
        assert_eq!((config.shard_count, config.payload_schema.len()), (4, 1));
    });
}

#[test]
fn late_backup_after_a_split_is_no_fork() {
    run_simulation(5, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let (host, stores) = (
            fixture.cluster.get_host(0),
            fixture.connect_all_hosts().await,
        );
        (stores.iter()).for_each(|store| store.set_fault(Fault::RefusedWrite, "plans"));
        fixture.write_during_split(4, &mut Vec::new()).await;
        for id in 1..=3 {
            fixture.write_keys(0..40, Write::Upsert(id)).await;
            sleep(ARCHIVE_DELAY).await;
        }
        stores.iter().for_each(|store| store.clear_fault());
        sleep(Duration::from_secs(90)).await;
        assert_eq!(list_backups(&host).await.len(), 2);
        let state = fixture.write_and_save(0..40, Write::Upsert(4)).await;
        sleep(2 * ARCHIVE_DELAY).await;
        // The pass of the schedule searches for forks.
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        assert_eq!(fixture.describe_schedule().await.find_problem(), None);
        fixture.replace_cluster().await;
        restore_to_time(&host, None).await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await, state.records);
    });
}
