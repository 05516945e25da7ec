//! Conversion between protobuf messages and the JSON that Qdrant's REST API uses for them.

use std::collections::HashMap;

use liveshard_model::{Error, JsonObject, Result};
use qdrant_client::qdrant as proto;
use serde::Deserialize;
use serde_json::Value;

pub trait JsonForm: Sized {
    /// `None` omits the field that holds the value.
    fn to_json(&self) -> Option<Value>;

    /// An absent field is passed as null. `path` locates `value` in error messages.
    fn from_json(value: &Value, path: &str) -> Result<Self>;
}

/// A protobuf enumeration. `names` is indexed by number; `""` marks a number without a JSON form.
pub trait JsonEnum: Sized {
    fn to_json_name(&self, names: &[&str]) -> Option<Value>;
    fn from_json_name(value: &Value, path: &str, names: &[&str]) -> Result<Self>;
}

pub fn build_type_error(value: &Value, path: &str, expected: &str) -> Error {
    let actual = value.to_string();
    Error::InvalidInput(format!(
        "invalid `{path}`: expected {expected}, got {actual:.100}"
    ))
}

pub fn require_object<'a>(value: &'a Value, path: &str) -> Result<&'a JsonObject> {
    value
        .as_object()
        .ok_or_else(|| build_type_error(value, path, "an object"))
}

pub fn build_object<'a>(fields: impl IntoIterator<Item = (&'a str, Option<Value>)>) -> Value {
    fields
        .into_iter()
        .filter_map(|(key, value)| Some((key, value?)))
        .collect()
}

macro_rules! map_scalars {
    ($($scalar:ty),*) => {$(
        impl JsonForm for $scalar {
            fn to_json(&self) -> Option<Value> {
                serde_json::to_value(self).ok()
            }

            fn from_json(value: &Value, path: &str) -> Result<Self> {
                Self::deserialize(value)
                    .map_err(|error| Error::InvalidInput(format!("invalid `{path}`: {error}")))
            }
        }
    )*};
}

map_scalars!(bool, u32, u64, f64, String, Value, proto::Value);

impl JsonForm for f32 {
    /// Converts through decimal text, because widening would turn 0.99 into 0.9900000095367432.
    fn to_json(&self) -> Option<Value> {
        self.to_string().parse::<f64>().ok()?.to_json()
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        Ok(f64::from_json(value, path)? as f32)
    }
}

impl<T: JsonForm> JsonForm for Option<T> {
    fn to_json(&self) -> Option<Value> {
        self.as_ref()?.to_json()
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        (!value.is_null())
            .then(|| T::from_json(value, path))
            .transpose()
    }
}

impl<T: JsonForm> JsonForm for Vec<T> {
    fn to_json(&self) -> Option<Value> {
        Some(self.iter().map(T::to_json).collect())
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        let elements = value
            .as_array()
            .ok_or_else(|| build_type_error(value, path, "an array"))?;
        elements
            .iter()
            .enumerate()
            .map(|(index, element)| T::from_json(element, &format!("{path}[{index}]")))
            .collect()
    }
}

/// Protobuf does not distinguish an empty map from an absent one.
impl<T: JsonForm> JsonForm for HashMap<String, T> {
    fn to_json(&self) -> Option<Value> {
        let mut object = build_object(self.iter().map(|(key, value)| (&**key, value.to_json())));
        object.sort_all_objects();
        Some(object)
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        if value.is_null() {
            return Ok(Self::new());
        }
        require_object(value, path)?
            .iter()
            .map(|(key, value)| Ok((key.clone(), T::from_json(value, &format!("{path}.{key}"))?)))
            .collect()
    }
}

impl JsonEnum for i32 {
    fn to_json_name(&self, names: &[&str]) -> Option<Value> {
        let name = *names.get(usize::try_from(*self).ok()?)?;
        (!name.is_empty()).then(|| name.into())
    }

