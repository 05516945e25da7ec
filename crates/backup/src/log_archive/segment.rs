//! The objects of a log archive.

use std::{future::ready, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream::BoxStream};
use liveshard_model::{ArchiveId, ChainId, ChildChains, Error, NodeId, Result, SegmentId};
use liveshard_replication::LoggedCommand;
use liveshard_runtime::FileFormat;
use liveshard_shard_map::MAX_SHARD_COUNT;
use object_store::{ObjectStoreExt, path::Path};

use crate::{BackupStore, store::convert_error};

const LOGS_PREFIX: &str = "logs";
const MARKER_SUFFIX: &str = ".corrupt";
const DELETION_BATCH_SIZE: usize = 1000;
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
    /// Since release 0.5.0. It has no command, and precedes the segments of a leader that has started
    /// after its predecessor's end time, possibly on an old or copied disk. An empty `Commands` has the same id.
    Resume {
        /// The start of the leader's process.
        start_time: Duration,
        upload_time: Duration,
    },
}

impl SegmentKind {
    fn to_extension(self) -> String {
        match self {
            Self::Idle => "idle".into(),
            Self::Commands => "commands".into(),
            Self::Config => "config".into(),
            Self::Split(ChildChains { seed, count }) => format!("split_{count}_{seed:016x}"),
            Self::Resume {
                start_time,
                upload_time,
            } => format!(
                "resume_{}_{}",
                start_time.as_micros(),
                upload_time.as_micros()
            ),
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
            ["resume", start_micros, upload_micros] => Self::Resume {
                start_time: Duration::from_micros(start_micros.parse().ok()?),
                upload_time: Duration::from_micros(upload_micros.parse().ok()?),
            },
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

/// A listed segment, or its marker.
pub(super) struct SegmentObject {
    pub key: SegmentKey,
    pub size_bytes: u64,
    pub is_marker: bool,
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
    pub(super) fn to_path(self) -> Path {
        let extension = self.kind.to_extension();
        get_chain_path(self.archive_id, self.chain_id).join(format!(
            "{}-{:016x}-{:016x}.{extension}",
            format_time(self.end_time),
            self.id.0,
            self.previous_id.0
        ))
    }

    fn to_marker_path(self) -> Path {
        format!("{}{MARKER_SUFFIX}", self.to_path()).into()
    }

    fn from_path(path: &str) -> Option<Self> {
        let fields: Vec<_> = path.split(['/', '-', '.']).collect();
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

fn get_empty_marker_name(node_id: NodeId) -> String {
    format!("empty-{node_id}")
}

impl BackupStore {
    /// `content` is the result of `SegmentKey::encode_commands`.
    pub async fn write_segment(&self, key: SegmentKey, content: Bytes) -> Result<()> {
        let result = self.objects.put(&key.to_path(), content.into()).await;
        result.map_err(convert_error)?;
        if let SegmentKind::Resume { .. } = key.kind {
            // Release 0.4.0 ignores that kind, and would take the chain for ended.
            let key = SegmentKey {
                kind: SegmentKind::Commands,
                ..key
            };
            let result = self
                .objects
                .put(&key.to_path(), key.encode_commands(&[]).into())
                .await;
            result.map_err(convert_error)?;
        }
        Ok(())
    }

    /// Tests whether the store accepts writes, with a request that holds no memory if it hangs.
    pub async fn write_probe(&self) -> Result<()> {
        self.write_object(LOGS_PREFIX, "probe", Bytes::new()).await
    }

    /// Records that the node has found no backup. Another node that finds the record shares its store.
    pub async fn write_empty_marker(&self, node_id: NodeId) -> Result<()> {
        (self.write_object(LOGS_PREFIX, &get_empty_marker_name(node_id), Bytes::new())).await
    }

    pub async fn has_empty_marker(&self, node_id: NodeId) -> Result<bool> {
        (self.has_object(LOGS_PREFIX, &get_empty_marker_name(node_id))).await
    }

    pub async fn delete_segment(&self, key: SegmentKey) -> Result<()> {
        self.delete_objects([key.to_path()].into()).await
    }

    /// Returns the latest `end_time` through `max_time` in any chain, also in one that no backup continues.
    pub async fn find_last_segment_time(
        &self,
        archive_id: ArchiveId,
        max_time: Duration,
    ) -> Result<Duration> {
        let objects = parse_objects(self.objects.list(Some(&get_archive_path(archive_id))));
        let times = objects.map_ok(|object| object.key.end_time);
        let times = times.try_filter(|&time| ready(time <= max_time));
        (times.try_fold(Duration::ZERO, |last, time| ready(Ok(last.max(time))))).await
    }

    /// Deletes the segments of all chains whose `end_time` precedes `time`.
    pub(super) async fn expire_segments(
        &self,
        archive_id: ArchiveId,
        time: Duration,
    ) -> Result<()> {
        let objects = self.objects.list(Some(&get_archive_path(archive_id)));
        let paths = parse_objects(objects).try_filter_map(|object| {
            let path = match object.is_marker {
                true => object.key.to_marker_path(),
                false => object.key.to_path(),
            };
            ready(Ok((object.key.end_time < time).then_some(path)))
        });
        let mut batches = paths.try_chunks(DELETION_BATCH_SIZE);
        while let Some(paths) = batches.try_next().await.map_err(|error| error.1)? {
            self.delete_objects(paths.into_iter().collect()).await?;
        }
        Ok(())
    }

    /// Marks a segment that two reads find corrupt, so that windows and restores treat it as missing.
    pub(super) async fn read_segment(&self, key: SegmentKey) -> Result<Vec<LoggedCommand>> {
        if let Ok(commands) = self.decode_segment(key).await? {
            return Ok(commands);
        }
        let cause = match self.decode_segment(key).await? {
            Ok(commands) => return Ok(commands),
            Err(cause) => cause,
        };
        if let Err(error) = (self.objects.put(&key.to_marker_path(), Bytes::new().into())).await {
            tracing::warn!(%error, "cannot mark a segment as corrupt");
        }
        Err(Error::Internal(format!(
            "Object {} of the log archive is corrupt: {cause}",
            key.to_path()
        )))
    }

    /// The outer error is that of the store, and the inner one describes the corruption.
    async fn decode_segment(&self, key: SegmentKey) -> Result<Result<Vec<LoggedCommand>, String>> {
        let path = key.to_path();
        let read = async { self.objects.get(&path).await?.bytes().await };
        let content = read.await.map_err(convert_error)?;
        Ok(match SEGMENT_FORMAT.decode_value::<(String, _)>(&content) {
            Ok((stored_path, commands)) if stored_path == path.as_ref() => Ok(commands),
            Ok((stored_path, _)) => Err(format!("it has the content of {stored_path:?}")),
            Err(error) => Err(error.to_string()),
        })
    }

    pub(super) async fn delete_corruption_marker(&self, key: SegmentKey) -> Result<()> {
        self.delete_objects([key.to_marker_path()].into()).await
    }

    /// Returns the objects whose `end_time` is `start_time` or later, in any order.
    pub(super) fn stream_segments(
        &self,
        archive_id: ArchiveId,
        chain_id: ChainId,
        start_time: Duration,
    ) -> BoxStream<'static, Result<SegmentObject>> {
        let prefix = get_chain_path(archive_id, chain_id);
        let offset = prefix.clone().join(format_time(start_time));
        parse_objects(self.objects.list_with_offset(Some(&prefix), &offset)).boxed()
    }
}

fn parse_objects(
    objects: impl Stream<Item = object_store::Result<object_store::ObjectMeta>> + Send,
) -> impl Stream<Item = Result<SegmentObject>> + Send {
    let parse_object = |object: object_store::ObjectMeta| {
        let path = object.location.as_ref();
        let marked_path = path.strip_suffix(MARKER_SUFFIX);
        Some(SegmentObject {
            key: SegmentKey::from_path(marked_path.unwrap_or(path))?,
            size_bytes: object.size,
            is_marker: marked_path.is_some(),
        })
    };
    objects.filter_map(move |object| {
        ready(object.map(parse_object).map_err(convert_error).transpose())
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
        assert_eq!(SegmentKey::from_path(path), Some(key));
        let kind = SegmentKind::Split(ChildChains { seed: 1, count: 2 });
        assert_eq!(kind.to_extension(), "split_2_0000000000000001");
        assert_eq!(
            SegmentKind::from_extension(&kind.to_extension()),
            Some(kind)
        );
        let kind = SegmentKind::Resume {
            start_time: Duration::from_micros(1),
            upload_time: Duration::from_micros(2),
        };
        assert_eq!(kind.to_extension(), "resume_1_2");
        assert_eq!(SegmentKind::from_extension("resume_1_2"), Some(kind));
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
