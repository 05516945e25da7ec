//! Stores the set of suspect files, so that a restart does not make a corrupt replica healthy.
//!
//! A marker is an empty file `<hash>.suspect`, which needs no data block on a full disk. An install
//! replaces the directory, and so deletes the markers together with the corrupt files.

use std::{collections::BTreeSet, convert::Infallible};

use liveshard_model::{ContentHash, Result};
use liveshard_runtime::Backoff;

use super::FileDirectory;

const MARKER_SUFFIX: &str = ".suspect";

impl FileDirectory {
    /// If `name` is the marker of a referenced file, makes that file a suspect and returns true.
    pub(super) fn load_suspect_marker(&self, name: &str) -> bool {
        let hash = (name.strip_suffix(MARKER_SUFFIX)).and_then(|stem| stem.parse().ok());
        let file = hash.and_then(|hash| self.find_file(hash));
        file.inspect(|file| file.set_suspect(true)).is_some()
    }

    /// Keeps the markers equal to the suspects. Call it before any file is verified, and cancel the
    /// future before the references of a closed directory are dropped.
    pub fn maintain_suspect_markers(&self) -> impl Future<Output = Infallible> + use<> {
        let (directory, mut receiver) = (self.clone(), self.suspect_hashes.subscribe());
        // The hashes that may have a marker.
        let mut marked_hashes = receiver.borrow().clone();
        async move {
            let mut backoff = Backoff::for_background();
            loop {
                let suspect_hashes = receiver.borrow_and_update().clone();
                marked_hashes.extend(&suspect_hashes);
                if let Err(error) = directory
                    .update_markers(&marked_hashes, &suspect_hashes)
                    .await
                {
                    tracing::warn!(%error, "cannot store which files are corrupt");
                    backoff.wait_for_retry().await;
                    continue;
                }
                marked_hashes = suspect_hashes;
                backoff.record_success();
                receiver
                    .changed()
                    .await
                    .expect("the directory owns the sender");
            }
        }
    }

    async fn update_markers(
        &self,
        hashes: &BTreeSet<ContentHash>,
        suspect_hashes: &BTreeSet<ContentHash>,
    ) -> Result<()> {
        if hashes.is_empty() {
            return Ok(());
        }
        let disk = self.runtime.get_disk();
        for hash in hashes {
            let path = self.path.join(format!("{hash}{MARKER_SUFFIX}"));
            match (suspect_hashes.contains(hash), disk.has_path(&path).await?) {
                (true, false) => drop(disk.create_file(&path).await?),
                (false, true) => disk.remove_file(&path).await?,
                _ => {}
            }
        }
        self.sync_names().await
    }
}
