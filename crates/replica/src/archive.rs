//! The replicated cursor of the log archive, and the times of commands. See
//! `journal/decisions/point-in-time-restore.md`.

use std::time::Duration;

use bytes::Bytes;
use liveshard_model::{
    ArchiveCursor, ChainCutover, ChainId, ChildChains, CollectionId, ConfigRecord, MapVersion,
    SegmentId, ShardId, Tagged, truncate_to_micros,
};
use liveshard_shard_map::ShardMap;
use serde::{Deserialize, Serialize};

use crate::{Cutover, ShardCommand, ShardReplica, command::encode_value, split::AppliedCutover};

/// The variant indexes of `ShardCommand::Write` and `ShardCommand::TryWrite`.
const WRITE_VARIANT_INDEXES: [u8; 2] = [0, 4];

/// Propose it without a request id: the archive omits it, so it must not change the deduplication
/// table. It is stored by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveChange {
    /// Starts a chain after this entry, unless the shard has one.
    Start {
        cursor: ArchiveCursor,
        /// Coordinators with an older map add no times.
        minimum_map_version: MapVersion,
    },
    /// Has no effect unless the shard's cursor is `previous`.
    Advance {
        previous: ArchiveCursor,
        next: ArchiveCursor,
    },
    End(ChainId),
}

impl ArchiveChange {
    /// Returns the minimum map version that the entry at `log_index` requires.
    pub(crate) fn apply_to_cursor(
        self,
        current: &mut Option<ArchiveCursor>,
        log_index: u64,
    ) -> MapVersion {
        match self {
            Self::Start {
                cursor,
                minimum_map_version,
            } if current.is_none() => {
                *current = Some(ArchiveCursor {
                    log_index,
                    ..cursor
                });
                return minimum_map_version;
            }
            Self::Advance { previous, next } if *current == Some(previous) => *current = Some(next),
            Self::Start { .. } | Self::Advance { .. } => {}
            Self::End(chain_id) => drop(current.take_if(|cursor| cursor.chain_id == chain_id)),
        }
        MapVersion::default()
    }
}

/// Returns the cursor of a parent after the entry `log_index`, which is its first with `cutover`.
pub(crate) fn mark_cutover(
    cursor: Option<ArchiveCursor>,
    log_index: u64,
    cutover: Cutover,
) -> Option<ArchiveCursor> {
    let cursor = cursor.filter(|cursor| cursor.cutover.is_none() && cutover.child_count > 0)?;
    Some(ArchiveCursor {
        cutover: Some(ChainCutover {
            log_index,
            children: ChildChains::new(cursor.chain_id, log_index, cutover.child_count),
        }),
        ..cursor
    })
}

/// Returns the cursor with which all replicas of the child `shard_id` start.
pub(crate) fn derive_child_cursor(
    applied: AppliedCutover,
    shard_id: ShardId,
) -> Option<ArchiveCursor> {
    let parent = applied.archive_cursor?;
    let children = parent.cutover?.children;
    Some(ArchiveCursor {
        chain_id: children.compute_chain_id(shard_id.0 % children.count),
        start_version: applied.cutover.switched_version,
        segment_id: SegmentId(0),
        idle_segment_id: None,
        log_index: 0,
        cutover: None,
        ..parent
    })
}

/// Follows the encoded command in the log of a collection that has a backup schedule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommandStamp {
    /// Between the start of the request and its commit, since the Unix epoch.
    Time(Duration),
    /// For a fence, which ends each change of the collection.
    Config(Tagged<Box<ConfigRecord>>),
    /// Since cluster version 5. The cluster's time was unknown, so the command ends the shard's chain.
    Undated,
    /// Since cluster version 5. It follows the coordinator's stamp, and raises its time to that of the
    /// proposal. It is only read.
    LeaderTime(Duration),
}

impl CommandStamp {
    /// Returns the coordinator's stamp, with the later of both times.
    fn from_suffix(mut suffix: &[u8]) -> postcard::Result<Option<Self>> {
        let mut stamp = None;
        while !suffix.is_empty() {
            let (next_stamp, remainder) = postcard::take_from_bytes(suffix)?;
            match (&mut stamp, next_stamp) {
                (Some(Self::Time(time)), Self::LeaderTime(leader_time)) => {
                    *time = leader_time.max(*time);
                }
                (Some(Self::Config(Tagged(record))), Self::LeaderTime(leader_time)) => {
                    record.time = leader_time.max(record.time);
                }
                (_, Self::LeaderTime(_)) => {}
                (_, next_stamp) => stamp = Some(next_stamp),
            }
            suffix = remainder;
        }
        Ok(stamp)
    }

