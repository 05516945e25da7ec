//! The sequential specification of one key, checked by `porcupine_rs`.
//!
//! A write with an unknown outcome is concurrent with all later operations, and the search is
//! exponential in the number of such writes. Each one is therefore replaced by an equivalent
//! bounded step. If a read returned its id, it took effect before that read returned. Otherwise it
//! can only have changed whether the key exists: it becomes pending at its call time, and takes
//! effect when a later step cannot be explained without it.
//!
//! Values never recur, so the search also rejects a write at once if reads of the value that it
//! overwrites remain. It is still exponential in the number of concurrent writes, so it first tries
//! only the order of their log indexes, and then one order of the upserts that no read returned.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use porcupine_rs::Model;

use crate::{Action, Key, Observation, Operation, Outcome, Value, Violation, Write, WriteId};

const MAX_REPORTED_OPERATIONS: usize = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Content {
    #[default]
    Absent,
    Present(Value),
    /// Written by an upsert that no read returned.
    Unobserved,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Register {
    content: Content,
    /// The reads of `content` that are not linearized yet, and those of any value of its upsert.
    remaining_value_read_count: u32,
    remaining_upsert_read_count: u32,
    /// The number of linearized steps that have a `Step::rank`.
    ranked_step_count: usize,
    pending_upsert_count: u32,
    pending_delete_count: u32,
    /// The `upsert_id` of each pending `Write::DeleteIf`, sorted.
    pending_delete_ids: Vec<WriteId>,
}

#[derive(Clone, Debug)]
struct Step {
    action: Action,
    /// The position of a write in the order that the search is restricted to.
    rank: Option<usize>,
    /// The result of an update, if a read returned it.
    observed_value: Option<Value>,
    /// The number of steps that read each value.
    read_counts: Arc<BTreeMap<Value, u32>>,
}

impl Register {
    /// Returns `None` if `step` is impossible in this state.
    fn apply_step(&mut self, step: &Step) -> Option<()> {
        if let Some(rank) = step.rank {
            (rank == self.ranked_step_count).then_some(())?;
            self.ranked_step_count += 1;
        }
        match step.action {
            Action::Read(Some(point)) => {
                self.require_value(point.value)?;
                self.remaining_value_read_count -= 1;
                self.remaining_upsert_read_count -= 1;
            }
            Action::Read(None) => self.require_absence()?,
            Action::ReadPresence => self.require_presence()?,
            Action::Write(write, Outcome::Acknowledged) => {
                self.apply_write(write, &step.read_counts)?
            }
            Action::Write(write, Outcome::Unknown) => self.add_pending_write(write),
            Action::Write(_, Outcome::Refused) => {}
        }
        step.observed_value
            .map_or(Some(()), |value| self.require_value(value))
    }

    fn apply_write(&mut self, write: Write, read_counts: &BTreeMap<Value, u32>) -> Option<()> {
        let get_read_count = |value| read_counts.get(&value).copied().unwrap_or(0);
        match write {
            Write::Upsert(upsert_id) => {
                self.clear_content()?;
                let value = Value {
                    upsert_id,
                    update_id: None,
                };
                let upsert_values = value..=Value {
                    upsert_id,
                    update_id: Some(WriteId::MAX),
                };
                self.content = Content::Present(value);
                self.remaining_value_read_count = get_read_count(value);
                self.remaining_upsert_read_count = read_counts
                    .range(upsert_values)
                    .map(|(_, count)| count)
                    .sum();
            }
            Write::UpdateIf { upsert_id, .. } | Write::DeleteIf { upsert_id }
                if !self.has_upsert_id(upsert_id) => {}
            Write::Update(update_id) | Write::UpdateIf { update_id, .. } => {
                self.require_presence()?;
                if let Content::Present(value) = &mut self.content {
                    (self.remaining_value_read_count == 0).then_some(())?;
                    value.update_id = Some(update_id);
                    self.remaining_value_read_count = get_read_count(*value);
                }
            }
            Write::Delete | Write::DeleteIf { .. } => self.clear_content()?,
        }
        Some(())
    }

    fn clear_content(&mut self) -> Option<()> {
        self.content = Content::Absent;
        (self.remaining_upsert_read_count == 0).then_some(())
    }

    fn require_value(&self, value: Value) -> Option<()> {
        (self.content == Content::Present(value)).then_some(())
    }

    fn add_pending_write(&mut self, write: Write) {
        match write {
            Write::Upsert(_) => self.pending_upsert_count += 1,
            Write::Delete => self.pending_delete_count += 1,
            Write::DeleteIf { upsert_id } => {
                self.pending_delete_ids.push(upsert_id);
                self.pending_delete_ids.sort_unstable();
            }
            Write::Update(_) | Write::UpdateIf { .. } => {}
        }
    }

    fn has_upsert_id(&self, upsert_id: WriteId) -> bool {
        matches!(self.content, Content::Present(value) if value.upsert_id == upsert_id)
    }

    fn require_presence(&mut self) -> Option<()> {
        if self.content == Content::Absent {
            self.pending_upsert_count = self.pending_upsert_count.checked_sub(1)?;
            self.content = Content::Unobserved;
        }
        Some(())
    }

    fn require_absence(&mut self) -> Option<()> {
        // An upsert id never recurs, so a pending `DeleteIf` need not be removed when it applies.
        if self.content != Content::Absent
            && !self
                .pending_delete_ids
                .iter()
                .any(|&id| self.has_upsert_id(id))
        {
            self.pending_delete_count = self.pending_delete_count.checked_sub(1)?;
        }
        self.clear_content()
    }
}

impl Model for Register {
    type State = Self;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, step: &Step) -> (bool, Self) {
        let mut state = state.clone();
        (state.apply_step(step).is_some(), state)
    }
}