    fn from_json_name(value: &Value, path: &str, names: &[&str]) -> Result<Self> {
        let number = names
            .iter()
            .position(|name| !name.is_empty() && value == name);
        number.map(|number| number as i32).ok_or_else(|| {
            let names: Vec<_> = names.iter().filter(|name| !name.is_empty()).collect();
            build_type_error(value, path, &format!("one of {names:?}"))
        })
    }
}

impl JsonEnum for Option<i32> {
    fn to_json_name(&self, names: &[&str]) -> Option<Value> {
        self.as_ref()?.to_json_name(names)
    }

    fn from_json_name(value: &Value, path: &str, names: &[&str]) -> Result<Self> {
        (!value.is_null())
            .then(|| i32::from_json_name(value, path, names))
            .transpose()
    }
}

/// Implements `JsonForm` for structs, as objects of the listed fields; other keys are ignored.
/// `field as "key"` renames a field, `field | "key"` also reads it from another key, and
/// `field in NAMES` marks an enumeration.
macro_rules! map_messages {
    (@key $field:ident) => { stringify!($field) };
    (@key $field:ident $key:literal) => { $key };
    (@write $value:expr) => { JsonForm::to_json($value) };
    (@write $value:expr, $names:ident) => { JsonEnum::to_json_name($value, $names) };
    (@read $value:expr, $path:expr) => { JsonForm::from_json($value, $path) };
    (@read $value:expr, $path:expr, $names:ident) => {
        JsonEnum::from_json_name($value, $path, $names)
    };
    ($($message:ty { $($field:ident $(as $key:literal)? $(| $alias:literal)? $(in $names:ident)?),* $(,)? })*) => {$(
        impl JsonForm for $message {
            fn to_json(&self) -> Option<serde_json::Value> {
                Some($crate::admin::json_form::build_object([$((
                    map_messages!(@key $field $($key)?),
                    map_messages!(@write &self.$field $(, $names)?),
                )),*]))
            }

            #[allow(clippy::needless_update)]
            fn from_json(value: &serde_json::Value, path: &str) -> liveshard_model::Result<Self> {
                $crate::admin::json_form::require_object(value, path)?;
                Ok(Self {
                    $($field: {
                        let key = map_messages!(@key $field $($key)?);
                        $(let key = if value[key].is_null() { $alias } else { key };)?
                        map_messages!(@read &value[key], &format!("{path}.{key}") $(, $names)?)?
                    },)*
                    ..Self::default()
                })
            }
        }
    )*};
}

/// Implements `JsonForm` for `oneof` enums, as an object whose one key names the variant.
macro_rules! map_variants {
    ($($oneof:ty { $($variant:ident as $key:literal),* $(,)? })*) => {$(
        impl JsonForm for $oneof {
            #[allow(unreachable_patterns)]
            fn to_json(&self) -> Option<Value> {
                match self {
                    $(Self::$variant(inner) => Some(build_object([($key, inner.to_json())])),)*
                    _ => None,
                }
            }

            fn from_json(value: &Value, path: &str) -> Result<Self> {
                let mut variants = Vec::new();
                $(variants.extend(
                    Option::from_json(&value[$key], &format!("{path}.{}", $key))?
                        .map(Self::$variant),
                );)*
                variants.pop().filter(|_| variants.is_empty()).ok_or_else(|| {
                    let expected = format!("exactly one of the keys {:?}", [$($key),*]);
                    build_type_error(value, path, &expected)
                })
            }
        }
    )*};
}

/// Implements `JsonForm` for structs that have the JSON form of their only field.
macro_rules! map_wrappers {
    ($($message:ty { $field:ident })*) => {$(
        impl JsonForm for $message {
            fn to_json(&self) -> Option<Value> {
                self.$field.to_json()
            }

            fn from_json(value: &Value, path: &str) -> Result<Self> {
                JsonForm::from_json(value, path).map(|$field| Self { $field })
            }
        }
    )*};
}

pub(super) use {map_messages, map_variants, map_wrappers};
