//! The listed segments of one chain. They form a tree, for two reasons:
//!
//! - A leader can upload a segment and fail before it commits the cursor. That segment is a leaf, and
//!   has the same commands as its siblings.
//! - A cluster can be copied, or continue from old disks. That is a fork, whose branches have different
//!   commands. A successor is uploaded only after a commit, so each branch is another history.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{ArchiveId, ChainId, ChildChains, RestoreWindow, SegmentId};

use super::{ChainLink, SegmentKey, SegmentKind};

/// Bounds the time from the upload of a segment to its commit, after which its history adds no sibling.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(30);

/// A chain of one week has 150,000 segments.
#[derive(Clone, Copy)]
struct Segment {
    id: SegmentId,
    previous_id: SegmentId,
    end_micros: u64,
    /// An index of `SegmentSet::kinds`, or `None` for a predecessor that is not listed.
    kind_index: Option<u32>,
}

impl Segment {
    fn get_end_time(self) -> Duration {
        Duration::from_micros(self.end_micros)
    }
}

/// The result of one or more listings.
#[derive(Default)]
pub(super) struct SegmentSet {
    segments: Vec<Segment>,
    kinds: Vec<SegmentKind>,
    corrupt_keys: BTreeMap<SegmentId, SegmentKey>,
    max_segment_bytes: u64,
}

impl SegmentSet {
    /// The peak size of a `Chain` per segment, with the spare capacity of its vectors.
    pub const SEGMENT_BYTES: u64 = 96;

    pub fn insert_segment(&mut self, key: SegmentKey, size_bytes: u64) {
        let kind_index =
            (self.kinds.iter().position(|&kind| kind == key.kind)).unwrap_or_else(|| {
                self.kinds.push(key.kind);
                self.kinds.len() - 1
            });
        self.max_segment_bytes = self.max_segment_bytes.max(size_bytes);
        self.segments.push(Segment {
            id: key.id,
            previous_id: key.previous_id,
            end_micros: key.end_time.as_micros() as u64,
            kind_index: Some(kind_index as u32),
        });
    }

    /// The chain treats the segment as missing.
    pub fn mark_as_corrupt(&mut self, key: SegmentKey) {
        self.corrupt_keys.insert(key.id, key);
    }

    pub fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Call it after each listing, and before the methods that find a segment by its id.
    pub fn sort_by_id(&mut self) {
        // A `Resume` takes precedence over the `Commands` with its id.
        let is_commands = |index: u32| self.kinds[index as usize] == SegmentKind::Commands;
        (self.segments).sort_unstable_by_key(|segment| {
            (segment.id, segment.kind_index.is_some_and(is_commands))
        });
        self.segments.dedup_by_key(|segment| segment.id);
    }

    /// Returns the latest end time, and whether it is that of a segment that ends a chain and whose
    /// predecessor is listed or is `start_id`.
    pub fn find_last_segment(&self, start_id: SegmentId) -> Option<(Duration, bool)> {
        let last = *(self.segments.iter()).max_by_key(|segment| segment.end_micros)?;
        let is_complete = matches!(
            self.get_kind(last),
            Some(SegmentKind::Idle | SegmentKind::Split(_))
        ) && (last.previous_id == start_id
            || self.find_index(last.previous_id).is_some());
        Some((last.get_end_time(), is_complete))
    }

    fn find_index(&self, id: SegmentId) -> Option<usize> {
        (self
            .segments
            .binary_search_by_key(&id, |segment| segment.id))
        .ok()
    }

    fn get_kind(&self, segment: Segment) -> Option<SegmentKind> {
        Some(self.kinds[segment.kind_index? as usize])
    }
}

/// The index of a branch, and an index of its `segment_indexes`.
type Position = (u32, u32);

/// The segments of one history, from a root or a fork. At each fork, the earliest history continues its branch.
struct Branch {
    /// The position of the fork.
    parent: Option<Position>,
    /// Before this time, another history was running.
    start_time: Duration,
    /// Each segment is followed by its leaves, and then by its continuation.
    segment_indexes: Vec<u32>,
    end_micros: u64,
    /// The offset of the last segment that ends with a cutover.
    split_offset: Option<u32>,
}

