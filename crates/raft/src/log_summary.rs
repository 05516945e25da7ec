//! Compares the logs of fewer replicas than a majority.
//!
//! Among those, the greatest last id need not have all committed entries: its term may have
//! committed nothing (figure 8 of the Raft paper).

use serde::{Deserialize, Serialize};

use crate::LogId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogSummary {
    /// The last id of each retained term before that of `last_id`.
    pub(crate) earlier_term_ends: Vec<LogId>,
    pub last_id: LogId,
    pub commit_id: LogId,
    /// No later entry is a command.
    pub last_command_id: LogId,
}

impl LogSummary {
    /// Describes a log of which nothing else is known.
    pub fn from_last_id(last_id: LogId) -> Self {
        Self {
            earlier_term_ends: Vec::new(),
            last_id,
            commit_id: LogId::default(),
            last_command_id: last_id,
        }
    }

    /// Whether this log has every command of `logs` that may be committed.
    pub fn has_all_commands(&self, logs: &[&Self]) -> bool {
        logs.iter().all(|log| {
            let id = log.last_command_id;
            // This log has the committed prefix of each other one, and so whatever that decides.
            (self.has_id(log.commit_id) || self.is_decided(log.commit_id))
                && (self.has_id(id) || logs.iter().any(|other| other.is_decided(id)))
        })
    }

    /// Whether the entry `id` can never commit. Also true if this log has purged the term of `id`.
    pub fn is_excluded(&self, id: LogId) -> bool {
        self.is_decided(id) && !(self.has_id(id) && id.index <= self.commit_id.index)
    }

    /// `id` must be that of an entry in some log.
    fn has_id(&self, id: LogId) -> bool {
        (self.earlier_term_ends.iter().chain([&self.last_id]))
            .any(|end| end.term == id.term && end.index >= id.index)
    }

    /// Whether the entry `id` is either in the committed prefix of this log, or can never commit.
    fn is_decided(&self, id: LogId) -> bool {
        id.index <= self.commit_id.index || id.term < self.commit_id.term
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Log, LoggedConfiguration};

    fn create_summary(terms: &[u64], commit_index: u64, last_command_index: u64) -> LogSummary {
        let configuration = LoggedConfiguration {
            id: LogId::default(),
            configuration: Default::default(),
        };
        let log = Log::new(LogId::default(), terms, commit_index, vec![configuration]);
        LogSummary {
            last_command_id: log.get_id(last_command_index),
            ..log.to_summary()
        }
    }

    #[test]
    fn later_term_replaces_a_command_only_if_it_is_known_to_have_committed() {
        let earlier = create_summary(&[1, 1, 1], 1, 3);
        for (later, expected) in [
            (create_summary(&[1, 2], 1, 1), [true, false]),
            (create_summary(&[1, 2, 2], 1, 3), [false, false]),
            (create_summary(&[1, 2, 2], 2, 3), [false, true]),
            (create_summary(&[1, 1, 1, 2, 2], 0, 5), [false, true]),
            (create_summary(&[1, 1, 1, 2], 0, 3), [true, true]),
        ] {
            let logs = [&earlier, &later];
            assert_eq!(
                logs.map(|log| log.has_all_commands(&logs)),
                expected,
                "{later:?}"
            );
        }
    }
}
