//! The cached and the durable content of one file.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;

use crate::environment::Environment;

/// A power loss keeps or loses each sector of an unsynced write independently.
const SECTOR_BYTES: usize = 512;

/// The probability that a lost sector of a torn direct write has neither its old nor its new content.
const SECTOR_CORRUPTION_PROBABILITY: f64 = 0.1;

#[derive(Clone)]
pub(super) enum Change {
    Write {
        offset: usize,
        data: Bytes,
        is_direct: bool,
    },
    SetLength(usize),
}

#[derive(Clone, Default)]
pub(super) struct FileContent {
    /// Equals `durable` with `unsynced_changes` applied.
    current: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    /// In ascending order of change number.
    unsynced_changes: VecDeque<(u64, Change)>,
}

impl FileContent {
    pub fn as_slice(&self) -> &[u8] {
        &self.current
    }

    pub fn apply_change(&mut self, change_number: u64, change: Change) {
        apply_change(&mut self.current, &change);
        self.unsynced_changes.push_back((change_number, change));
    }

    pub fn sync_changes(&mut self, last_change_number: u64) {
        while let Some((_, change)) = self
            .unsynced_changes
            .pop_front_if(|(number, _)| *number <= last_change_number)
        {
            apply_change(&mut self.durable, &change);
        }
    }

    pub fn lose_unsynced_changes(&mut self, environment: &Environment) {
        let survival_probability = [0.0, 0.5, 0.9][environment.generate_in_range(0..3usize)];
        while let Some((_, change)) = self.unsynced_changes.pop_front() {
            if !environment.generate_bool(survival_probability) {
                continue;
            }
            match change {
                Change::Write {
                    offset,
                    data,
                    is_direct,
                } if environment.generate_bool(0.5) => {
                    self.apply_torn_write(offset, &data, is_direct, environment);
                }
                change => apply_change(&mut self.durable, &change),
            }
        }
        self.current = self.durable.clone();
    }

    pub fn flip_bits(&mut self, offset: usize, mask: u8) {
        Arc::make_mut(&mut self.current)[offset] ^= mask;
        self.durable = self.current.clone();
        self.unsynced_changes.clear();
    }

    fn apply_torn_write(
        &mut self,
        mut offset: usize,
        mut data: &[u8],
        is_direct: bool,
        environment: &Environment,
    ) {
        let durable = Arc::make_mut(&mut self.durable);
        while !data.is_empty() {
            let (sector, rest) =
                data.split_at(data.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
            if environment.generate_bool(0.7) {
                write_bytes(durable, offset, sector);
            } else if is_direct && environment.generate_bool(SECTOR_CORRUPTION_PROBABILITY) {
                write_bytes(
                    durable,
                    offset,
                    &[environment.generate_in_range(0..=u8::MAX); SECTOR_BYTES],
                );
            }
            offset += sector.len();
            data = rest;
        }
    }
}

fn apply_change(content: &mut Arc<Vec<u8>>, change: &Change) {
    let content = Arc::make_mut(content);
    match change {
        Change::Write { offset, data, .. } => write_bytes(content, *offset, data),
        Change::SetLength(length) => content.resize(*length, 0),
    }
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, data: &[u8]) {
    content.resize(content.len().max(offset), 0);
    let (overwritten, appended) = data.split_at(data.len().min(content.len() - offset));
    content[offset..][..overwritten.len()].copy_from_slice(overwritten);
    content.extend_from_slice(appended);
}
