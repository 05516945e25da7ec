//! Reads the part of a log that a replica without a leader cannot apply.

use bytes::Bytes;

use crate::{Group, checkpoint::read_entries, deduplication::decode_command};

impl Group {
    /// Returns the stored commands after the applied index, up to the first unreadable one. They
    /// may be uncommitted, and may repeat a request.
    pub async fn read_unapplied_commands(&self) -> Vec<Bytes> {
        let mut indexes = {
            let driver = self.0.driver.lock();
            let log = driver.raft.get_log();
            log.get_applied_index() + 1..log.get_last_id().index + 1
        };
        let (wal, replica_id) = (&self.0.context.wal, self.0.member.replica_id);
        let mut commands = Vec::new();
        while !indexes.is_empty()
            && let Ok(entries) = read_entries(wal, replica_id, indexes.clone()).await
            && let Some(last_entry) = entries.last()
        {
            indexes.start = last_entry.id.index + 1;
            let encoded_commands = entries.iter().filter_map(|entry| entry.to_command());
            commands.extend(encoded_commands.map(|encoded| decode_command(&encoded).1));
        }
        commands
    }
}