/// The times for which one history of a chain has all writes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Span {
    pub window: RestoreWindow,
    /// Equal for the spans of one branch, if their listings have the same start time.
    pub branch_id: u64,
    /// The end time of the segment that this history shares with an earlier one.
    pub fork_time: Option<Duration>,
    /// The last segment with commands that a replay to the requested time needs, if `window` has that time.
    pub last_id: Option<SegmentId>,
    /// The range around the requested time in which this history was not running.
    pub downtime: Option<RestoreWindow>,
    /// The last segment, and the chains that continue it.
    pub split: Option<(SegmentId, ChildChains)>,
}

pub(super) struct Chain {
    archive_id: ArchiveId,
    chain_id: ChainId,
    set: SegmentSet,
    /// Indexed like `SegmentSet::segments`. A member of a cycle of forged names has none.
    positions: Vec<Option<Position>>,
    /// A branch follows its parent.
    branches: Vec<Branch>,
}

impl Chain {
    /// `committed_id` is the segment of this cluster's cursor.
    pub fn new(
        archive_id: ArchiveId,
        chain_id: ChainId,
        mut set: SegmentSet,
        committed_id: Option<SegmentId>,
    ) -> Self {
        (set.segments).retain(|segment| !set.corrupt_keys.contains_key(&segment.id));
        set.sort_by_id();
        let root_ids = set.segments.iter().map(|segment| segment.previous_id);
        let mut root_ids = Vec::from_iter(root_ids.filter(|&id| set.find_index(id).is_none()));
        root_ids.sort_unstable();
        root_ids.dedup();
        set.segments.extend(root_ids.iter().map(|&id| Segment {
            id,
            previous_id: id,
            end_micros: 0,
            kind_index: None,
        }));
        set.sort_by_id();
        let mut chain = Self {
            archive_id,
            chain_id,
            positions: vec![None; set.segments.len()],
            set,
            branches: Vec::new(),
        };
        chain.create_branches(root_ids, committed_id);
        chain
    }

    fn create_branches(&mut self, root_ids: Vec<SegmentId>, committed_id: Option<SegmentId>) {
        let (set, segments) = (&self.set, &self.set.segments);
        let indexes = 0..segments.len() as u32;
        let mut indexes =
            Vec::from_iter(indexes.filter(|&index| segments[index as usize].kind_index.is_some()));
        indexes.sort_unstable_by_key(|&index| {
            let segment = segments[index as usize];
            (segment.previous_id, segment.end_micros, segment.id)
        });
        let list_successors = |index: u32| {
            let id = segments[index as usize].id;
            let get_previous_id = |&index: &u32| segments[index as usize].previous_id;
            let tail = &indexes[indexes.partition_point(|index| get_previous_id(index) < id)..];
            &tail[..(tail.iter().take_while(|index| get_previous_id(index) == id)).count()]
        };
        let is_committed = |index: u32| {
            Some(segments[index as usize].id) == committed_id || !list_successors(index).is_empty()
        };
        let find_root = |id| set.find_index(id).expect("the root was added") as u32;
        let roots = root_ids.into_iter().map(find_root);
        let mut pending = Vec::from_iter(roots.map(|index| (index, None, Duration::ZERO)));
        while let Some((first_index, parent, start_time)) = pending.pop() {
            let branch_index = self.branches.len() as u32;
            let (mut segment_indexes, mut next_index) = (Vec::new(), Some(first_index));
            while let Some(index) = next_index {
                let position = Some((branch_index, segment_indexes.len() as u32));
                let (leaves, histories) = set.find_histories(list_successors(index), is_committed);
                segment_indexes.push(index);
                segment_indexes.extend(leaves);
                next_index = histories.first().map(|&(index, _)| index);
                let forks = histories.into_iter().skip(1);
                pending.extend(forks.map(|(index, time)| (index, position, start_time.max(time))));
            }
            let (mut end_micros, mut split_offset) = (0, None);
            for (&index, offset) in segment_indexes.iter().zip(0..) {
                let segment = segments[index as usize];
                self.positions[index as usize] = Some((branch_index, offset));
                end_micros = end_micros.max(segment.end_micros);
                if let Some(SegmentKind::Split(_)) = set.get_kind(segment) {
                    split_offset = Some(offset);
                }
            }
            self.branches.push(Branch {
                parent,
                start_time,
                segment_indexes,
                end_micros,
                split_offset,
            });
        }
    }