    pub fn get_time(&self) -> Option<Duration> {
        match self {
            Self::Time(time) | Self::LeaderTime(time) => Some(*time),
            Self::Config(Tagged(record)) => Some(record.time),
            Self::Undated => None,
        }
    }
}

/// What the archive needs to know about an encoded command.
pub enum CommandKind {
    ArchiveChange,
    ConfigChange(Box<ConfigRecord>),
    Other,
}

impl ShardCommand {
    /// Like `to_bytes`, with a `CommandStamp` if the collection has a backup schedule. `time` is the result
    /// of `ClusterClock::read_stamp_time` for `map`. `ArchiveChange::Start` needs one.
    pub fn to_stamped_bytes(
        &self,
        time: Option<Duration>,
        map: &ShardMap,
        collection_id: CollectionId,
    ) -> Bytes {
        let Some((collection, time)) = map.collections.get(&collection_id).zip(time) else {
            return match map.find_backup_schedule(collection_id) {
                Some(_) => encode_value(&(self, CommandStamp::Undated)),
                None => self.to_bytes(),
            };
        };
        let stamp = match self {
            Self::Archive(Tagged(ArchiveChange::Start {
                cursor,
                minimum_map_version,
            })) => {
                let change = ArchiveChange::Start {
                    cursor: ArchiveCursor {
                        end_time: truncate_to_micros(time),
                        ..*cursor
                    },
                    minimum_map_version: *minimum_map_version,
                };
                return Self::Archive(Tagged(change)).to_bytes();
            }
            Self::Archive(_) => return self.to_bytes(),
            // The archive lacks a fence that reaches a parent after its cutover.
            Self::RaiseMinimumMapVersion(_) | Self::SetSchema(_) | Self::Split(_) => {
                CommandStamp::Config(Tagged(
                    collection.to_config_record(map.version, time).into(),
                ))
            }
            _ => CommandStamp::Time(time),
        };
        encode_value(&(self, stamp))
    }

    pub fn is_chain_start(&self) -> bool {
        matches!(self, Self::Archive(Tagged(ArchiveChange::Start { .. })))
    }

    pub(crate) fn from_stamped_bytes(
        bytes: &[u8],
    ) -> postcard::Result<(Self, Option<CommandStamp>)> {
        let (command, suffix) = postcard::take_from_bytes(bytes)?;
        Ok((command, CommandStamp::from_suffix(suffix)?))
    }
}

impl CommandKind {
    /// Decodes no write, because it can be large.
    pub fn from_command(bytes: &[u8]) -> Self {
        if (bytes.first()).is_some_and(|index| WRITE_VARIANT_INDEXES.contains(index)) {
            return Self::Other;
        }
        match ShardCommand::from_stamped_bytes(bytes) {
            Ok((ShardCommand::Archive(_), _)) => Self::ArchiveChange,
            Ok((_, Some(CommandStamp::Config(Tagged(record))))) => Self::ConfigChange(record),
            _ => Self::Other,
        }
    }
}

impl ShardReplica {
    /// Returns the command that starts or ends the shard's chain, if `map` requires one.
    /// `to_stamped_bytes` dates a new chain.
    pub fn plan_archive_change(&self, map: &ShardMap) -> Option<ShardCommand> {
        let (key, runtime) = (self.get_key(), self.get_store().get_runtime());
        let change = match self.get_archive_cursor() {
            Some(cursor) if map.is_chain_obsolete(key, &cursor) => {
                ArchiveChange::End(cursor.chain_id)
            }
            Some(_) => return None,
            None if map.is_collection_hidden(key.collection_id) => return None,
            None => {
                let schedule = map.find_backup_schedule(key.collection_id)?;
                ArchiveChange::Start {
                    cursor: ArchiveCursor {
                        archive_id: schedule.archive_id,
                        chain_id: ChainId(runtime.generate_random_u64()),
                        start_version: map.version,
                        segment_id: SegmentId(0),
                        idle_segment_id: None,
                        log_index: 0,
                        cutover: None,
                        end_time: Duration::ZERO,
                    },
                    minimum_map_version: schedule.created_version,
                }
            }
        };
        Some(ShardCommand::Archive(Tagged(change)))
    }
}
