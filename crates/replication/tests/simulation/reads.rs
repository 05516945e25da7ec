//! The read barrier.

use std::time::Duration;

use futures::future::join_all;
use liveshard_simulator::{DiskOperation, run_simulation};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, TIMEOUT, run_cluster_test};

#[test]
fn a_follower_serves_a_write_that_its_disk_has_not_synced() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.nodes[2]
            .get_disk()
            .hold_operation(DiskOperation::Sync);
        cluster.append_value(0, 7).await.unwrap();
        assert_eq!(cluster.read_values(2).await, Ok(vec![7]));
        let progress = cluster.get_replica(2).group.get_progress();
        assert!(
            progress.durable_index < progress.applied_index,
            "{progress:?}"
        );
    });
}

#[test]
fn f23_a_resumed_leader_serves_no_stale_read() {
    for voter_count in [3, 5] {
        run_cluster_test(voter_count, voter_count, async |cluster| {
            // With five voters, a follower is paused too, and still confirms the old term.
            let (minority, majority) = [0, 1, 2, 3, 4][..voter_count].split_at(voter_count / 2);
            cluster.append_value(0, 1).await.unwrap();
            let overwrite_and_resume = async {
                sleep(Duration::from_millis(1)).await;
                minority
                    .iter()
                    .for_each(|index| cluster.nodes[*index].pause_process());
                let leader = cluster.wait_for_leader(majority).await;
                cluster.append_value(leader, 2).await.unwrap();
                let paused_nodes = &cluster.nodes[..minority.len()];
                cluster.simulation.get_network().isolate_nodes(paused_nodes);
                paused_nodes.iter().for_each(|node| node.resume_process());
                assert!(cluster.get_status(0).is_leader);
                join_all(minority.iter().map(|index| cluster.read_values(*index))).await
            };
            let (_, outcomes) = tokio::join!(cluster.read_values(0), overwrite_and_resume);
            assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");

            cluster.simulation.get_network().heal_partitions();
            sleep(TIMEOUT).await;
            assert_eq!(cluster.read_values(0).await, Ok(vec![1, 2]));
        });
    }
}

#[test]
fn a_silent_follower_does_not_delay_reads_until_its_failure_is_detected() {
    for silent_index in [1, 2] {
        run_cluster_test(3, 3, async |cluster| {
            cluster.nodes[silent_index].pause_process();
            let start_time = Instant::now();
            assert_eq!(cluster.read_values(0).await, Ok(vec![]));
            assert!(start_time.elapsed() < Duration::from_millis(50));
        });
    }
}

#[test]
fn a_silent_leader_does_not_delay_reads_until_its_failure_is_detected() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.append_value(0, 7).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        cluster.nodes[0].pause_process();
        let (start_time, term) = (Instant::now(), cluster.get_status(1).term);
        assert_eq!(cluster.read_values(1).await, Ok(vec![7]));
        assert!(start_time.elapsed() < Duration::from_millis(50));
        assert_eq!(cluster.get_status(1).term, term);
    });
}

#[test]
fn a_read_without_the_leader_sees_a_write_whose_commit_was_not_announced() {
    run_cluster_test(3, 3, async |cluster| {
        let network = cluster.simulation.get_network();
        let block_announcement = async {
            let last_index = cluster.get_replica(1).group.get_progress().last_index;
            while cluster.get_replica(1).group.get_progress().last_index == last_index {
                sleep(Duration::from_millis(1)).await;
            }
            (1..3).for_each(|index| network.block_link(&cluster.nodes[0], &cluster.nodes[index]));
        };
        cluster
            .nodes
            .iter()
            .for_each(|node| node.get_disk().set_sync_latency_ms(20..=20));
        let (_, outcome) = tokio::join!(block_announcement, cluster.append_value(0, 7));
        outcome.unwrap();
        let progress = cluster.get_replica(1).group.get_progress();
        assert!(progress.commit_index < progress.last_index, "{progress:?}");
        assert_eq!(cluster.read_values(1).await, Ok(vec![7]));
    });
}

#[test]
fn reads_behind_an_uncommitted_write_replace_a_silent_leader_before_heartbeats_fail() {
    run_cluster_test(3, 3, async |cluster| {
        (cluster.nodes.iter()).for_each(|node| node.get_disk().set_sync_latency_ms(10..=10));
        let pause_and_read = async {
            sleep(Duration::from_millis(5)).await;
            cluster.nodes[0].pause_process();
            let start_time = Instant::now();
            let outcomes = join_all([1, 2].map(|index| cluster.read_values(index))).await;
            assert_eq!(outcomes, [Ok(vec![7]), Ok(vec![7])]);
            assert!(start_time.elapsed() < Duration::from_millis(250));
            cluster.nodes[0].resume_process();
        };
        let _ = tokio::join!(cluster.append_value(0, 7), pause_and_read);
    });
}