    pub fn get_max_segment_bytes(&self) -> u64 {
        self.set.max_segment_bytes
    }

    /// Names the first segment after the backup of `link` that is marked as corrupt.
    pub fn describe_corruption(&self, link: ChainLink) -> Option<String> {
        let keys = (self.set.corrupt_keys.values()).filter(|key| key.end_time >= link.start_time);
        let path = keys.min_by_key(|key| key.end_time)?.to_path();
        Some(format!("Object {path} of the log archive is corrupt"))
    }

    /// Returns the last end time of the segments that are corrupt or follow a missing one, and begin after `time`.
    pub fn find_detached_time(&self, time: Duration) -> Option<Duration> {
        let branches = (self.branches.iter().zip(0..)).filter(|&(branch, index)| {
            // A root branch begins with the predecessor that is not listed.
            branch.parent.is_none()
                && branch.segment_indexes.len() > 1
                && self.get_segment((index, 1)).get_end_time() > time
        });
        let times = branches.map(|(branch, _)| Duration::from_micros(branch.end_micros));
        let corrupt_times = self.set.corrupt_keys.values().map(|key| key.end_time);
        times
            .chain(corrupt_times)
            .filter(|&end_time| end_time > time)
            .max()
    }

    fn find_key(&self, id: SegmentId) -> Option<SegmentKey> {
        let segment = self.set.segments[self.set.find_index(id)?];
        Some(SegmentKey {
            archive_id: self.archive_id,
            chain_id: self.chain_id,
            end_time: segment.get_end_time(),
            id,
            previous_id: segment.previous_id,
            kind: self.set.get_kind(segment)?,
        })
    }

    fn find_position(&self, id: SegmentId) -> Option<Position> {
        self.positions[self.set.find_index(id)?]
    }

    fn get_segment(&self, (branch_index, offset): Position) -> Segment {
        let index = self.branches[branch_index as usize].segment_indexes[offset as usize];
        self.set.segments[index as usize]
    }

    /// Returns the segment at `position`, and then its descendants within its branch.
    fn iterate_branch(&self, position: Position) -> impl Iterator<Item = Segment> {
        let indexes = &self.branches[position.0 as usize].segment_indexes[position.1 as usize..];
        let count = match self.has_successor(position) {
            true => indexes.len(),
            false => 1,
        };
        (indexes[..count].iter()).map(|&index| self.set.segments[index as usize])
    }

    fn has_successor(&self, (branch_index, offset): Position) -> bool {
        offset as usize + 1 < self.branches[branch_index as usize].segment_indexes.len()
            && self.get_segment((branch_index, offset + 1)).previous_id
                == self.get_segment((branch_index, offset)).id
    }

    /// Returns the segments after the backup of `link` through `last_id`, oldest first, or `None`
    /// if one is missing or `last_id` is on another fork.
    pub fn trace_path(&self, link: ChainLink, last_id: SegmentId) -> Option<Vec<SegmentKey>> {
        let (mut path, mut id, mut has_anchor) = (Vec::new(), last_id, last_id == link.anchor_id);
        while id != link.start_id {
            // The length ends a cycle of forged names.
            let key = (self.find_key(id)).filter(|_| path.len() < self.set.segments.len())?;
            path.push(key);
            id = key.previous_id;
            has_anchor |= id == link.anchor_id;
        }
        path.reverse();
        has_anchor.then_some(path)
    }

