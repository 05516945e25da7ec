//! The JSON forms that contain vectors. Components are parsed directly into `f32`.

use std::{collections::BTreeMap, fmt};

use liveshard_model::{NamedVectors, Vector, VectorInput, VectorName};
use serde::{
    Deserialize, Deserializer,
    de::{
        Error, IgnoredAny, MapAccess, SeqAccess, Visitor,
        value::{MapAccessDeserializer, SeqAccessDeserializer},
    },
};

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

/// The fields of the objects that Qdrant accepts instead of a dense vector.
#[derive(Default)]
pub struct VectorFields {
    indexes: Option<Vec<u32>>,
    values: Option<Vec<f32>>,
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
            "model" => return Err(Error::custom(build_unsupported_error(INFERENCE))),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns `None` if no field was read.
    pub fn into_vector<E: Error>(self) -> Result<Option<Vector>, E> {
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

fn read_vector_object<'de, A: MapAccess<'de>>(mut object: A) -> Result<Vector, A::Error> {
    let mut fields = VectorFields::default();
    while let Some(key) = object.next_key::<String>()? {
        if !fields.read_field(&key, &mut object)? {
            object.next_value::<IgnoredAny>()?;
        }
    }
    fields.into_vector()?.ok_or_else(|| {
        Error::custom("expected an array of numbers, got an object without `indices` and `values`")
    })
}

deserialize_by_shape! {
    Wire<Vector>, "an array of numbers or a sparse vector (liveshard does not support server-side inference)",
    array(array) => read_vector(array).map(Wire),
    object(object) => read_vector_object(object).map(Wire),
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

#[derive(Deserialize)]
pub struct NamedVector {
    pub name: VectorName,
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
    object(object) => Ok(Wire(VectorInput::Vector(read_vector_object(object)?))),
    id(id) => Wire(VectorInput::Point(id)),
}
