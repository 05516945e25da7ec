//! The one admission of disk space on a node. See `journal/decisions/disk-space-admission.md`.

use std::sync::Arc;

use liveshard_model::{Error, Result, SpaceLevel, compute_reserve_bytes};
use parking_lot::Mutex;

use crate::{DiskSpace, Runtime};

/// What [`SpacePurpose::Replacement`] leaves for manifests and WAL commits on a large disk.
const MAX_COMMIT_HEADROOM_BYTES: u64 = 2 << 20;
/// A backlog of at most this fraction of the free space is always admitted.
const SMALL_BACKLOG_DIVISOR: u64 = 256;

/// Determines how much of the disk's reserve a reservation may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpacePurpose {
    /// A restore or an upload. It takes none of the reserve.
    Import,
    /// A client's write. It may take half of the reserve, because `SpaceLevel::Low` refuses the next.
    Write,
    /// Files that replace others, on this node or on another one. They may be the only way to free
    /// space, so they leave only the room for the commit that does so.
    Replacement,
}

/// The measured space of the disk, minus the bytes that admitted work has yet to write.
#[derive(Default)]
pub struct SpaceBudget(Mutex<State>);

#[derive(Default)]
struct State {
    /// `None` until the first measurement.
    space: Option<DiskSpace>,
    unsaved_bytes: u64,
    reserved_write_bytes: u64,
    reserved_file_bytes: u64,
    /// The sum of all ended reservations. It never decreases.
    written_bytes: u64,
    /// The part of `written_bytes` that `space` reflects.
    measured_written_bytes: u64,
    /// The most free space since the level became `SpaceLevel::Exhausted`.
    max_exhausted_free_bytes: Option<u64>,
    /// The size of the backlogs that were admitted since then.
    backlog_bytes: u64,
}

impl State {
    /// Ignores all reservations.
    fn compute_limit_bytes(&self, purpose: SpacePurpose) -> u64 {
        let Some(space) = self.space else {
            return u64::MAX;
        };
        let reserve_bytes = compute_reserve_bytes(space.total_bytes);
        space.free_bytes.saturating_sub(match purpose {
            SpacePurpose::Import => self.unsaved_bytes + reserve_bytes,
            SpacePurpose::Write => self.unsaved_bytes + reserve_bytes / 2,
            SpacePurpose::Replacement => MAX_COMMIT_HEADROOM_BYTES.min(reserve_bytes / 8),
        })
    }

    fn get_unmeasured_bytes(&self) -> u64 {
        self.written_bytes - self.measured_written_bytes
    }

    fn compute_available_bytes(&self, purpose: SpacePurpose) -> u64 {
        self.compute_limit_bytes(purpose).saturating_sub(
            self.reserved_write_bytes + self.reserved_file_bytes + self.get_unmeasured_bytes(),
        )
    }

    fn get_reserved_bytes_mut(&mut self, purpose: SpacePurpose) -> &mut u64 {
        match purpose {
            SpacePurpose::Write => &mut self.reserved_write_bytes,
            SpacePurpose::Import | SpacePurpose::Replacement => &mut self.reserved_file_bytes,
        }
    }
}

/// A refused reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpaceShortage {
    pub required_bytes: u64,
    pub available_bytes: u64,
    /// Whether `required_bytes` would fit without the other reservations.
    pub is_transient: bool,
}

impl SpaceBudget {
    /// Reserves `byte_count` bytes of the space at the latest [`Runtime::measure_space`].
    pub fn reserve_bytes(
        self: &Arc<Self>,
        purpose: SpacePurpose,
        byte_count: u64,
    ) -> Result<SpaceReservation, SpaceShortage> {
        let mut state = self.0.lock();
        let available_bytes = state.compute_available_bytes(purpose);
        if byte_count > available_bytes {
            return Err(SpaceShortage {
                required_bytes: byte_count,
                available_bytes,
                is_transient: byte_count <= state.compute_limit_bytes(purpose),
            });
        }
        *state.get_reserved_bytes_mut(purpose) += byte_count;
        Ok(SpaceReservation {
            budget: self.clone(),
            purpose,
            remaining_bytes: Mutex::new(byte_count),
        })
    }

    pub fn get_available_bytes(&self, purpose: SpacePurpose) -> u64 {
        self.0.lock().compute_available_bytes(purpose)
    }

    /// The bytes that admitted imports and replacements have yet to write.
    pub fn get_reserved_file_bytes(&self) -> u64 {
        self.0.lock().reserved_file_bytes
    }