    /// Returns a time at which the segment `id` had been read from its log.
    pub fn find_later_time(&self, id: SegmentId) -> Option<Duration> {
        let mut times = (self.iterate_branch(self.find_position(id)?)).map(Segment::get_end_time);
        let end_time = times.next()?;
        times.find(|&time| time > end_time)
    }

    fn find_anchor(&self, link: ChainLink) -> Option<Position> {
        self.trace_path(link, link.anchor_id)?;
        self.find_position(link.anchor_id)
    }

    /// Returns one span for each history that continues the backup of `link`. The first has the anchor.
    pub fn list_spans(&self, link: ChainLink, time: Option<Duration>) -> Vec<Span> {
        let Some(anchor) = self.find_anchor(link) else {
            return Vec::new();
        };
        let mut first_offsets = BTreeMap::from([anchor]);
        for (branch, index) in self.branches.iter().zip(0..) {
            if let Some((parent_index, fork_offset)) = branch.parent
                && (first_offsets.get(&parent_index)).is_some_and(|&offset| offset <= fork_offset)
                && self.has_successor(anchor)
            {
                first_offsets.insert(index, 0);
            }
        }
        let create_span = |position: Position| {
            let branch = &self.branches[position.0 as usize];
            let (end_micros, split_offset) = match self.has_successor(position) {
                true => (branch.end_micros, branch.split_offset),
                false => (self.get_segment(position).end_micros, Some(position.1)),
            };
            let split_offset = split_offset.filter(|&offset| offset >= position.1);
            let mut span = self.create_span(position.0, Duration::from_micros(end_micros), time);
            span.split = split_offset.and_then(|offset| self.find_split((position.0, offset)));
            span.last_id = (time.filter(|&time| span.window.contains_time(time)))
                .and_then(|time| self.select_in_branch(position, time));
            span
        };
        first_offsets.into_iter().map(create_span).collect()
    }

    /// Returns the spans of the history that has committed `last_id`, and has no later write until
    /// `end_time`. It is empty unless that history continues the backup of `link`.
    pub fn list_spans_through(
        &self,
        link: ChainLink,
        (last_id, end_time): (SegmentId, Duration),
        time: Option<Duration>,
    ) -> Vec<Span> {
        if last_id == link.anchor_id && last_id == link.start_id {
            // The chain of a child that has no commands yet needs no listed segment.
            let window = RestoreWindow {
                start_time: Duration::ZERO,
                end_time,
            };
            return vec![Span {
                window,
                branch_id: self.chain_id.0,
                fork_time: None,
                last_id: (time.filter(|&time| window.contains_time(time))).map(|_| last_id),
                downtime: None,
                split: None,
            }];
        }
        let Some((anchor, mut last)) = self.find_anchor(link).zip(self.find_position(last_id))
        else {
            return Vec::new();
        };
        let (mut spans, mut end_time) = (Vec::new(), end_time);
        loop {
            let first = if last.0 == anchor.0 {
                anchor
            } else {
                (last.0, 0)
            };
            if first != last && (first.1 > last.1 || !self.has_successor(first)) {
                return Vec::new();
            }
            let mut span = self.create_span(last.0, end_time, time);
            span.split = self.find_split(last);
            span.last_id = (time.filter(|&time| span.window.contains_time(time)))
                .map(|time| self.select_ancestor(first, last, time));
            spans.insert(0, span);
            if first == anchor {
                return spans;
            }
            let Some(fork) = self.branches[last.0 as usize].parent else {
                return Vec::new();
            };
            (last, end_time) = (fork, self.get_segment(fork).get_end_time());
        }
    }

    fn create_span(&self, branch_index: u32, end_time: Duration, time: Option<Duration>) -> Span {
        let branch = &self.branches[branch_index as usize];
        Span {
            window: RestoreWindow {
                start_time: branch.start_time,
                end_time,
            },
            branch_id: self.chain_id.0 ^ self.get_segment((branch_index, 0)).id.0,
            fork_time: (branch.parent).map(|fork| self.get_segment(fork).get_end_time()),
            last_id: None,
            downtime: time.and_then(|time| self.find_downtime(branch_index, time)),
            split: None,
        }
    }

