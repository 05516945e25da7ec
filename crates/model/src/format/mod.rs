//! Stored layouts, and the means to extend them. See `journal/decisions/tagged-metadata.md`.
//!
//! postcard encodes fields by position, so a released layout never changes. A struct that may gain
//! fields derives no encoding. Its crate declares one with [`define_format!`].

mod collection;
pub(crate) mod extensible_option;
mod file_body;
mod nesting;
mod tagged;
#[cfg(test)]
mod tests;
mod vector;

pub use file_body::{
    POSITIONAL_FILE_VERSION, TAGGED_FILE_VERSION, decode_file_body, select_file_body,
};
pub use nesting::{MAX_NESTING_DEPTH, deserialize_nested};
use serde::Serialize;
pub use tagged::{Compact, Tagged};

pub use crate::{define_format, define_tagged_fields};

/// Whether every tagged field within `value` has its default value. If not, postcard can encode
/// `value` only inside [`Tagged`].
pub fn has_positional_encoding(value: &impl Serialize) -> bool {
    postcard::experimental::serialized_size(value).is_ok()
}

/// Implements `Serialize` and `Deserialize` for a struct. A field that is in neither list is a compile
/// error.
///
/// - `positional` is the released layout, and never changes.
/// - `tagged` lists later fields, which are `Clone + Default + PartialEq`. Each is stored by name,
///   and only if it differs from its default value, so its name and its default never change.
///
/// postcard writes the released layout, and fails if that would lose a tagged field. Inside [`Tagged`],
/// the struct is an array of its positional fields, each a [`Compact`], then a map of its tagged ones.
#[macro_export]
macro_rules! define_format {
    ($name:ident {
        positional { $($field:ident: $type:ty,)+ }
        tagged { $($tagged_field:ident: $tagged_type:ty,)* }
    }) => {
        const _: () = {
            use ::serde::{Deserialize, Deserializer, Serialize, Serializer};
            use $crate::format::Compact;

            $crate::define_tagged_fields!($($tagged_field: $tagged_type,)*);

            impl Serialize for $name {
                fn serialize<S: Serializer>(&self, serializer: S) -> ::std::result::Result<S::Ok, S::Error> {
                    let Self { $($field,)+ $($tagged_field,)* } = self;
                    let tagged_fields = TaggedFields { $($tagged_field: Clone::clone($tagged_field),)* };
                    if serializer.is_human_readable() {
                        return (($(Compact($field),)+), tagged_fields).serialize(serializer);
                    }
                    if !is_default(&tagged_fields) {
                        return Err(::serde::ser::Error::custom("a tagged field has no positional encoding"));
                    }
                    ($($field,)+).serialize(serializer)
                }
            }

            impl<'de> Deserialize<'de> for $name {
                fn deserialize<D: Deserializer<'de>>(deserializer: D) -> ::std::result::Result<Self, D::Error> {
                    if deserializer.is_human_readable() {
                        let (($(Compact($field),)+), TaggedFields { $($tagged_field,)* }) =
                            Deserialize::deserialize(deserializer)?;
                        return Ok(Self { $($field,)+ $($tagged_field,)* });
                    }
                    let ($($field,)+) = <($($type,)+)>::deserialize(deserializer)?;
                    Ok(Self { $($field,)+ $($tagged_field: Default::default(),)* })
                }
            }
        };
    };
}

/// Defines `TaggedFields`, the stored form of a `tagged` list. An unknown name fails to decode: a
/// release that ignored it would misread the data of a later one.
#[macro_export]
macro_rules! define_tagged_fields {
    ($($field:ident: $type:ty,)*) => {
        #[derive(Default, PartialEq, ::serde::Serialize, ::serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct TaggedFields {
            $(#[serde(default, skip_serializing_if = "is_default")] $field: $type,)*
        }

        fn is_default<T: Default + PartialEq>(value: &T) -> bool {
            *value == T::default()
        }
    };
}
