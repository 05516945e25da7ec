//! A command has its derived positional encoding, unless a tagged field within it is set. It is then
//! the variant `TAGGED_VARIANT_INDEX`, which holds the command as a `Tagged`.

use std::fmt;

use liveshard_model::{ClusterVersion, Error, Tagged, format::has_positional_encoding};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{
        DeserializeSeed, EnumAccess, VariantAccess, Visitor,
        value::{EnumAccessDeserializer, U32Deserializer},
    },
};

use crate::Command;

const TAGGED_VARIANT_INDEX: u32 = 127;

#[derive(Serialize)]
struct DerivedEncoding<'a>(#[serde(with = "Command")] &'a Command);

impl Command {
    /// Fails if this command sets a tagged field that a map of `cluster_version` cannot store.
    pub fn check_encoding(&self, cluster_version: ClusterVersion) -> Result<(), Error> {
        match self {
            Self::Guarded { command, .. } => command.check_encoding(cluster_version),
            _ if cluster_version < ClusterVersion::V4 && self.has_tagged_field() => {
                Err(Error::InvalidInput(format!(
                    "A parameter of this request needs cluster version {}, but the cluster has version {cluster_version}. Finish the upgrade first",
                    ClusterVersion::V4
                )))
            }
            _ => Ok(()),
        }
    }

    fn has_tagged_field(&self) -> bool {
        !has_positional_encoding(&DerivedEncoding(self))
    }
}

impl Serialize for Command {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let command = DerivedEncoding(self);
        match self.has_tagged_field() {
            true => serializer.serialize_newtype_variant(
                "Command",
                TAGGED_VARIANT_INDEX,
                "Tagged",
                &Tagged(command),
            ),
            false => command.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Command {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_enum("Command", &[], CommandVisitor)
    }
}

#[derive(Deserialize)]
#[serde(transparent)]
struct DerivedDecoding(#[serde(with = "Command")] Command);

struct CommandVisitor;

impl<'de> Visitor<'de> for CommandVisitor {
    type Value = Command;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a metadata command")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<Command, A::Error> {
        let DerivedDecoding(command) = match access.variant()? {
            (TAGGED_VARIANT_INDEX, content) => content.newtype_variant::<Tagged<_>>()?.0,
            (index, content) => {
                DerivedDecoding::deserialize(EnumAccessDeserializer::new(PeekedVariant {
                    index,
                    content,
                }))?
            }
        };
        Ok(command)
    }
}

/// An enum whose variant index has been read already.
struct PeekedVariant<A> {
    index: u32,
    content: A,
}

impl<'de, A: VariantAccess<'de>> EnumAccess<'de> for PeekedVariant<A> {
    type Error = A::Error;
    type Variant = A;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, A), A::Error> {
        let variant = seed.deserialize(U32Deserializer::<A::Error>::new(self.index))?;
        Ok((variant, self.content))
    }
}
