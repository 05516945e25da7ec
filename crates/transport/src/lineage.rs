//! What a hello states about the history of the caller's shard map. See
//! `journal/bugs/membership/forked-founder-replaced-map.md`.

use std::collections::BTreeMap;

use liveshard_model::{NodeId, RecoveryHistory};
use serde::{Deserialize, Serialize};

/// Keeps a hello below `MAX_HANDSHAKE_BYTES`.
const MAX_SENT_TOKEN_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Lineage {
    pub recovery_history: RecoveryHistory,
    /// The random token with which each member has joined.
    pub join_tokens: BTreeMap<NodeId, u64>,
}

impl Lineage {
    /// Keeps the tokens of `node_id` and of the lowest ids, which a founder with an old disk reuses first.
    pub(crate) fn to_summary(&self, node_id: Option<NodeId>) -> Self {
        let own_entry = node_id.and_then(|node_id| self.join_tokens.get_key_value(&node_id));
        let entries = (self.join_tokens.iter().take(MAX_SENT_TOKEN_COUNT)).chain(own_entry);
        Self {
            recovery_history: self.recovery_history.clone(),
            join_tokens: entries.map(|(&id, &token)| (id, token)).collect(),
        }
    }

    /// Whether neither map can precede the other: each has a recovery that the other lacks, or they
    /// give one id to different nodes.
    pub(crate) fn diverges_from(&self, other: &Self) -> bool {
        self.recovery_history.diverges_from(&other.recovery_history)
            || (self.join_tokens.iter())
                .any(|(id, token)| (other.join_tokens.get(id)).is_some_and(|other| other != token))
    }
}
