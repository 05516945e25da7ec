//! What a credential allows, and the claims of Qdrant's JWTs.

use std::collections::BTreeMap;

use liveshard_model::{Condition, Error, Filter, MatchValue, Predicate, Result};
use serde::Deserialize;

/// What a route requires.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Access {
    /// Health probes and static content, which reveal no data.
    Public,
    /// Any credential. The handler omits the collections that it does not cover.
    Listing,
    /// An operation on the collection that the request names.
    Collection(Operation),
    /// A read of the cluster or of all collections.
    GlobalRead,
    Manage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operation {
    /// Also reads the description.
    ReadPoints,
    WritePoints,
    /// Reads snapshots, or the placement of shards.
    ReadStorage,
    /// Changes indexes, vector names or snapshots.
    WriteStorage,
}

impl Access {
    pub fn is_write(self) -> bool {
        matches!(
            self,
            Self::Manage | Self::Collection(Operation::WritePoints | Operation::WriteStorage)
        )
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Grant {
    Manage,
    ReadAll,
    /// By the name that a request uses. An alias and its collection are separate entries.
    Collections(BTreeMap<String, CollectionMode>),
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub(crate) enum CollectionMode {
    #[serde(rename = "r")]
    Read,
    #[serde(rename = "rw")]
    ReadWrite,
    #[serde(rename = "prw")]
    PointsReadWrite,
}

impl Grant {
    /// Without a `collection_name`, `Access::Collection` needs a grant for all collections.
    pub fn check_access(&self, access: Access, collection_name: Option<&str>) -> Result<()> {
        use {CollectionMode::*, Operation::*};
        let requirement = match (self, access) {
            (Self::Manage, _) | (_, Access::Public | Access::Listing) => return Ok(()),
            (Self::ReadAll, _) if !access.is_write() => return Ok(()),
            (Self::ReadAll, _) => "the read-write API key, or a JWT that allows it".into(),
            (Self::Collections(modes), Access::Collection(operation)) => {
                let mode = collection_name.and_then(|name| modes.get(name));
                let expected_modes = match (operation, mode) {
                    (_, Some(ReadWrite))
                    | (ReadPoints, Some(_))
                    | (WritePoints, Some(PointsReadWrite))
                    | (ReadStorage, Some(Read)) => return Ok(()),
                    (ReadPoints, _) => "`r`, `prw` or `rw`",
                    (WritePoints, _) => "`prw` or `rw`",
                    (ReadStorage, _) => "`r` or `rw`",
                    (WriteStorage, _) => "`rw`",
                };
                let name = collection_name.unwrap_or_default();
                format!("the access {expected_modes} to the collection `{name}`")
            }
            (Self::Collections(_), Access::GlobalRead) => "the global access `r` or `m`".into(),
            (Self::Collections(_), Access::Manage) => "the global access `m`".into(),
        };
        Err(Error::Forbidden(format!(
            "Forbidden: this request requires {requirement}"
        )))
    }
}

/// Other claims are ignored, apart from `exp` and `nbf`.
#[derive(Deserialize)]
pub(super) struct Claims {
    access: AccessClaim,
    value_exists: Option<ValueExistsClaim>,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "`access` must be \"r\", \"m\" or a list of objects with only `collection` and `access`"
)]
enum AccessClaim {
    Global(GlobalMode),
    Collections(Vec<CollectionClaim>),
}

#[derive(Deserialize)]
enum GlobalMode {
    #[serde(rename = "r")]
    Read,
    #[serde(rename = "m")]
    Manage,
}

/// Ignoring a field, such as the `payload` of former Qdrant releases, would widen the access.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CollectionClaim {
    collection: String,
    access: CollectionMode,
}

#[derive(Deserialize)]
struct ValueExistsClaim {
    collection: String,
    matches: Vec<ValueClaim>,
}

#[derive(Deserialize)]
struct ValueClaim {
    key: String,
    value: serde_json::Value,
}

pub(super) struct Credential {
    pub grant: Grant,
    /// The credential is valid only while a point of this collection matches the filter.
    pub required_point: Option<Box<(String, Filter)>>,
}

impl From<Grant> for Credential {
    fn from(grant: Grant) -> Self {
        Self {
            grant,
            required_point: None,
        }
    }
}

impl Claims {
    pub fn into_credential(self) -> Result<Credential> {
        let grant = match self.access {
            AccessClaim::Global(GlobalMode::Read) => Grant::ReadAll,
            AccessClaim::Global(GlobalMode::Manage) => Grant::Manage,
            AccessClaim::Collections(claims) => {
                let mut modes = BTreeMap::new();
                for CollectionClaim { collection, access } in claims {
                    if modes.insert(collection.clone(), access).is_some() {
                        return Err(Error::InvalidInput(format!(
                            "`access` lists `{collection}` twice"
                        )));
                    }
                }
                Grant::Collections(modes)
            }
        };
        let required_point = self.value_exists.map(|claim| -> Result<_> {
            let must = claim
                .matches
                .into_iter()
                .map(ValueClaim::into_condition)
                .collect::<Result<_>>()?;
            Ok(Box::new((
                claim.collection,
                Filter {
                    must,
                    ..Filter::default()
                },
            )))
        });
        Ok(Credential {
            grant,
            required_point: required_point.transpose()?,
        })
    }
}

impl ValueClaim {
    fn into_condition(self) -> Result<Condition> {
        let value = MatchValue::from_json(&self.value).ok_or_else(|| {
            Error::InvalidInput(
                "a value in `value_exists` must be a string, an integer or a boolean".into(),
            )
        })?;
        Ok(Condition::Field {
            key: self.key.parse()?,
            predicate: Predicate::MatchAny([value].into()),
        })
    }
}