#[test]
fn one_follower_that_suspects_the_leader_causes_no_election() {
    run_cluster_test(3, 3, async |cluster| {
        let (network, term) = (cluster.simulation.get_network(), cluster.get_status(0).term);
        network.set_link_latency_ms(&cluster.nodes[0], &cluster.nodes[1], 200..=200);
        for value in 0..5 {
            cluster.append_value(0, value).await.unwrap();
            assert_eq!(cluster.read_values(1).await, Ok((0..=value).collect()));
        }
        assert_eq!(
            [0, 1, 2].map(|index| cluster.get_status(index).term),
            [term; 3]
        );
    });
}

#[test]
fn a_barrier_over_many_groups_takes_one_round_trip_and_is_shared_by_concurrent_reads() {
    const GROUP_COUNT: usize = 30;
    const LATENCY_MS: u64 = 1;
    for node_count in [3, 5] {
        run_simulation(0, async |simulation| {
            let list_founders = |group_index| {
                (0..node_count)
                    .map(|rank| (group_index + rank) % node_count)
                    .collect()
            };
            let cluster = Cluster::start(
                simulation,
                node_count,
                (0..GROUP_COUNT).map(list_founders).collect(),
            )
            .await;
            let replicas: Vec<_> = (0..GROUP_COUNT)
                .map(|index| cluster.get_group_replica(index, 0))
                .collect();
            let groups: Vec<_> = replicas.iter().map(|replica| &replica.group).collect();
            let (replication, network) =
                (cluster.get_replication(0), cluster.simulation.get_network());
            let measure_reads = async |read_count| {
                let (start_time, start_bytes) = (Instant::now(), network.get_sent_bytes());
                let reads = (0..read_count)
                    .map(|_| replication.wait_for_read_barrier(&groups, start_time + TIMEOUT));
                assert!(join_all(reads).await.concat().iter().all(Result::is_ok));
                (start_time.elapsed(), network.get_sent_bytes() - start_bytes)
            };
            network.set_latency_ms(LATENCY_MS..=LATENCY_MS);
            // The first read opens the connections.
            measure_reads(1).await;
            sleep(Duration::from_millis(100)).await;

            let (duration, single_read_bytes) = measure_reads(1).await;
            assert_eq!(duration, Duration::from_millis(2 * LATENCY_MS));
            let (_, concurrent_read_bytes) = measure_reads(200).await;
            assert!(
                concurrent_read_bytes < 3 * single_read_bytes,
                "{concurrent_read_bytes} and {single_read_bytes}"
            );
        });
    }
}

/// Node `i` leads group `i`, and node 0 reads. Either other node can be the one that it asks.
#[test]
fn a_barrier_asks_one_peer_unless_that_peer_has_a_later_write() {
    let mut idle_durations = Vec::new();
    for slow_index in [1, 2] {
        run_simulation(0, async |simulation| {
            let founders = vec![vec![0, 1, 2], vec![1, 2, 0], vec![2, 0, 1]];
            let cluster = Cluster::start(simulation, 3, founders).await;
            let replicas = [0, 1, 2].map(|index| cluster.get_group_replica(index, 0));
            let groups = replicas.each_ref().map(|replica| &replica.group);
            let (replication, network) =
                (cluster.get_replication(0), cluster.simulation.get_network());
            let measure_read = async || {
                let start_time = Instant::now();
                let outcomes = replication.wait_for_read_barrier(&groups, start_time + TIMEOUT);
                assert_eq!(outcomes.await, [Ok(()); 3]);
                start_time.elapsed().as_millis()
            };
            let delay_slow_node = |latency_ms| {
                let (source, target) = (&cluster.nodes[slow_index], &cluster.nodes[0]);
                network.set_link_latency_ms(source, target, latency_ms..=latency_ms);
            };
            network.set_latency_ms(1..=1);
            // These reads open the connections, and end the backoff that this causes.
            for _ in 0..50 {
                measure_read().await;
            }
            delay_slow_node(3);
            idle_durations.push(measure_read().await);

            delay_slow_node(100);
            let leader = cluster.get_group_replica(slow_index, slow_index);
            leader.append_value(None, 7).await.unwrap().unwrap();
            let written_index = leader.group.get_progress().applied_index;
            assert!(groups[slow_index].get_progress().last_index < written_index);
            measure_read().await;
            assert!(groups[slow_index].get_progress().applied_index >= written_index);
        });
    }
    idle_durations.sort();
    assert_eq!(idle_durations, [2, 4]);
}