/// `log_indexes` has the probable log index of some writes, by their call times.
pub(crate) fn check_linearizability(
    key: Key,
    operations: &[Operation],
    log_indexes: Option<&BTreeMap<u64, u64>>,
) -> Result<(), Violation> {
    let is_linearizable =
        |operations: &[Operation]| has_linearization(operations, &BTreeMap::new());
    if log_indexes.is_some_and(|log_indexes| has_linearization(operations, log_indexes))
        || has_linearization(operations, &rank_unobserved_upserts(operations))
        || is_linearizable(operations)
    {
        return Ok(());
    }
    let return_times = operations
        .iter()
        .map(|operation| operation.interval.return_time)
        .sorted()
        .collect_vec();
    let index =
        return_times.partition_point(|&time| is_linearizable(&truncate_history(operations, time)));
    let mut operations = truncate_history(operations, return_times[index]);
    operations.sort_by_key(|operation| operation.interval.return_time);
    operations.drain(..operations.len().saturating_sub(MAX_REPORTED_OPERATIONS));
    Err(Violation::NotLinearizable { key, operations })
}

/// Orders the acknowledged upserts that no read returned by their call times. They are usually
/// interchangeable, and the log index of a request for several shards may be that of another shard.
fn rank_unobserved_upserts(operations: &[Operation]) -> BTreeMap<u64, u64> {
    let observed_ids =
        BTreeSet::from_iter(
            operations
                .iter()
                .filter_map(|operation| match operation.action {
                    Action::Read(point) => Some(point?.value.upsert_id),
                    _ => None,
                }),
        );
    (operations.iter())
        .filter(|operation| {
            matches!(operation.action, Action::Write(Write::Upsert(id), Outcome::Acknowledged)
                if !observed_ids.contains(&id))
        })
        .map(|operation| (operation.interval.call_time, operation.interval.call_time))
        .collect()
}

