//! Passes the commands that a replica applies to the children that derive from it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use liveshard_model::{Error, Result};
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

struct FeedSender {
    /// Bounded by `max_backlog_bytes` and one command.
    commands: mpsc::UnboundedSender<(u64, Bytes)>,
    backlog_bytes: Arc<AtomicU64>,
    max_backlog_bytes: u64,
}

pub(super) struct CommandFeed {
    commands: mpsc::UnboundedReceiver<(u64, Bytes)>,
    backlog_bytes: Arc<AtomicU64>,
    max_backlog_bytes: u64,
}

impl CommandFeeds {
    /// Never waits. It ends a feed whose backlog has reached its limit.
    pub fn publish_command(&self, index: u64, command: &Bytes) {
        let mut subscribers = self.0.lock();
        subscribers.last_index = index;
        subscribers.senders.retain(|sender| {
            sender
                .backlog_bytes
                .fetch_add(command.len() as u64, Relaxed)
                < sender.max_backlog_bytes
                && sender.commands.send((index, command.clone())).is_ok()
        });
    }

    /// Returns a log index, and a feed of all commands after it.
    pub(super) fn subscribe_feed(&self, max_backlog_bytes: u64) -> (u64, CommandFeed) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (backlog_bytes, mut subscribers) = (Arc::<AtomicU64>::default(), self.0.lock());
        subscribers.senders.push(FeedSender {
            commands: sender,
            backlog_bytes: backlog_bytes.clone(),
            max_backlog_bytes,
        });
        let feed = CommandFeed {
            commands: receiver,
            backlog_bytes,
            max_backlog_bytes,
        };
        (subscribers.last_index, feed)
    }
}

impl CommandFeed {
    pub fn count_commands(&self) -> usize {
        self.commands.len()
    }

    /// Returns the next command with its log index. Cancel safe.
    pub async fn receive_command(&mut self) -> Result<(u64, Bytes)> {
        let (index, command) = self.commands.recv().await.ok_or_else(|| {
            Error::Overloaded(format!(
                "the writes that the child has not applied exceed {} bytes",
                self.max_backlog_bytes
            ))
        })?;
        self.backlog_bytes.fetch_sub(command.len() as u64, Relaxed);
        Ok((index, command))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn feed_has_no_gap_and_ends_at_its_limit() {
        let (feeds, command) = (CommandFeeds::default(), Bytes::from_static(b"four"));
        feeds.publish_command(3, &command);
        let (last_index, mut feed) = feeds.subscribe_feed(8);
        assert_eq!(last_index, 3);
        let mut receive_index = || {
            Some(
                feed.receive_command()
                    .now_or_never()?
                    .ok()
                    .map(|item| item.0),
            )
        };
        (4..=6).for_each(|index| feeds.publish_command(index, &command));
        assert_eq!(receive_index(), Some(Some(4)));
        feeds.publish_command(7, &command);
        assert_eq!(
            [receive_index(), receive_index()],
            [Some(Some(5)), Some(None)]
        );
    }
}
