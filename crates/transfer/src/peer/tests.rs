use std::sync::Arc;

use futures::TryStreamExt;
use liveshard_model::ClusterId;
use liveshard_simulator::{run_simulation, wait_until};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::sleep};

use super::*;
use crate::{
    chunk_source::{ChunkSource, stream_chunks},
    test_files::{CHUNKS_PER_FILE, TestFile},
};

#[derive(Clone, Copy)]
enum Behavior {
    /// Serves one chunk at a time.
    Serve {
        read_duration_ms: u64,
    },
    LackFile,
    CorruptChunks,
    /// Only the fifth response has an inverted bit, as after an error in transit.
    CorruptOneResponse,
    /// The fifth response repeats the preceding chunk.
    DuplicateOneChunk,
}

const HEALTHY: Behavior = Behavior::Serve {
    read_duration_ms: 10,
};
const STALLED: Behavior = Behavior::Serve {
    read_duration_ms: 1_000_000,
};

/// Reads one file from a mock peer per behavior. Also returns each peer's request count.
fn read_file_from_peers(behaviors: &[Behavior]) -> (Result<()>, Vec<usize>) {
    run_simulation(0, async |simulation| {
        let file = TestFile::from_seed(0);
        let request_counts = Arc::new(Mutex::new(vec![0; behaviors.len()]));
        let mut node_ids: Vec<_> = (0..=behaviors.len() as u64).map(NodeId).collect();
        let get_address = |node_id| format!("node{node_id}:1");
        let mut nodes = Vec::new();
        for &node_id in &node_ids {
            let runtime = simulation.add_node(&format!("node{node_id}")).get_runtime();
            let transport = Transport::start(runtime.clone(), &get_address(node_id))
                .await
                .unwrap();
            transport.set_identity(ClusterId(1), node_id);
            transport.set_peers(node_ids.iter().map(|&id| (id, get_address(id))).collect());
            nodes.push((runtime, transport));
        }
        let (runtime, receiver) = nodes.pop().unwrap();
        node_ids.pop();
        for (index, (_, transport)) in nodes.iter().enumerate() {
            let (file, request_counts) = (file.clone(), request_counts.clone());
            let (behavior, disk) = (behaviors[index], Arc::new(Semaphore::new(1)));
            transport.register_handler(move |_, request: ReadChunk| {
                request_counts.lock()[index] += 1;
                let is_faulty = request_counts.lock()[index] == 5;
                let previous_chunk = file.get_chunk(request.chunk_index.saturating_sub(1));
                let (chunk, disk) = (file.get_chunk(request.chunk_index), disk.clone());
                async move {
                    match behavior {
                        Behavior::Serve { read_duration_ms } => {
                            let _permit = disk.acquire().await;
                            sleep(Duration::from_millis(read_duration_ms)).await;
                            Ok(chunk)
                        }
                        Behavior::LackFile => Err(Error::NotFound("no file".into())),
                        Behavior::CorruptChunks => Ok(chunk.iter().map(|byte| byte ^ 1).collect()),
                        Behavior::CorruptOneResponse if is_faulty => {
                            Ok([&[chunk[0] ^ 1], &chunk[1..]].concat().into())
                        }
                        Behavior::DuplicateOneChunk if is_faulty => Ok(previous_chunk),
                        Behavior::CorruptOneResponse | Behavior::DuplicateOneChunk => Ok(chunk),
                    }
                }
            });
        }
        let is_reachable = |&node_id| receiver.get_peer_status(node_id).is_reachable;
        wait_until(Duration::from_secs(10), || {
            node_ids.iter().all(is_reachable)
        })
        .await;

        let source: Arc<dyn ChunkSource> = Arc::new(PeerSource::new(receiver.clone(), &node_ids));
        let chunks = stream_chunks(&runtime, &source, &file.descriptor, 0);
        let result = chunks.try_collect::<Vec<_>>().await;
        let result = result.map(|chunks| assert_eq!(chunks.concat(), file.content));
        (result, request_counts.lock().clone())
    })
}

#[test]
fn reads_are_spread_by_peer_speed() {
    let slow = Behavior::Serve {
        read_duration_ms: 1000,
    };
    let (result, request_counts) = read_file_from_peers(&[HEALTHY, HEALTHY, slow]);
    result.unwrap();
    assert_eq!(request_counts.iter().sum::<usize>(), CHUNKS_PER_FILE);
    assert!(
        request_counts[0].min(request_counts[1]) > request_counts[2],
        "{request_counts:?}"
    );
}

#[test]
fn one_valid_copy_is_sufficient() {
    let behaviors = [
        Behavior::CorruptChunks,
        Behavior::LackFile,
        STALLED,
        HEALTHY,
    ];
    let (result, request_counts) = read_file_from_peers(&behaviors);
    result.unwrap();
    assert_eq!(request_counts[3], CHUNKS_PER_FILE);
}

#[test]
fn corruption_of_the_only_copy_names_the_file() {
    let (result, _) = read_file_from_peers(&[Behavior::LackFile, Behavior::CorruptChunks]);
    let name = TestFile::from_seed(0).descriptor.get_file_name();
    assert!(
        matches!(&result, Err(Error::Internal(message)) if message.contains(&name)),
        "{result:?}"
    );
}

#[test]
fn idle_timeout_fails_a_stalled_peer_but_not_a_slow_one() {
    let (result, _) = read_file_from_peers(&[STALLED]);
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    // Each queued read takes 200 s, but some read completes every 50 s.
    let (result, _) = read_file_from_peers(&[Behavior::Serve {
        read_duration_ms: 50_000,
    }]);
    result.unwrap();
}

#[test]
fn f11_f12_corrupted_or_duplicated_response_is_requested_again() {
    for behavior in [Behavior::CorruptOneResponse, Behavior::DuplicateOneChunk] {
        assert_eq!(
            read_file_from_peers(&[behavior]),
            (Ok(()), vec![CHUNKS_PER_FILE + 1])
        );
    }
}
