//! The file from which an interrupted pass resumes.

use std::{
    io::{ErrorKind, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::NamedTempFile;

use super::{collection::PointId, summary::Summary};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct PassState {
    format_version: u32,
    source: String,
    target: String,
    /// The pass has written its differences for all lower ids.
    pub next_offset: Option<PointId>,
    pub summary: Summary,
}

impl PassState {
    pub fn new(source: String, target: String) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            source,
            target,
            next_offset: None,
            summary: Summary::default(),
        }
    }

    fn from_json(content: &[u8]) -> Result<Self> {
        let state: Value = serde_json::from_slice(content)?;
        let version = &state["format_version"];
        ensure!(
            *version == FORMAT_VERSION,
            "format version is {version}, expected {FORMAT_VERSION}"
        );
        Ok(Self::deserialize(state)?)
    }

    /// Fails if the file belongs to another pair of collections.
    pub fn load_matching_state(&self, path: &Path) -> Result<Option<Self>> {
        let content = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read --state-file {path:?}"))?,
        };
        let state =
            Self::from_json(&content).with_context(|| format!("invalid --state-file {path:?}"))?;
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