#[test]
fn a_barrier_avoids_a_slow_voter_and_tries_it_again_later() {
    // Node 0 leads. Round trips of 4 ms are too short for a retry.
    for (reader_index, voter_indexes) in [(0, [1, 2]), (0, [2, 1]), (1, [0, 2])] {
        run_cluster_test(3, 3, async |cluster| {
            let (network, reader) = (
                cluster.simulation.get_network(),
                &cluster.nodes[reader_index],
            );
            cluster.append_value(0, 7).await.unwrap();
            for slow_index in voter_indexes {
                for index in voter_indexes {
                    let latency_ms = if index == slow_index { 2 } else { 0 };
                    let voter = &cluster.nodes[index];
                    network.set_link_latency_ms(reader, voter, latency_ms..=latency_ms);
                    network.set_link_latency_ms(voter, reader, latency_ms..=latency_ms);
                }
                let mut slow_read_count = 0;
                for read_index in 0..300 {
                    sleep(Duration::from_millis(50)).await;
                    let start_time = Instant::now();
                    assert_eq!(cluster.read_values(reader_index).await, Ok(vec![7]));
                    let is_slow = start_time.elapsed() >= Duration::from_millis(4);
                    slow_read_count += usize::from(read_index >= 200 && is_slow);
                }
                assert!(
                    slow_read_count <= 10,
                    "{slow_read_count} with node {slow_index}"
                );
            }
        });
    }
}

/// Without pacing, round trips of 4 ms give 250 requests per second.
#[test]
fn continuous_reads_on_a_slow_network_ask_one_peer_every_8_ms() {
    for reader_index in [0, 1] {
        run_cluster_test(3, 3, async |cluster| {
            let network = cluster.simulation.get_network();
            network.set_latency_ms(2..=2);
            let count_socket_writes = async |read_count| {
                let initial_count = network.get_write_count();
                let reads = (0..read_count).map(async |index| {
                    sleep(Duration::from_millis(index)).await;
                    let start_time = Instant::now();
                    assert_eq!(cluster.read_values(reader_index).await, Ok(vec![]));
                    assert!(start_time.elapsed() <= Duration::from_millis(20));
                });
                tokio::join!(join_all(reads), sleep(Duration::from_secs(1)));
                network.get_write_count() - initial_count
            };
            count_socket_writes(1000).await;
            let write_count = count_socket_writes(1000).await - count_socket_writes(0).await;
            assert!(write_count < 2 * 140, "{write_count}");
        });
    }
}

const SLOW_ROUND_TRIP: Duration = Duration::from_millis(40);

/// Leaves node 0 with one live peer, which is `SLOW_ROUND_TRIP` away.
async fn leave_one_slow_peer(cluster: &Cluster) {
    cluster.append_value(0, 7).await.unwrap();
    cluster.nodes[2].kill_process();
    let latency_ms = SLOW_ROUND_TRIP.as_millis() as u64 / 2;
    (cluster.simulation.get_network()).set_latency_ms(latency_ms..=latency_ms);
    for _ in 0..3 {
        sleep(Duration::from_millis(500)).await;
        cluster.read_values(0).await.unwrap();
    }
}

#[test]
fn a_slow_peer_gets_four_requests_per_round_trip() {
    run_cluster_test(3, 3, async |cluster| {
        leave_one_slow_peer(cluster).await;
        let network = cluster.simulation.get_network();
        let count_sent_bytes = async |read_count, interval| {
            let start_bytes = network.get_sent_bytes();
            let reads = (0..read_count).map(async |index| {
                sleep(interval * index).await;
                let start_time = Instant::now();
                assert_eq!(cluster.read_values(0).await, Ok(vec![7]));
                assert!(start_time.elapsed() <= SLOW_ROUND_TRIP * 3 / 2);
            });
            join_all(reads).await;
            network.get_sent_bytes() - start_bytes
        };
        let sequential_bytes = count_sent_bytes(200, SLOW_ROUND_TRIP).await;
        let concurrent_bytes = count_sent_bytes(2000, SLOW_ROUND_TRIP / 40).await;
        assert!(
            concurrent_bytes < sequential_bytes,
            "{concurrent_bytes} and {sequential_bytes}"
        );
    });
}

#[test]
fn requests_that_are_lost_with_their_connection_are_repeated_without_a_timeout() {
    run_cluster_test(3, 3, async |cluster| {
        leave_one_slow_peer(cluster).await;
        let reset_connections = async {
            sleep(SLOW_ROUND_TRIP * 7 / 8).await;
            let network = cluster.simulation.get_network();
            network.reset_connections(&cluster.nodes[0], &cluster.nodes[1]);
        };
        let start_time = Instant::now();
        let reads = (0..40).map(async |index| {
            sleep(SLOW_ROUND_TRIP * index / 40).await;
            assert_eq!(cluster.read_values(0).await, Ok(vec![7]));
        });
        tokio::join!(join_all(reads), reset_connections);
        assert!(start_time.elapsed() < 6 * SLOW_ROUND_TRIP);
    });
}
