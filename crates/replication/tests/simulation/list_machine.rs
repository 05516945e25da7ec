//! A state machine that appends each command's value to a list, and responds with the list's length.

use std::{io, path::PathBuf, sync::Arc};

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use liveshard_model::ReplicaId;
use liveshard_replication::StateMachine;
use liveshard_runtime::{FileFormat, Runtime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const APPLY_FAILPOINT: &str = "test.apply";
const CHECKPOINT_VALUE_COUNT: usize = 50;
const FORMAT: FileFormat = FileFormat {
    magic: *b"TESTLIST",
    version: 1,
};

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub values: Vec<u64>,
    pub replication_state: Bytes,
}

fn get_checkpoint_path(replica_id: ReplicaId) -> PathBuf {
    format!("checkpoint-{replica_id}").into()
}

pub async fn read_checkpoint(runtime: &Runtime, replica_id: ReplicaId) -> Option<Checkpoint> {
    FORMAT
        .read_file(runtime, &get_checkpoint_path(replica_id))
        .await
        .unwrap()
}

pub async fn write_checkpoint(
    runtime: Runtime,
    replica_id: ReplicaId,
    checkpoint: Checkpoint,
) -> io::Result<()> {
    FORMAT
        .write_file(&runtime, &get_checkpoint_path(replica_id), &checkpoint)
        .await
}

pub struct ListMachine {
    runtime: Runtime,
    replica_id: ReplicaId,
    values: Vec<u64>,
    checkpointed_count: usize,
    pub published_values: Arc<Mutex<Vec<u64>>>,
}

impl ListMachine {
    pub fn new(runtime: Runtime, replica_id: ReplicaId, values: Vec<u64>) -> Self {
        Self {
            runtime,
            replica_id,
            checkpointed_count: values.len(),
            published_values: Arc::new(Mutex::new(values.clone())),
            values,
        }
    }
}

#[async_trait]
impl StateMachine for ListMachine {
    async fn apply_command(&mut self, _index: u64, mut command: Bytes) -> io::Result<Bytes> {
        self.runtime.pass_failpoint(APPLY_FAILPOINT).await;
        self.values.push(command.get_u64());
        Ok((self.values.len() as u64).to_be_bytes().to_vec().into())
    }

    fn publish_state(&mut self) {
        let mut published_values = self.published_values.lock();
        let published_count = published_values.len();
        published_values.extend(&self.values[published_count..]);
    }

    fn is_checkpoint_due(&self) -> bool {
        self.values.len() >= self.checkpointed_count + CHECKPOINT_VALUE_COUNT
    }

    fn start_checkpoint(
        &mut self,
        _index: u64,
        replication_state: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.checkpointed_count = self.values.len();
        let checkpoint = Checkpoint {
            values: self.values.clone(),
            replication_state,
        };
        Box::pin(write_checkpoint(
            self.runtime.clone(),
            self.replica_id,
            checkpoint,
        ))
    }
}
