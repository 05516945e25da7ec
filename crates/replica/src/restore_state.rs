//! The replicated state that keeps a restore from replacing acknowledged writes (G1).

use liveshard_model::RestoreId;
use serde::{Deserialize, Serialize};

/// The variant order is part of the stored format: append new variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RestoreState {
    #[default]
    Unwritten,
    /// Unwritten, and rejects writes, so that the restore can replace the group.
    Sealed(RestoreId),
    /// Final.
    Written,
}

impl RestoreState {
    /// Returns false if the shard rejects the write.
    pub fn admit_write(&mut self) -> bool {
        if *self == Self::Unwritten {
            *self = Self::Written;
        }
        *self == Self::Written
    }

    /// Returns false if the shard has been written. The delayed seal of a superseded restore does
    /// not replace that of its successor.
    pub fn seal_shard(&mut self, id: RestoreId) -> bool {
        match *self {
            Self::Unwritten => *self = Self::Sealed(id),
            Self::Sealed(previous_id) => *self = Self::Sealed(id.max(previous_id)),
            Self::Written => return false,
        }
        true
    }

    pub fn unseal_shard(&mut self, id: RestoreId) {
        if *self == Self::Sealed(id) {
            *self = Self::Unwritten;
        }
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::MapVersion;

    use super::*;

    #[test]
    fn delayed_entries_of_a_superseded_restore_keep_the_seal() {
        let (first_id, second_id) = (MapVersion(5), MapVersion(9));
        let mut state = RestoreState::default();
        assert!(state.seal_shard(second_id) && state.seal_shard(first_id));
        state.unseal_shard(first_id);
        assert!(!state.admit_write());
        state.unseal_shard(second_id);
        assert!(state.admit_write());
        assert!(!state.seal_shard(second_id) && state.admit_write());
    }
}
