//! The JSON form of ids, payloads and selectors in requests.

use liveshard_model::{JsonObject, JsonPath, Payload, PayloadSelector, PointId, VectorSelector};
use serde::{Deserialize, Deserializer, de::Error as _};
use serde_untagged::{UntaggedEnumVisitor, de::Error};

use crate::requests::{encode_payload, parse_uuid};

/// Gives a model type its client-facing JSON form. Its own `serde` form is the binary one.
#[derive(Default)]
pub struct Wire<T>(pub T);

/// Clients send null for an absent field, so `#[serde(default)]` is not sufficient.
pub fn unwrap_optional<T: Default>(value: Option<Wire<T>>) -> T {
    value.unwrap_or_default().0
}

pub fn unwrap_list<T, C: FromIterator<T>>(values: Vec<Wire<T>>) -> C {
    values.into_iter().map(|value| value.0).collect()
}

impl<'de> Deserialize<'de> for Wire<PointId> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .expecting("a point id: an unsigned integer or a UUID")
            .u64(|number| Ok(PointId::Integer(number)))
            .string(|text| parse_uuid(text).map_err(Error::custom))
            .deserialize(deserializer)
            .map(Wire)
    }
}

impl<'de> Deserialize<'de> for Wire<JsonPath> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map(Wire)
            .map_err(D::Error::custom)
    }
}

impl<'de> Deserialize<'de> for Wire<Payload> {
    /// Parses the whole object, because the stored text must be compact, with unique keys and
    /// finite numbers.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        encode_payload(&JsonObject::deserialize(deserializer)?)
            .map(Wire)
            .map_err(D::Error::custom)
    }
}

impl<'de> Deserialize<'de> for Wire<PayloadSelector> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct KeyLists {
            include: Option<Vec<Wire<JsonPath>>>,
            exclude: Option<Vec<Wire<JsonPath>>>,
        }

        UntaggedEnumVisitor::new()
            .bool(|is_enabled| {
                Ok(if is_enabled {
                    PayloadSelector::All
                } else {
                    PayloadSelector::None
                })
            })
            .seq(|keys| Ok(PayloadSelector::Include(unwrap_list(keys.deserialize()?))))
            .map(|object| {
                let lists: KeyLists = object.deserialize()?;
                match (lists.include, lists.exclude) {
                    (Some(keys), None) => Ok(PayloadSelector::Include(unwrap_list(keys))),
                    (None, Some(keys)) => Ok(PayloadSelector::Exclude(unwrap_list(keys))),
                    _ => Err(Error::custom(
                        "expected exactly one of `include` and `exclude`",
                    )),
                }
            })
            .deserialize(deserializer)
            .map(Wire)
    }
}

impl<'de> Deserialize<'de> for Wire<VectorSelector> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .bool(|is_enabled| {
                Ok(if is_enabled {
                    VectorSelector::All
                } else {
                    VectorSelector::None
                })
            })
            .seq(|names| names.deserialize().map(VectorSelector::Include))
            .deserialize(deserializer)
            .map(Wire)
    }
}

/// Implements `Deserialize` for a type that is written as an array or as an object, and optionally
/// as a point id.
///
/// The input is read once, with static dispatch. An untagged enum would buffer every element, and
/// `UntaggedEnumVisitor` would add a dynamic call per element and per level of nesting.
macro_rules! deserialize_by_shape {
    (
        $(const $flag:ident;)?
        $output:ty, $expected:literal,
        array($array:pat) => $from_array:expr,
        object($object:pat) => $from_object:expr,
        $(id($id:ident) => $from_id:expr,)?
    ) => {
        impl<'de, $(const $flag: bool)?> serde::Deserialize<'de> for $output {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                struct ShapeVisitor<$(const $flag: bool)?>;

                impl<'de, $(const $flag: bool)?> serde::de::Visitor<'de> for ShapeVisitor<$($flag)?> {
                    type Value = $output;

                    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                        formatter.write_str($expected)
                    }

                    fn visit_seq<A>(self, access: A) -> Result<$output, A::Error>
                    where
                        A: serde::de::SeqAccess<'de>,
                    {
                        let $array = access;
                        $from_array
                    }

                    fn visit_map<A>(self, access: A) -> Result<$output, A::Error>
                    where
                        A: serde::de::MapAccess<'de>,
                    {
                        let $object = access;
                        $from_object
                    }

                    $(fn visit_u64<E: serde::de::Error>(self, number: u64) -> Result<$output, E> {
                        let $id = liveshard_model::PointId::Integer(number);
                        Ok($from_id)
                    }

                    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<$output, E> {
                        let $id = $crate::requests::parse_uuid(text).map_err(E::custom)?;
                        Ok($from_id)
                    })?
                }

                deserializer.deserialize_any(ShapeVisitor::<$($flag)?>)
            }
        }
    };
}

pub(super) use deserialize_by_shape;