    /// Records the node's `level`, and the `unsaved_bytes` that flushes and checkpoints will add to the disk.
    pub fn record_usage(&self, level: SpaceLevel, unsaved_bytes: u64) {
        let mut state = self.0.lock();
        state.unsaved_bytes = unsaved_bytes;
        state.max_exhausted_free_bytes = (state.space.map(|space| space.free_bytes))
            .max(state.max_exhausted_free_bytes)
            .filter(|_| level == SpaceLevel::Exhausted);
        if level != SpaceLevel::Exhausted {
            state.backlog_bytes = 0;
        }
    }

    /// Records that a follower has stored `byte_count` bytes after [`Self::can_log_backlog`].
    pub fn record_backlog(&self, byte_count: u64) {
        self.0.lock().backlog_bytes += byte_count;
    }

    /// Whether a follower may add `byte_count` bytes of missed writes, as entries or files, after
    /// the WAL's `pending_bytes`. At `SpaceLevel::Exhausted`, all such backlogs may take a third of
    /// the free space, so that their flushes leave another third for deletions and metadata changes.
    pub fn can_log_backlog(&self, byte_count: u64, pending_bytes: u64) -> bool {
        let state = self.0.lock();
        let (Some(space), Some(max_free_bytes)) = (state.space, state.max_exhausted_free_bytes)
        else {
            return true;
        };
        let free_bytes = space.free_bytes.saturating_sub(pending_bytes);
        byte_count <= free_bytes / SMALL_BACKLOG_DIVISOR
            // Earlier backlogs may have replaced points, and so have taken no space.
            || byte_count + max_free_bytes / 3 * 2 <= free_bytes
            // Another program may have taken the space.
            || 3 * byte_count + 2 * state.backlog_bytes <= free_bytes
    }
}

/// Space that other admissions cannot take. Its end counts as a write until the next measurement.
pub struct SpaceReservation {
    budget: Arc<SpaceBudget>,
    purpose: SpacePurpose,
    remaining_bytes: Mutex<u64>,
}

impl SpaceReservation {
    /// Ends the reservation of `byte_count` bytes, which are now on the disk.
    pub fn record_write(&self, byte_count: u64) {
        let mut remaining_bytes = self.remaining_bytes.lock();
        let byte_count = byte_count.min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        let mut state = self.budget.0.lock();
        *state.get_reserved_bytes_mut(self.purpose) -= byte_count;
        state.written_bytes += byte_count;
    }
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.record_write(u64::MAX);
    }
}

impl Runtime {
    /// Measures the disk, and updates the [`SpaceBudget`].
    pub async fn measure_space(&self) -> std::io::Result<DiskSpace> {
        let budget = self.get_space_budget();
        let written_bytes = budget.0.lock().written_bytes;
        let space = self.get_disk().get_space().await?;
        let mut state = budget.0.lock();
        (state.space, state.measured_written_bytes) = (Some(space), written_bytes);
        Ok(space)
    }

    /// Measures the disk, and reserves `byte_count` bytes. `Error::DiskFull` names `operation`.
    pub async fn reserve_space(
        &self,
        operation: &str,
        purpose: SpacePurpose,
        byte_count: u64,
    ) -> Result<SpaceReservation> {
        self.measure_space().await?;
        let result = self.get_space_budget().reserve_bytes(purpose, byte_count);
        result.map_err(|shortage| {
            let suffix = match purpose {
                SpacePurpose::Import => " above the disk's reserve. Delete data or add disk space",
                SpacePurpose::Write | SpacePurpose::Replacement => "",
            };
            Error::DiskFull(format!(
                "{operation} requires {byte_count} bytes, but {} bytes are available{suffix}",
                shortage.available_bytes
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_free_bytes(budget: &SpaceBudget, free_bytes: u64) {
        budget.0.lock().space = Some(DiskSpace {
            free_bytes,
            total_bytes: 64_000,
            free_inode_count: u64::MAX,
        });
        budget.record_usage(SpaceLevel::Exhausted, 0);
    }

    #[test]
    fn backlogs_get_a_third_of_the_space_that_another_program_leaves() {
        let budget = SpaceBudget::default();
        set_free_bytes(&budget, 1800);
        set_free_bytes(&budget, 900);
        assert!(budget.can_log_backlog(300, 0) && !budget.can_log_backlog(301, 0));
        budget.record_backlog(300);
        set_free_bytes(&budget, 600);
        assert!(budget.can_log_backlog(2, 0) && !budget.can_log_backlog(3, 0));
    }
}
