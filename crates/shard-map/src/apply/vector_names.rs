//! Adds and removes vector names. See `journal/decisions/vector-names.md`.
//!
//! An added name is pending, and hidden from clients, until every shard has its column. A removed name
//! is hidden at once. So a shard has the column of each name in the maps that it accepts.

use liveshard_model::{
    ClusterVersion, CollectionId, ContentHash, Error, MapVersion, Result, ShardSchema, Tagged,
    TuningParams, UpdateCollection, VectorName, VectorParams, limits,
};
use serde::{Deserialize, Serialize};

use super::{
    collections::{raise_minimum_map_version, set_codebook, update_collection},
    edit_collection,
};
use crate::{CodebookInfo, Collection, Command, ProbeBudgets, ShardMap, VectorChanges};

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorCommand {
    pub vector_name: VectorName,
    pub action: VectorAction,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VectorAction {
    /// Makes the name pending, unless it exists. It replaces a pending name with other parameters.
    Prepare(VectorParams),
    /// Propose it only after every shard has applied a `ShardSchema` with this addition.
    Publish {
        added_version: MapVersion,
        tuning_patch: TuningParams,
    },
    Remove {
        tuning_patch: TuningParams,
    },
    /// `Command::SetCodebook` for an added name.
    SetCodebook {
        added_version: MapVersion,
        expected_hash: Option<ContentHash>,
        codebook: CodebookInfo,
    },
    /// Fails if the budgets are those of another codebook than the current one.
    SetProbeBudgets(Option<ProbeBudgets>),
}

impl ShardMap {
    /// Fails unless a `Command::Vector` may be proposed.
    pub fn check_vector_name_support(&self) -> Result<()> {
        if self.cluster_version >= ClusterVersion::V4 {
            return Ok(());
        }
        Err(Error::InvalidInput(format!(
            "Adding or removing a vector name needs cluster version {}, but the cluster has version {}. Finish the upgrade first",
            ClusterVersion::V4,
            self.cluster_version
        )))
    }
}

impl Collection {
    pub fn build_budget_command(
        &self,
        vector_name: &str,
        budgets: Option<ProbeBudgets>,
    ) -> Command {
        let command = VectorCommand {
            vector_name: vector_name.to_owned(),
            action: VectorAction::SetProbeBudgets(budgets),
        };
        Command::Vector(self.id, Tagged(command))
    }

    /// Returns the command that replaces the current codebook of `vector_name`.
    pub fn build_codebook_command(&self, vector_name: &str, codebook: CodebookInfo) -> Command {
        let expected_hash = self.codebooks.get(vector_name).map(|current| current.hash);
        let added_version = self.find_added_version(vector_name).unwrap_or_default();
        let vector_name = vector_name.to_owned();
        if added_version == MapVersion::default() {
            return Command::SetCodebook {
                collection_id: self.id,
                vector_name,
                expected_hash,
                codebook,
            };
        }
        let action = VectorAction::SetCodebook {
            added_version,
            expected_hash,
            codebook,
        };
        Command::Vector(
            self.id,
            Tagged(VectorCommand {
                vector_name,
                action,
            }),
        )
    }
}

pub fn apply_vector_command(
    map: &mut ShardMap,
    collection_id: CollectionId,
    VectorCommand {
        vector_name,
        action,
    }: &VectorCommand,
) -> Result<()> {
    map.check_vector_name_support()?;
    let (version, collection) = (map.version, edit_collection(map, collection_id)?);
    let is_published = collection.config.vectors.contains_key(vector_name);
    let tuning_patch = match action {
        VectorAction::Prepare(params) => {
            return prepare_name(collection, vector_name, *params, version);
        }
        VectorAction::SetCodebook {
            added_version,
            expected_hash,
            codebook,
        } => {
            return set_codebook(
                collection,
                vector_name,
                *added_version,
                *expected_hash,
                *codebook,
            );
        }
        VectorAction::SetProbeBudgets(budgets) => {
            return set_probe_budgets(collection, vector_name, *budgets);
        }
        VectorAction::Publish {
            added_version,
            tuning_patch,
        } => {
            let params = (collection.get_shard_schema())
                .filter(|schema| schema.get_added_version(vector_name) == *added_version)
                .and_then(|schema| schema.vectors.get(vector_name).copied())
                .ok_or_else(|| Error::from_superseded_vector(vector_name))?;
            collection
                .config
                .vectors
                .insert(vector_name.clone(), params);
            (!is_published).then_some(tuning_patch)
        }
        VectorAction::Remove { tuning_patch } => {
            if collection.get_shard_vectors().contains_key(vector_name) {
                let schema = &mut open_changes(collection, version).shard_schema;
                schema.vectors.remove(vector_name);
                schema.added_versions.remove(vector_name);
            }
            collection.config.vectors.remove(vector_name);
            collection.codebooks.remove(vector_name);
            collection.probe_budgets.remove(vector_name);
            is_published.then_some(tuning_patch)
        }
    };
    if let Some(tuning_patch) = tuning_patch.cloned() {
        let update = UpdateCollection {
            replication_factor: None,
            tuning_patch,
        };
        update_collection(collection, &update)?;
        raise_minimum_map_version(map, collection_id, version);
    }
    Ok(())
}

fn set_probe_budgets(
    collection: &mut Collection,
    vector_name: &str,
    budgets: Option<ProbeBudgets>,
) -> Result<()> {
    let Some(budgets) = budgets else {
        collection.probe_budgets.remove(vector_name);
        return Ok(());
    };
    let hash = (collection.codebooks.get(vector_name)).map(|codebook| codebook.hash);
    if hash != Some(budgets.codebook_hash) {
        return Err(Error::AlreadyExists(format!(
            "Vector `{vector_name}` of collection `{}` has codebook {hash:?}, but its probe budgets are for {:?}",
            collection.name, budgets.codebook_hash
        )));
    }
    (collection.probe_budgets).insert(vector_name.to_owned(), budgets);
    Ok(())
}

fn prepare_name(
    collection: &mut Collection,
    name: &str,
    params: VectorParams,
    version: MapVersion,
) -> Result<()> {
    match collection.get_shard_vectors().get(name) {
        Some(existing) if *existing == params => return Ok(()),
        Some(existing) if collection.config.vectors.contains_key(name) => {
            return Err(Error::InvalidInput(format!(
                "Vector `{name}` already exists with a different configuration: it has {existing:?}, got {params:?}"
            )));
        }
        _ => {}
    }
    let changes = open_changes(collection, version);
    changes.addition_count += 1;
    let schema = &mut changes.shard_schema;
    schema.vectors.insert(name.into(), params);
    schema.added_versions.insert(name.into(), version);
    limits::VECTOR_NAME_COUNT.check_value(schema.vectors.len())?;
    limits::ADDED_VECTOR_NAME_COUNT.check_value(changes.addition_count)
}

/// Starts a change of the shard schema in the map `version`.
fn open_changes(collection: &mut Collection, version: MapVersion) -> &mut VectorChanges {
    let vectors = &collection.config.vectors;
    let changes = collection
        .vector_changes
        .get_or_insert_with(|| VectorChanges {
            founding_vectors: vectors.clone(),
            shard_schema: ShardSchema {
                vectors: vectors.clone(),
                ..ShardSchema::default()
            },
            addition_count: 0,
        });
    changes.shard_schema.version = version;
    changes
}

/// Call it when a shard may lose log entries, which voids its confirmation of a pending name.
pub(super) fn cancel_pending_names(map: &mut ShardMap, collection_id: CollectionId) -> Result<()> {
    let collection = map.require_collection(collection_id)?;
    if *collection.get_shard_vectors() != collection.config.vectors {
        let (version, collection) = (map.version, edit_collection(map, collection_id)?);
        let vectors = collection.config.vectors.clone();
        let schema = &mut open_changes(collection, version).shard_schema;
        schema
            .added_versions
            .retain(|name, _| vectors.contains_key(name));
        schema.vectors = vectors;
    }
    Ok(())
}
