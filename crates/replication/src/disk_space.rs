//! Keeps the backlog of one group from taking the last free space of the shared WAL.

use liveshard_raft::{Body, Entry, Member, Message};

use crate::{Group, deduplication::decode_command, driver::Driver};

/// An append that did not fit. Until it does, the group reports its log as full.
#[derive(Clone, Copy)]
pub(crate) struct RefusedAppend {
    term: u64,
    byte_count: u64,
}

impl Group {
    /// Passes `message` to the Raft core, which drops its commands if the disk has no space for them.
    pub(crate) fn deliver_message(&self, driver: &mut Driver, sender: Member, message: Message) {
        if let Body::Append(append) = &message.body
            && driver.lacks_space_for(append.entries.last().map_or(0, |entry| entry.id.index))
        {
            let byte_count = (append.entries.iter().filter_map(Entry::to_command))
                .filter(|command| (driver.is_growth)(&decode_command(command).1))
                .map(|command| command.len() as u64)
                .sum();
            if self.can_log_backlog(byte_count) {
                self.0
                    .context
                    .runtime
                    .get_space_budget()
                    .record_backlog(byte_count);
            } else {
                let term = message.term;
                driver.refused_append = Some(RefusedAppend { term, byte_count });
                driver.set_log_capacity(true, driver.raft.get_condition().space_level);
            }
        }
        driver.handle_message(sender, message);
    }

    /// Ends a refusal once the append fits, or another leader may have replaced its entries.
    pub(crate) fn expire_refused_append(&self, driver: &mut Driver) {
        let term = driver.raft.get_term();
        (driver.refused_append)
            .take_if(|append| append.term != term || self.can_log_backlog(append.byte_count));
    }

    fn can_log_backlog(&self, byte_count: u64) -> bool {
        let context = &self.0.context;
        let budget = context.runtime.get_space_budget();
        budget.can_log_backlog(byte_count, context.wal.get_pending_bytes())
    }
}
