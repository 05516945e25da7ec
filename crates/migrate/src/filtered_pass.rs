//! The start of a pass with `--filter`. It cannot check the digest of the target, so it requires that
//! the target has been locked since a full pass. See `journal/decisions/migration-filter.md`.

use anyhow::{Context, Result};
use serde_json::Value;

use crate::{marker::Marker, pass::Migration, state::PassState, writer::WriteScope};

impl Migration {
    /// Takes over the lock of the previous pass.
    pub async fn prepare_filtered_pass(
        &self,
        source_info: &Value,
        target_info: Option<&Value>,
    ) -> Result<(PassState, WriteScope<'_>)> {
        let Self {
            source,
            target,
            options,
        } = self;
        let source_location = source.collection.get_location();
        let lock = match target_info {
            Some(_) => target.fetch_lock().await?,
            None => None,
        };
        let (lock, marker) = (lock.zip(target_info.and_then(Marker::from_info)))
            .filter(|(lock, marker)| marker.verified_tokens.contains(&lock.token))
            .with_context(|| format!(
                "--filter requires that {:?} has stayed locked since a full pass succeeded. Run a pass with --keep-lock and without --filter first",
                target.get_location()
            ))?;
        let mut state = PassState::new(source_location.clone(), target.get_location(), true);
        self.load_valid_state(&state, Some(&marker))?;
        // An interruption can leave the lock with either token.
        Marker::update_in_target(target, marker.pass_id, |marker| {
            marker.verified_tokens = vec![lock.token, target.get_token()];
        })
        .await?;
        (target.acquire_lock(source_location, Some(lock.token)).await)
            .context("cannot lock the target")?;

        let target_info = &target.fetch_info().await?;
        self.check_index_changes(source_info, target_info)?;
        let marker =
            Marker::from_info(target_info).context("the target was replaced during the pass")?;
        match self.load_valid_state(&state, Some(&marker))? {
            Some(mut saved) => {
                saved
                    .resolve_pending_writes(target, options.batch_size)
                    .await?;
                (state.pass_id, state.digest) = (saved.pass_id, saved.digest);
            }
            // The writes of an interrupted pass are unknown, so no later full pass may trust the digest.
            None if marker.pass_id.is_some() => state.digest.0 = rand::random(),
            None => state.digest = marker.digest,
        }
        state.save_state(&options.state_file)?;
        let marker = Marker {
            verified_tokens: vec![target.get_token()],
            ..state.to_marker(target_info, false)
        };
        marker.write_to_target(target).await?;
        let scope = match options.get_effective_filter() {
            Some(filter) => WriteScope::Matches(filter),
            None => {
                eprintln!(
                    "All points are compared, because this pass unlocks the target. With --keep-lock, only the matches of --filter are."
                );
                WriteScope::RemainingIds
            }
        };
        Ok((state, scope))
    }
}
