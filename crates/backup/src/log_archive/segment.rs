//! The objects of a log archive.

use std::{future::ready, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use liveshard_model::{ArchiveId, ChainId, ChildChains, Error, Result, SegmentId};
use liveshard_replication::LoggedCommand;
use liveshard_runtime::FileFormat;
use liveshard_shard_map::MAX_SHARD_COUNT;
use object_store::{ObjectStoreExt, path::Path};

use crate::{BackupStore, store::convert_error};

const LOGS_PREFIX: &str = "logs";
/// The content is the segment's path, so that a misplaced object is detected, and its commands.
const SEGMENT_FORMAT: FileFormat = FileFormat {
    magic: *b"LSLOGSEG",
    version: 1,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentKind {
    /// It has no command and no successor.
    Idle,
    Commands,
    /// One of its commands has a `ConfigRecord`.
    Config,
    /// It ends with the cutover of a split, has no successor, and may have a `ConfigRecord`.
    Split(ChildChains),
}

impl SegmentKind {
    fn to_extension(self) -> String {
        match self {
            Self::Idle => "idle".into(),
            Self::Commands => "commands".into(),
            Self::Config => "config".into(),
            Self::Split(ChildChains { seed, count }) => format!("split_{count}_{seed:016x}"),
        }
    }

    fn from_extension(extension: &str) -> Option<Self> {
        Some(match Vec::from_iter(extension.split('_'))[..] {
            ["idle"] => Self::Idle,
            ["commands"] => Self::Commands,
            ["config"] => Self::Config,
            ["split", count, seed] => Self::Split(ChildChains {
                seed: u64::from_str_radix(seed, 16).ok()?,
                count: (count.parse().ok())
                    .filter(|count| (2..=MAX_SHARD_COUNT).contains(count))?,
            }),
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentKey {
    pub archive_id: ArchiveId,
    pub chain_id: ChainId,
    /// With its predecessors, the segment has every write that was acknowledged before this time.
    pub end_time: Duration,
    pub id: SegmentId,
    pub previous_id: SegmentId,
    pub kind: SegmentKind,
}

fn get_archive_path(archive_id: ArchiveId) -> Path {
    Path::from_iter([LOGS_PREFIX.to_owned(), format!("{:016x}", archive_id.0)])
}

fn get_chain_path(archive_id: ArchiveId, chain_id: ChainId) -> Path {
    get_archive_path(archive_id).join(format!("{:016x}", chain_id.0))
}

fn format_time(time: Duration) -> String {
    format!("{:020}", time.as_micros())
}

impl SegmentKey {
    fn to_path(self) -> Path {
        let extension = self.kind.to_extension();
        get_chain_path(self.archive_id, self.chain_id).join(format!(
            "{}-{:016x}-{:016x}.{extension}",
            format_time(self.end_time),
            self.id.0,
            self.previous_id.0
        ))
    }

    fn from_path(path: &Path) -> Option<Self> {
        let fields: Vec<_> = path.as_ref().split(['/', '-', '.']).collect();
        let [_, archive_id, chain_id, micros, id, previous_id, extension] = fields[..] else {
            return None;
        };
        let parse_id = |text| u64::from_str_radix(text, 16).ok();
        Some(Self {
            archive_id: ArchiveId(parse_id(archive_id)?),
            chain_id: ChainId(parse_id(chain_id)?),
            end_time: Duration::from_micros(micros.parse().ok()?),
            id: SegmentId(parse_id(id)?),
            previous_id: SegmentId(parse_id(previous_id)?),
            kind: SegmentKind::from_extension(extension)?,
        })
    }

    pub fn encode_commands(self, commands: &[LoggedCommand]) -> Bytes {
        SEGMENT_FORMAT.encode_value(&(self.to_path().as_ref(), commands))
    }
}

impl BackupStore {
    /// `content` is the result of `SegmentKey::encode_commands`.
    pub async fn write_segment(&self, key: SegmentKey, content: Bytes) -> Result<()> {
        let result = self.objects.put(&key.to_path(), content.into()).await;
        result.map(drop).map_err(convert_error)
    }

    /// Tests whether the store accepts writes, with a request that holds no memory if it hangs.
    pub async fn write_probe(&self) -> Result<()> {
        self.write_object(LOGS_PREFIX, "probe", Bytes::new()).await
    }

    pub async fn delete_segment(&self, key: SegmentKey) -> Result<()> {
        self.delete_objects([key.to_path()].into()).await
    }

    /// Deletes the segments of all chains whose `end_time` precedes `time`.
    pub(super) async fn expire_segments(
        &self,
        archive_id: ArchiveId,
        time: Duration,
    ) -> Result<()> {
        let objects = self.objects.list(Some(&get_archive_path(archive_id)));
        let paths = parse_keys(objects)
            .try_filter_map(|(key, _)| ready(Ok((key.end_time < time).then(|| key.to_path()))));
        self.delete_objects(paths.try_collect().await?).await
    }

    pub(super) async fn read_segment(&self, key: SegmentKey) -> Result<Vec<LoggedCommand>> {
        let path = key.to_path();
        let read = async { self.objects.get(&path).await?.bytes().await };
        let content = read.await.map_err(convert_error)?;
        let cause = match SEGMENT_FORMAT.decode_value::<(String, _)>(&content) {
            Ok((stored_path, commands)) if stored_path == path.as_ref() => return Ok(commands),
            Ok((stored_path, _)) => format!("it has the content of {stored_path:?}"),
            Err(error) => error.to_string(),
        };
        Err(Error::Internal(format!(
            "Object {path} of the log archive is corrupt: {cause}"
        )))
    }

    /// Returns the segments whose `end_time` is `start_time` or later, each with its size in bytes.
    pub(super) async fn list_segments(
        &self,
        archive_id: ArchiveId,
        chain_id: ChainId,
        start_time: Duration,
    ) -> Result<Vec<(SegmentKey, u64)>> {
        let prefix = get_chain_path(archive_id, chain_id);
        let offset = prefix.clone().join(format_time(start_time));
        let objects = self.objects.list_with_offset(Some(&prefix), &offset);
        parse_keys(objects).try_collect().await
    }
}

fn parse_keys(
    objects: impl Stream<Item = object_store::Result<object_store::ObjectMeta>> + Send,
) -> impl Stream<Item = Result<(SegmentKey, u64)>> + Send {
    objects.filter_map(|object| {
        let key =
            object.map(|object| Some((SegmentKey::from_path(&object.location)?, object.size)));
        ready(key.map_err(convert_error).transpose())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_has_its_golden_path_and_bytes() {
        let key = SegmentKey {
            archive_id: ArchiveId(0xa),
            chain_id: ChainId(0xb),
            end_time: Duration::from_micros(1_000_002),
            id: SegmentId(0xc),
            previous_id: SegmentId(0),
            kind: SegmentKind::Config,
        };
        let path = "logs/000000000000000a/000000000000000b/\
                    00000000000001000002-000000000000000c-0000000000000000.config";
        assert_eq!(key.to_path().as_ref(), path);
        assert_eq!(SegmentKey::from_path(&path.into()), Some(key));
        let kind = SegmentKind::Split(ChildChains { seed: 1, count: 2 });
        assert_eq!(kind.to_extension(), "split_2_0000000000000001");
        assert_eq!(
            SegmentKind::from_extension(&kind.to_extension()),
            Some(kind)
        );
        // The index, the request id with its four fields, and the command.
        let commands_bytes = [1, 7, 1, 2, 3, 4, 5, 2, 0xaa, 0xbb];
        let commands: Vec<LoggedCommand> = postcard::from_bytes(&commands_bytes).unwrap();
        assert_eq!((commands[0].index, commands[0].command.len()), (7, 2));
        let content = key.encode_commands(&commands);
        let header = [b"LSLOGSEG\x01\0\0\0", &[path.len() as u8][..]].concat();
        assert_eq!(
            content[..content.len() - 4],
            [&header, path.as_bytes(), &commands_bytes].concat()
        );
    }
}
