//! Copies payload indexes, and replaces only those that `migrate` itself has left in the target.

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{
    marker::Marker,
    pass::Migration,
    schema::{IndexSchemas, collect_index_schemas, list_index_changes, normalize_index_schema},
    state::PassState,
    writer::describe_foreign_writes,
};

impl Migration {
    /// Fails if the pass would revert another client's creation, change or deletion of an index.
    pub fn check_index_changes(&self, source_info: &Value, target_info: &Value) -> Result<()> {
        let schemas = collect_index_schemas(target_info);
        let recorded_versions = Marker::from_info(target_info)
            .map_or_else(|| vec![IndexSchemas::new()], |marker| marker.index_versions);
        for (field_name, _) in list_index_changes(source_info, target_info) {
            // Release 0.4.0 recorded the source's form.
            let is_recorded = (recorded_versions.iter()).any(|version| {
                version.get(field_name).map(normalize_index_schema).as_ref()
                    == schemas.get(field_name)
            });
            ensure!(
                is_recorded || self.options.overwrite,
                "cannot change the payload index of {field_name:?}: {}",
                describe_foreign_writes(&self.target)
            );
        }
        Ok(())
    }

    pub async fn synchronize_indexes(
        &self,
        source_info: &Value,
        state: &mut PassState,
    ) -> Result<()> {
        let target = &self.target;
        let target_info = target.fetch_info().await?;
        let pass_id = state.pass_id;
        let record_indexes = |infos: &[&Value]| {
            let mut versions = Vec::from_iter(infos.iter().copied().map(collect_index_schemas));
            versions.dedup();
            Marker::update_in_target(target, pass_id, |marker| marker.index_versions = versions)
        };
        record_indexes(&[&target_info, source_info]).await?;
        for (field_name, schema) in list_index_changes(source_info, &target_info) {
            (target.set_index(field_name, schema).await)
                .with_context(|| format!("cannot copy the payload index of {field_name:?}"))?;
            state.summary.changed_index_count += 1;
        }
        record_indexes(&[source_info]).await
    }
}
