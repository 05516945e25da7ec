use std::sync::Arc;

use liveshard_model::{MapVersion, NodeId, ReplicaId, SpaceLevel, TransferId};
use liveshard_raft::*;
use liveshard_replication::{BarrierError, ProposeError, RequestId};
use liveshard_transport::RpcError;
use serde_json::json;

use crate::golden::{assert_golden_value, assert_golden_variants, convert_json};

fn create_log_id(index: u64) -> LogId {
    LogId { term: 300, index }
}

fn create_configuration() -> Arc<Configuration> {
    let create_members = |id| {
        vec![Member {
            replica_id: ReplicaId(id),
            node_id: NodeId(9),
        }]
    };
    Arc::new(Configuration {
        voters: create_members(1),
        incoming_voters: create_members(2),
        learners: create_members(3),
        origin: Some(Origin {
            transfer_id: TransferId(4),
            map_version: MapVersion(5),
            stage: Stage::Joint,
        }),
    })
}

#[test]
fn raft_messages_have_their_golden_bytes() {
    let last_id = create_log_id(1);
    let condition = Condition {
        avoids_leadership: true,
        is_log_full: false,
        space_level: SpaceLevel::Exhausted,
    };
    assert_golden_variants([
        Body::PreVote {
            last_id,
            ignores_preference: true,
        },
        Body::PreVoteResponse { is_granted: true },
        Body::Vote { last_id },
        Body::VoteGranted { last_id },
        Body::Append(Append {
            previous_id: last_id,
            entries: vec![Entry {
                id: create_log_id(2),
                payload: Payload::from_command(b"header", b"body"),
            }],
            commit_id: create_log_id(3),
            replicated_index: 4,
            is_log_start: true,
            is_probe: false,
        }),
        Body::AppendAccepted {
            received_index: 2,
            durable_index: 3,
            condition,
        },
        Body::AppendRejected {
            previous_index: 2,
            hint: last_id,
            space_level: SpaceLevel::Low,
        },
        Body::TimeoutNow,
        Body::Resign,
        Body::ReportRequest { nonce: 2 },
        Body::Report {
            nonce: 2,
            report: Report {
                last_id,
                leader_commit_id: Some(create_log_id(3)),
                configuration: create_configuration(),
            },
        },
        Body::Absent,
        Body::StoredLog { nonce: 2, last_id },
        Body::RestrictedAppendAccepted {
            received_index: 2,
            durable_index: 3,
            condition,
        },
    ]);
    let body = Body::Resign;
    assert_golden_value("Message", Message { term: 300, body });
    assert_golden_variants([Stage::Learner, Stage::Joint, Stage::Finished]);
    use SpaceLevel::*;
    assert_golden_variants([Sufficient, Low, Exhausted]);
}

#[test]
fn request_id_has_its_golden_bytes() {
    let json = json!({"node_id": 1, "process_id": 2, "sequence": 3, "low_watermark": 4});
    assert_golden_value("RequestId", convert_json::<RequestId>(json));
}

#[test]
fn peer_errors_have_their_golden_bytes() {
    assert_golden_variants([
        ProposeError::NotLeader {
            leader: Some(NodeId(2)),
        },
        ProposeError::Overloaded(Default::default()),
        ProposeError::UnknownOutcome,
        ProposeError::Superseded,
        ProposeError::ProcessIdTooLow { process_id: 3 },
        ProposeError::DiskFull,
    ]);
    use BarrierError::*;
    assert_golden_variants([NoQuorum, NotServing, Timeout]);
    assert_golden_variants([
        RpcError::Unreachable,
        RpcError::Disconnected,
        RpcError::Overloaded,
        RpcError::NoHandler,
        RpcError::TooLarge { byte_count: 300 },
        RpcError::Protocol("text".into()),
    ]);
}
