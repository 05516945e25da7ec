//! Proves that a checkpoint is an earlier state of a group. Old disks and recoveries reuse terms and
//! indexes, so the proof compares a request id, which contains the id of a process.

use std::io;

use crate::{
    Group,
    checkpoint::{REPLICATION_STATE_FORMAT, ReplicationState, read_entries},
    deduplication::decode_command,
};

impl Group {
    /// Whether the log, or `own_state` of this replica's checkpoint, has the last request of the
    /// replication state `other_state` at the same index. Returns `None` if that has no request.
    pub async fn has_last_request(
        &self,
        own_state: Option<&[u8]>,
        other_state: &[u8],
    ) -> io::Result<Option<bool>> {
        let decode_table = |state| {
            (REPLICATION_STATE_FORMAT.decode_value(state))
                .map(|state: ReplicationState| state.deduplication)
        };
        let Some(request) = decode_table(other_state)?.iter_requests().max() else {
            return Ok(None);
        };
        if let Some(state) = own_state
            && decode_table(state)?
                .iter_requests()
                .any(|own| own == request)
        {
            return Ok(Some(true));
        }
        let index = request.index;
        if !self.has_applied(index) {
            return Ok(Some(false));
        }
        let (wal, replica_id) = (&self.0.context.wal, self.get_member().replica_id);
        let entry_bytes = wal.get_entry_bytes(replica_id, index);
        let _reservation = self
            .0
            .context
            .entry_memory
            .reserve_for_scan(entry_bytes)
            .await;
        // A purged or unreadable entry proves nothing.
        let entries = read_entries(wal, replica_id, index..index + 1).await;
        let logged_id =
            (entries.ok()).and_then(|entries| decode_command(&entries.first()?.to_command()?).0);
        Ok(Some(
            logged_id.is_some_and(|id| id.to_applied_request(index) == request),
        ))
    }
}
