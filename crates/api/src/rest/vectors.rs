//! The JSON forms that contain vectors. Components are parsed directly into `f32`.

use std::{collections::BTreeMap, fmt};

use liveshard_bm25::{TextRole, embed_text};
use liveshard_model::{JsonObject, NamedVectors, Vector, VectorInput, VectorName};
use serde::{
    Deserialize, Deserializer,
    de::{
        Error, IgnoredAny, MapAccess, SeqAccess, Visitor,
        value::{MapAccessDeserializer, SeqAccessDeserializer},
    },
};
use serde_untagged::UntaggedEnumVisitor;

use super::values::{Wire, deserialize_by_shape};
use crate::errors::{INFERENCE, MULTI_VECTORS, build_unsupported_error};

const INITIAL_COMPONENT_CAPACITY: usize = 1024;

/// An `f32` whose type error explains why an array is not a component.
struct Component(f32);

impl<'de> Deserialize<'de> for Component {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ComponentVisitor;

        impl Visitor<'_> for ComponentVisitor {
            type Value = f32;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                write!(
                    formatter,
                    "a number ({})",
                    build_unsupported_error(MULTI_VECTORS)
                )
            }

            fn visit_f64<E>(self, number: f64) -> Result<f32, E> {
                Ok(number as f32)
            }

            fn visit_i64<E>(self, number: i64) -> Result<f32, E> {
                Ok(number as f32)
            }

            fn visit_u64<E>(self, number: u64) -> Result<f32, E> {
                Ok(number as f32)
            }
        }

        deserializer.deserialize_f32(ComponentVisitor).map(Self)
    }
}

pub fn read_vector<'de, A: SeqAccess<'de>>(mut array: A) -> Result<Vector, A::Error> {
    let mut components = Vec::with_capacity(INITIAL_COMPONENT_CAPACITY);
    while let Some(Component(component)) = array.next_element()? {
        components.push(component);
    }
    Ok(components.into())
}

/// A `text` that is an object is a query of a text index.
struct DocumentText(String);

impl<'de> Deserialize<'de> for DocumentText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .string(|text| Ok(Self(text.into())))
            .map(|_| Err(Error::custom(build_unsupported_error("`text` queries"))))
            .deserialize(deserializer)
    }
}

/// The fields of the objects that Qdrant accepts instead of a dense vector.
#[derive(Default)]
pub struct VectorFields {
    indexes: Option<Vec<u32>>,
    values: Option<Vec<f32>>,
    text: Option<String>,
    model: Option<String>,
    options: Option<JsonObject>,
}

impl VectorFields {
    /// Reads the value of `key` and returns true, if it is such a field.
    pub fn read_field<'de, A: MapAccess<'de>>(
        &mut self,
        key: &str,
        object: &mut A,
    ) -> Result<bool, A::Error> {
        match key {
            "indices" => self.indexes = object.next_value()?,
            "values" => self.values = object.next_value()?,
            "model" => self.model = object.next_value()?,
            "options" => self.options = object.next_value()?,
            "text" => {
                self.text = object
                    .next_value::<Option<DocumentText>>()?
                    .map(|text| text.0)
            }
            "image" | "object" => return Err(Error::custom(build_unsupported_error(INFERENCE))),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns `None` if no field was read.
    pub fn into_vector<E: Error>(self, role: TextRole) -> Result<Option<Vector>, E> {
        match (self.text, self.model) {
            (None, None) => {}
            (None, _) => return Err(E::missing_field("text")),
            (_, None) => {
                return Err(E::custom(format_args!(
                    "missing field `model` ({})",
                    build_unsupported_error("`text` queries")
                )));
            }
            _ if self.indexes.is_some() || self.values.is_some() => {
                return Err(E::custom(
                    "expected a document or a sparse vector, got fields of both",
                ));
            }
            (Some(text), Some(model)) => {
                let options = self.options.unwrap_or_default();
                return embed_text(&model, options, &text, role)
                    .map(Some)
                    .map_err(E::custom);
            }
        }
        match (self.indexes, self.values) {
            (None, None) => Ok(None),
            (None, _) => Err(E::missing_field("indices")),
            (_, None) => Err(E::missing_field("values")),
            (Some(indexes), Some(values)) => Vector::from_sparse(&indexes, &values)
                .map(Some)
                .map_err(E::custom),
        }
    }
}

fn read_vector_object<'de, A: MapAccess<'de>>(
    mut object: A,
    role: TextRole,
) -> Result<Vector, A::Error> {
    let mut fields = VectorFields::default();
    while let Some(key) = object.next_key::<String>()? {
        if !fields.read_field(&key, &mut object)? {
            object.next_value::<IgnoredAny>()?;
        }
    }
    fields.into_vector(role)?.ok_or_else(|| {
        Error::custom("expected an array of numbers, got an object that is neither a sparse vector nor a document")
    })
}

deserialize_by_shape! {
    Wire<Vector>, "an array of numbers, a sparse vector or a document (liveshard does not support server-side inference without a vector name)",
    array(array) => read_vector(array).map(Wire),
    object(object) => read_vector_object(object, TextRole::Document).map(Wire),
}

deserialize_by_shape! {
    Wire<NamedVectors>, "a vector or an object of named vectors",
    array(array) => Ok(Wire([(VectorName::new(), read_vector(array)?)].into())),
    object(mut object) => {
        let mut vectors = NamedVectors::new();
        while let Some((name, Wire(vector))) = object.next_entry()? {
            vectors.insert(name, vector);
        }
        Ok(Wire(vectors))
    },
}

/// The `vectors` of a columnar batch.
pub struct VectorColumns(pub BTreeMap<VectorName, Vec<Wire<Vector>>>);

deserialize_by_shape! {
    VectorColumns, "an array of vectors or an object of such arrays",
    array(array) => {
        let column = Vec::deserialize(SeqAccessDeserializer::new(array))?;
        Ok(VectorColumns([(VectorName::new(), column)].into()))
    },
    object(object) => BTreeMap::deserialize(MapAccessDeserializer::new(object)).map(VectorColumns),
}

fn read_query_vector<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Wire<Vector>, D::Error> {
    match Wire::deserialize(deserializer)? {
        Wire(VectorInput::Vector(vector)) => Ok(Wire(vector)),
        Wire(VectorInput::Point(id)) => Err(Error::custom(format_args!(
            "expected a vector, got the point id {id}"
        ))),
    }
}

#[derive(Deserialize)]
pub struct NamedVector {
    pub name: VectorName,
    #[serde(deserialize_with = "read_query_vector")]
    pub vector: Wire<Vector>,
}

deserialize_by_shape! {
    Wire<NamedVector>, "a vector or an object with `name` and `vector`",
    array(array) => {
        let vector = Wire(read_vector(array)?);
        Ok(Wire(NamedVector { name: VectorName::new(), vector }))
    },
    object(object) => NamedVector::deserialize(MapAccessDeserializer::new(object)).map(Wire),
}

deserialize_by_shape! {
    Wire<VectorInput>, "a vector or a point id",
    array(array) => Ok(Wire(VectorInput::Vector(read_vector(array)?))),
    object(object) => Ok(Wire(VectorInput::Vector(read_vector_object(object, TextRole::Query)?))),
    id(id) => Wire(VectorInput::Point(id)),
}