/// Returns the history as it was known at `end_time`.
fn truncate_history(operations: &[Operation], end_time: u64) -> Vec<Operation> {
    let truncate_operation = |&operation: &Operation| match operation.action {
        _ if operation.interval.return_time <= end_time => Some(operation),
        Action::Write(write, _) if operation.interval.call_time <= end_time => Some(Operation {
            action: Action::Write(write, Outcome::Unknown),
            ..operation
        }),
        _ => None,
    };
    operations.iter().filter_map(truncate_operation).collect()
}

/// Searches only the orders in which `log_indexes` ascend.
fn has_linearization(operations: &[Operation], log_indexes: &BTreeMap<u64, u64>) -> bool {
    let operations = remove_implied_reads(operations);
    let (mut read_counts, mut first_observations) = (BTreeMap::new(), BTreeMap::new());
    for operation in &operations {
        if let Action::Read(Some(Observation { value, .. })) = operation.action {
            *read_counts.entry(value).or_default() += 1;
            for id in value.update_id.into_iter().chain([value.upsert_id]) {
                first_observations
                    .entry(id)
                    .or_insert((operation.interval.return_time, value));
            }
        }
    }
    let read_counts = Arc::new(read_counts);
    let is_deletion_condition = |upsert_id| {
        operations.iter().any(|operation| match operation.action {
            Action::Write(write, _) => write == Write::DeleteIf { upsert_id },
            _ => false,
        })
    };
    let to_step = |&Operation {
                       interval,
                       mut action,
                   }| {
        let (mut return_time, mut observed_value) = (interval.return_time, None);
        if let Action::Write(write, outcome) = &mut action {
            let observation = write.get_id().and_then(|id| first_observations.get(&id));
            (*outcome, return_time) = match (*outcome, observation, *write) {
                (Outcome::Refused, ..)
                | (Outcome::Unknown, None, Write::Update(_) | Write::UpdateIf { .. }) => {
                    return None;
                }
                (Outcome::Acknowledged, ..) => (Outcome::Acknowledged, return_time),
                (Outcome::Unknown, Some(&(time, _)), _) => {
                    (Outcome::Acknowledged, time.max(interval.call_time))
                }
                // Its id matters although no read returned it, so it stays unbounded.
                (Outcome::Unknown, None, Write::Upsert(id)) if is_deletion_condition(id) => {
                    (Outcome::Acknowledged, i64::MAX as u64)
                }
                (Outcome::Unknown, None, _) => (Outcome::Unknown, interval.call_time),
            };
            observed_value = observation
                .map(|&(_, value)| value)
                .filter(|value| value.update_id == write.get_id());
        }
        Some(porcupine_rs::Operation::<Register> {
            client_id: None,
            call_time: interval.call_time as i64,
            return_time: return_time as i64,
            op: Step {
                action,
                rank: None,
                observed_value,
                read_counts: read_counts.clone(),
            },
            metadata: None,
        })
    };
    let mut steps = operations.iter().filter_map(to_step).collect_vec();
    let ranked_steps = (steps.iter_mut())
        .filter_map(|step| Some((log_indexes.get(&(step.call_time as u64))?, step)))
        .sorted_by_key(|(log_index, _)| *log_index);
    for (rank, (_, step)) in ranked_steps.enumerate() {
        step.op.rank = Some(rank);
    }
    porcupine_rs::check_operations(&steps)
}

/// Sorts by return time, and omits each read whose interval contains that of an equal read.
fn remove_implied_reads(operations: &[Operation]) -> Vec<Operation> {
    let mut retained: Vec<Operation> = Vec::new();
    for operation in operations
        .iter()
        .sorted_by_key(|operation| operation.interval.return_time)
    {
        let call_time = operation.interval.call_time;
        let mut overlapping = retained
            .iter()
            .rev()
            .take_while(|other| other.interval.return_time >= call_time);
        if matches!(operation.action, Action::Write(..))
            || !overlapping.any(|other| {
                other.action == operation.action && other.interval.call_time >= call_time
            })
        {
            retained.push(*operation);
        }
    }
    retained
}