    fn find_downtime(&self, branch_index: u32, time: Duration) -> Option<RestoreWindow> {
        self.iterate_branch((branch_index, 0)).find_map(|segment| {
            let SegmentKind::Resume { start_time, .. } = self.set.get_kind(segment)? else {
                return None;
            };
            let downtime = RestoreWindow {
                start_time: segment.get_end_time(),
                end_time: start_time,
            };
            Some(downtime).filter(|downtime| downtime.contains_time(time))
        })
    }

    fn find_split(&self, position: Position) -> Option<(SegmentId, ChildChains)> {
        let segment = self.get_segment(position);
        match self.set.get_kind(segment)? {
            SegmentKind::Split(children) => Some((segment.id, children)),
            _ => None,
        }
    }

    fn select_in_branch(&self, first: Position, time: Duration) -> Option<SegmentId> {
        let segment =
            (self.iterate_branch(first)).find(|segment| segment.get_end_time() >= time)?;
        // An idle segment is deleted within seconds.
        Some(match self.set.get_kind(segment) {
            Some(SegmentKind::Idle) => segment.previous_id,
            _ => segment.id,
        })
    }

    /// Returns `last` or its first ancestor from `first` on that reaches `time`. While this history was
    /// not running, it prefers the last segment of the one that was.
    fn select_ancestor(&self, first: Position, last: Position, time: Duration) -> SegmentId {
        let mut is_running = true;
        for position in (first.1..last.1).map(|offset| (first.0, offset)) {
            let segment = self.get_segment(position);
            if !self.has_successor(position) {
                continue;
            }
            if segment.get_end_time() >= time {
                return segment.id;
            }
            if let Some(SegmentKind::Resume { start_time, .. }) = self.set.get_kind(segment) {
                is_running = start_time <= time;
            }
            if !is_running {
                break;
            }
        }
        let last = self.get_segment(last);
        if let Some(SegmentKind::Resume { start_time, .. }) = self.set.get_kind(last) {
            is_running &= start_time <= time;
        }
        ((!is_running)
            .then(|| self.select_in_branch(first, time))
            .flatten())
        .unwrap_or(last.id)
    }
}

impl SegmentSet {
    /// Divides `siblings`, which are sorted by their end times, into leaves and the first segments of
    /// histories. Each of those has the time from which its history was running, earliest first.
    fn find_histories(
        &self,
        siblings: &[u32],
        is_committed: impl Fn(u32) -> bool,
    ) -> (Vec<u32>, Vec<(u32, Duration)>) {
        let get_segment = |index: u32| self.segments[index as usize];
        let find_resume_times = |index| match self.get_kind(get_segment(index))? {
            SegmentKind::Resume {
                start_time,
                upload_time,
            } => Some((start_time, upload_time)),
            _ => None,
        };
        let (mut indexes, mut leaves): (Vec<_>, Vec<_>) =
            siblings.iter().partition(|&&index| is_committed(index));
        let upload_time = (indexes.iter()).filter_map(|&index| Some(find_resume_times(index)?.1));
        if let Some(upload_time) = upload_time.min() {
            // An idle history has only one leaf, and a parent after its cutover resumes no chain.
            indexes.extend(leaves.pop_if(|&mut index| {
                let segment = get_segment(index);
                segment.get_end_time() > upload_time + MAX_COMMIT_DELAY
                    || matches!(self.get_kind(segment), Some(SegmentKind::Split(_)))
            }));
        }
        let get_start = |index| match find_resume_times(index) {
            Some((start_time, _)) => (true, start_time),
            None => (false, get_segment(index).get_end_time()),
        };
        indexes.sort_by_key(|&index| get_start(index));
        let histories = (indexes.into_iter()).map(|index| (index, get_start(index).1));
        (leaves, histories.collect())
    }
}

#[cfg(test)]
mod tests;
