//! Copies the aliases of the source collection. It never rebinds or deletes an alias of the target
//! cluster, because applications may be reading through it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use liveshard_model::validate_name;
use reqwest::Method;
use serde_json::{Value, json};

use crate::{collection::RemoteCollection, pass::Migration};

/// The collection name of each alias of a cluster.
pub struct Aliases(BTreeMap<String, String>);

impl Aliases {
    pub async fn from_cluster_of(collection: &RemoteCollection) -> Result<Self> {
        let result: Value = collection.get_client().fetch_resource(&["aliases"]).await?;
        let entries = (result["aliases"].as_array().into_iter().flatten()).filter_map(|alias| {
            let get_name = |key| Some(alias.get(key)?.as_str()?.to_owned());
            get_name("alias_name").zip(get_name("collection_name"))
        });
        Ok(Self(entries.collect()))
    }

    /// Returns `name` unless it is an alias.
    pub fn resolve_name<'a>(&'a self, name: &'a str) -> &'a str {
        self.0.get(name).map_or(name, String::as_str)
    }

    /// `name` is that of the collection, or one of its aliases.
    fn list_aliases(&self, name: &str) -> Vec<&str> {
        (self.0.iter())
            .filter(|&(_, collection_name)| collection_name == self.resolve_name(name))
            .map(|(alias, _)| alias.as_str())
            .collect()
    }
}

impl Migration {
    /// Returns the number of aliases that the target lacks and can have. Creates them unless the
    /// pass is read-only, and prints a warning for each other difference.
    pub async fn synchronize_aliases(&self) -> Result<u64> {
        let (source, target) = (&self.source.collection, &self.target);
        let (source_aliases, target_aliases) = tokio::try_join!(
            Aliases::from_cluster_of(source),
            Aliases::from_cluster_of(target)
        )
        .context("cannot list the aliases")?;
        let collection_name = target_aliases.resolve_name(target.get_name());
        let expected_aliases = source_aliases.list_aliases(source.get_name());
        let (client, mut actions) = (target.get_client(), Vec::new());
        for &alias in &expected_aliases {
            let conflict = match target_aliases.resolve_name(alias) {
                name if name == collection_name => continue,
                name if name != alias => format!("it is an alias of {name:?} in the target"),
                _ => match validate_name(alias) {
                    Err(error) => error.to_string(),
                    Ok(()) if client.has_collection(alias).await? => {
                        "the target has a collection of that name".into()
                    }
                    Ok(()) => {
                        let names =
                            json!({"alias_name": alias, "collection_name": collection_name});
                        actions.push(json!({"create_alias": names}));
                        continue;
                    }
                },
            };
            eprintln!("Warning: the alias {alias:?} is not copied: {conflict}.");
        }
        for alias in target_aliases.list_aliases(collection_name) {
            if alias != target.get_name() && !expected_aliases.contains(&alias) {
                eprintln!("Warning: only the target has the alias {alias:?}, which is kept.");
            }
        }
        if !actions.is_empty() && !self.options.is_read_only() {
            let request = client.build_request(Method::POST, &["collections", "aliases"], &[])?;
            let creation = client.send_request::<Value>(request.json(&json!({"actions": actions})));
            creation.await.context("cannot create the aliases")?;
        }
        Ok(actions.len() as u64)
    }
}
