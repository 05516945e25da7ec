//! The sequential specification of one key, checked by `porcupine_rs`.
//!
//! A write with an unknown outcome is concurrent with all later operations, and the search is
//! exponential in the number of such writes. Each one is therefore replaced by an equivalent
//! bounded step. If a read returned its id, it took effect before that read returned. Otherwise it
//! can only have changed whether the key exists: it becomes pending at its call time, and takes
//! effect when a later step cannot be explained without it.

use std::collections::BTreeMap;

use itertools::Itertools;
use porcupine_rs::Model;

use crate::{Action, Key, Operation, Outcome, Value, Violation, Write, WriteId};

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
    pending_upsert_count: u32,
    pending_delete_count: u32,
    /// The `upsert_id` of each pending `Write::DeleteIf`, sorted.
    pending_delete_ids: Vec<WriteId>,
}

impl Register {
    /// Returns `None` if `action` is impossible in this state.
    fn apply_action(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Read(Some(point)) => {
                (self.content == Content::Present(point.value)).then_some(())?
            }
            Action::Read(None) => self.require_absence()?,
            Action::ReadPresence => self.require_presence()?,
            Action::Write(write, Outcome::Acknowledged) => self.apply_write(write)?,
            Action::Write(write, Outcome::Unknown) => self.add_pending_write(write),
            Action::Write(_, Outcome::Refused) => {}
        }
        Some(())
    }

    fn apply_write(&mut self, write: Write) -> Option<()> {
        match write {
            Write::Upsert(upsert_id) => {
                self.content = Content::Present(Value {
                    upsert_id,
                    update_id: None,
                })
            }
            Write::UpdateIf { upsert_id, .. } | Write::DeleteIf { upsert_id }
                if !self.has_upsert_id(upsert_id) => {}
            Write::Update(update_id) | Write::UpdateIf { update_id, .. } => {
                self.require_presence()?;
                if let Content::Present(value) = &mut self.content {
                    value.update_id = Some(update_id);
                }
            }
            Write::Delete | Write::DeleteIf { .. } => self.content = Content::Absent,
        }
        Some(())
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
        self.content = Content::Absent;
        Some(())
    }
}

impl Model for Register {
    type State = Self;
    type Op = Action;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, action: &Action) -> (bool, Self) {
        let mut state = state.clone();
        (state.apply_action(*action).is_some(), state)
    }
}

pub(crate) fn check_linearizability(key: Key, operations: &[Operation]) -> Result<(), Violation> {
    if is_linearizable(operations) {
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

fn is_linearizable(operations: &[Operation]) -> bool {
    let observation_times = find_first_observation_times(operations);
    let bound_operation = |&Operation {
                               interval,
                               mut action,
                           }| {
        let mut return_time = interval.return_time;
        if let Action::Write(write, Outcome::Unknown) = action {
            return_time = interval.call_time;
            if let Write::Upsert(id) | Write::Update(id) | Write::UpdateIf { update_id: id, .. } =
                write
                && let Some(&observation_time) = observation_times.get(&id)
            {
                action = Action::Write(write, Outcome::Acknowledged);
                return_time = return_time.max(observation_time);
            }
        }
        porcupine_rs::Operation::<Register> {
            client_id: None,
            call_time: interval.call_time as i64,
            return_time: return_time as i64,
            op: action,
            metadata: None,
        }
    };
    porcupine_rs::check_operations(&operations.iter().map(bound_operation).collect_vec())
}

fn find_first_observation_times(operations: &[Operation]) -> BTreeMap<WriteId, u64> {
    let mut times = BTreeMap::new();
    for operation in operations {
        if let Action::Read(Some(point)) = operation.action {
            for id in [Some(point.value.upsert_id), point.value.update_id]
                .into_iter()
                .flatten()
            {
                let time = times.entry(id).or_insert(u64::MAX);
                *time = operation.interval.return_time.min(*time);
            }
        }
    }
    times
}
