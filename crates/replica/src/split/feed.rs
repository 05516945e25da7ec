//! Passes the commands that a replica applies to the children that derive from it.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use liveshard_model::{Error, Result};
use liveshard_runtime::{MemoryAccount, MemoryCharge, MemoryConsumer};
use parking_lot::Mutex;
use tokio::sync::mpsc;

#[derive(Default)]
pub(crate) struct CommandFeeds(Mutex<Subscribers>);

#[derive(Default)]
struct Subscribers {
    /// The index of the last published command.
    last_index: u64,
    senders: Vec<FeedSender>,
}

/// A command with its log index and its charge, which the feeds of one parent share.
type FeedItem = (u64, Bytes, Arc<MemoryCharge>);

struct FeedSender {
    /// Bounded by the limit of `MemoryConsumer::SplitBacklogs` and one command.
    commands: mpsc::UnboundedSender<FeedItem>,
    backlog_count: Arc<AtomicUsize>,
}

pub(super) struct CommandFeed {
    commands: mpsc::UnboundedReceiver<FeedItem>,
    backlog_count: Arc<AtomicUsize>,
}

impl CommandFeeds {
    /// Never waits. While the backlogs of the node exceed their limit, it ends the feed with the longest one.
    pub fn publish_command(&self, account: &Arc<MemoryAccount>, index: u64, command: &Bytes) {
        let mut subscribers = self.0.lock();
        subscribers.last_index = index;
        let senders = &mut subscribers.senders;
        if senders.is_empty() {
            return;
        }
        let consumer = MemoryConsumer::SplitBacklogs;
        if account.get_consumer_bytes(consumer) >= account.get_consumer_limit_bytes(consumer) {
            let count_commands = |sender: &FeedSender| sender.backlog_count.load(Relaxed);
            let max_count = senders.iter().map(count_commands).fold(1, usize::max);
            senders.retain(|sender| count_commands(sender) < max_count);
        }
        let memory = Arc::new(account.charge_consumer(consumer, command.len() as u64));
        senders.retain(|sender| {
            sender.backlog_count.fetch_add(1, Relaxed);
            (sender
                .commands
                .send((index, command.clone(), memory.clone())))
            .is_ok()
        });
    }

    /// Returns a log index, and a feed of all commands after it.
    pub(super) fn subscribe_feed(&self) -> (u64, CommandFeed) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (backlog_count, mut subscribers) = (Arc::<AtomicUsize>::default(), self.0.lock());
        subscribers.senders.push(FeedSender {
            commands: sender,
            backlog_count: backlog_count.clone(),
        });
        let feed = CommandFeed {
            commands: receiver,
            backlog_count,
        };
        (subscribers.last_index, feed)
    }
}

impl CommandFeed {
    pub fn count_commands(&self) -> usize {
        self.commands.len()
    }

    /// Returns the next command with its log index. An ended feed fails at once, which frees its
    /// backlog. Cancel safe.
    pub async fn receive_command(&mut self) -> Result<(u64, Bytes)> {
        let item = match self.commands.is_closed() {
            true => None,
            false => self.commands.recv().await,
        };
        let (index, command, _) = item.ok_or_else(|| {
            Error::Overloaded(
                "the writes that the children have not applied exceed their limit of the memory"
                    .into(),
            )
        })?;
        self.backlog_count.fetch_sub(1, Relaxed);
        Ok((index, command))
    }
}

#[cfg(test)]
mod tests {
    use liveshard_simulator::run_simulation;

    use super::*;

    #[test]
    fn feeds_have_no_gap_and_end_at_the_limit_of_their_node() {
        run_simulation(1, async |simulation| {
            let node = simulation.add_node("a");
            node.set_available_memory_bytes(64 << 20);
            let account = node.get_runtime().get_memory_account().clone();
            let consumer = MemoryConsumer::SplitBacklogs;
            let command = Bytes::from(vec![
                0;
                account.get_consumer_limit_bytes(consumer) as usize / 4
            ]);
            let (first_parent, second_parent) = (CommandFeeds::default(), CommandFeeds::default());
            first_parent.publish_command(&account, 3, &command);
            let (last_index, mut slow_feed) = first_parent.subscribe_feed();
            assert_eq!(last_index, 3);
            let (_, mut fast_feed) = first_parent.subscribe_feed();
            let (_, other_feed) = second_parent.subscribe_feed();
            (1..=2).for_each(|index| second_parent.publish_command(&account, index, &command));
            for index in 4..=7 {
                first_parent.publish_command(&account, index, &command);
                assert_eq!(fast_feed.receive_command().await.unwrap().0, index);
                if index == 4 {
                    assert_eq!(slow_feed.receive_command().await.unwrap().0, index);
                }
            }
            assert!(slow_feed.receive_command().await.is_err());
            drop((slow_feed, other_feed));
            assert_eq!(account.get_consumer_bytes(consumer), 0);
        });
    }
}
