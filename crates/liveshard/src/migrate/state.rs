//! The position and the counts of a pass, and the file from which it resumes.

use std::{
    io::{ErrorKind, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::collection::PointId;

#[derive(Serialize, Deserialize)]
pub struct PassState {
    source: String,
    target: String,
    /// The pass has written its differences for all lower ids.
    pub next_offset: Option<PointId>,
    pub summary: Summary,
}

impl PassState {
    pub fn new(source: String, target: String) -> Self {
        Self {
            source,
            target,
            next_offset: None,
            summary: Summary::default(),
        }
    }

    /// Fails if the file belongs to another pair of collections.
    pub fn load_matching_state(&self, path: &Path) -> Result<Option<Self>> {
        let content = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read --state-file {path:?}"))?,
        };
        let state: Self = serde_json::from_slice(&content)
            .with_context(|| format!("invalid --state-file {path:?}"))?;
        ensure!(
            (&state.source, &state.target) == (&self.source, &self.target),
            "{path:?} records an unfinished pass from {:?} to {:?}; delete it, or choose another --state-file",
            state.source,
            state.target
        );
        Ok(Some(state))
    }

    pub fn save_state(&self, path: &Path) -> Result<()> {
        let replace_file = || -> Result<()> {
            let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.as_file().sync_data()?;
            file.persist(path)?;
            Ok(())
        };
        replace_file().with_context(|| format!("cannot write --state-file {path:?}"))
    }
}

/// What a pass found in the target, and the sizes of both sides at its end.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub equal_point_count: u64,
    pub missing_point_count: u64,
    pub changed_point_count: u64,
    /// The points that the source lacks.
    pub extra_point_count: u64,
    pub changed_index_count: u64,
    pub source_point_count: u64,
    pub target_point_count: u64,
}

impl Summary {
    pub fn count_compared_points(&self) -> u64 {
        self.equal_point_count + self.missing_point_count + self.changed_point_count
    }

    pub fn has_differences(&self) -> bool {
        self.missing_point_count + self.changed_point_count + self.extra_point_count > 0
            || self.changed_index_count > 0
            || self.source_point_count != self.target_point_count
    }

    pub fn format_report(&self, is_verification: bool) -> String {
        let conclusion = match (self.has_differences(), is_verification) {
            (false, _) => "The collections are equal.",
            (true, true) => "Nothing was changed.",
            (true, false) => {
                "The differences were copied. To copy later changes, run a pass with --update."
            }
        };
        format!(
            "Points in the target: {} equal, {} missing, {} changed, {} extra\n\
             Payload indexes that differed: {}\n\
             Points now: {} in the source, {} in the target\n{conclusion}",
            self.equal_point_count,
            self.missing_point_count,
            self.changed_point_count,
            self.extra_point_count,
            self.changed_index_count,
            self.source_point_count,
            self.target_point_count,
        )
    }
}
