//! Identifies the metadata recoveries from which a shard map descends. See
//! `journal/decisions/recovery-history.md`.

use serde::{Deserialize, Serialize};

use crate::RecoveryId;

/// The metadata recoveries that precede a map, oldest first. A recovery below cluster version 4
/// is not recorded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryHistory(Vec<RecoveryId>);

impl RecoveryHistory {
    pub fn append_recovery(&mut self, recovery_id: RecoveryId) {
        self.0.push(recovery_id);
    }

    /// Whether this history equals `ancestor` or extends it.
    pub fn descends_from(&self, ancestor: &Self) -> bool {
        self.0.starts_with(&ancestor.0)
    }

    /// Whether each history has a recovery that the other lacks. They are then different clusters.
    pub fn diverges_from(&self, other: &Self) -> bool {
        !self.descends_from(other) && !other.descends_from(self)
    }
}
