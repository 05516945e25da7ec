//! Backup schedules. See `journal/decisions/point-in-time-restore.md`.

use std::time::Duration;

use liveshard_model::{
    ArchiveCursor, ArchiveId, BackupPolicy, ClusterVersion, CollectionId, ConfigRecord, Error,
    GlobalShardId, MapVersion, RestoreWindow, Result,
};
use serde::{Deserialize, Serialize};

use super::edit_collection;
use crate::{Collection, ShardMap};

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupSchedule {
    pub archive_id: ArchiveId,
    /// Coordinators with this map or a later one add times to their commands.
    pub created_version: MapVersion,
    pub policy: BackupPolicy,
    /// Absent while the store has no backup of the schedule.
    pub record: Option<ArchiveRecord>,
}

/// What the scheduler last found in the store. It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveRecord {
    pub last_backup_time: Duration,
    /// The latest windows, oldest first.
    pub windows: Vec<RestoreWindow>,
    /// The last window grows while the XOR of the shards' chain ids has this value.
    pub chain_digest: Option<u64>,
    /// Since cluster version 5. See `ScheduleOverview::fork_time`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork_time: Option<Duration>,
}

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleCommand {
    /// An existing schedule keeps its archive, and takes only `policy`.
    Set {
        archive_id: ArchiveId,
        policy: BackupPolicy,
    },
    /// Like `Record`, it fails unless the schedule has this archive.
    Remove(ArchiveId),
    Record(ArchiveId, Option<ArchiveRecord>),
}

impl Collection {
    /// Describes the collection, which is that of the map `map_version`.
    pub fn to_config_record(&self, map_version: MapVersion, time: Duration) -> ConfigRecord {
        ConfigRecord {
            time,
            map_version,
            config: self.config.clone(),
            shard_schema: self.get_shard_schema().cloned(),
        }
    }

    pub fn require_backup_schedule(&self) -> Result<&BackupSchedule> {
        (self.backup_schedule.as_ref()).ok_or_else(|| {
            Error::NotFound(format!("Collection `{}` has no backup schedule", self.name))
        })
    }
}

impl ShardMap {
    /// Fails unless a `Command::Schedule` may be proposed.
    pub fn check_schedule_support(&self) -> Result<()> {
        if self.cluster_version >= ClusterVersion::V4 {
            return Ok(());
        }
        Err(Error::InvalidInput(format!(
            "Backup schedules and restores to a time need cluster version {}, but the cluster has version {}. Finish the upgrade first",
            ClusterVersion::V4,
            self.cluster_version
        )))
    }

    pub fn find_backup_schedule(&self, collection_id: CollectionId) -> Option<&BackupSchedule> {
        self.collections
            .get(&collection_id)?
            .backup_schedule
            .as_ref()
    }

    /// Whether this map shows that the chain of `cursor` must end: its schedule is removed, or a
    /// recovery may have discarded acknowledged writes.
    pub fn is_chain_obsolete(&self, key: GlobalShardId, cursor: &ArchiveCursor) -> bool {
        let schedule = self.find_backup_schedule(key.collection_id);
        self.version >= cursor.start_version
            && (schedule.is_none_or(|schedule| schedule.archive_id != cursor.archive_id)
                || self.get_recovery_version(key) > Some(cursor.start_version))
    }
}

pub fn apply_schedule_command(
    map: &mut ShardMap,
    collection_id: CollectionId,
    command: &ScheduleCommand,
) -> Result<()> {
    map.check_schedule_support()?;
    let (created_version, collection) = (map.version, edit_collection(map, collection_id)?);
    match (command, &mut collection.backup_schedule) {
        (ScheduleCommand::Set { policy, .. }, Some(schedule)) => schedule.policy = *policy,
        (&ScheduleCommand::Set { archive_id, policy }, schedule) => {
            *schedule = Some(BackupSchedule {
                archive_id,
                created_version,
                policy,
                record: None,
            });
        }
        (ScheduleCommand::Remove(id), Some(schedule)) if schedule.archive_id == *id => {
            collection.backup_schedule = None;
        }
        (ScheduleCommand::Record(id, record), Some(schedule)) if schedule.archive_id == *id => {
            schedule.record.clone_from(record);
        }
        _ => {
            return Err(Error::NotFound(format!(
                "The backup schedule of collection `{}` has been removed",
                collection.name
            )));
        }
    }
    Ok(())
}
