//! The JSON forms that contain vectors. Components are parsed directly into `f32`.

use std::{collections::BTreeMap, fmt};

use liveshard_bm25::{TextRole, embed_text};
use liveshard_model::{
    JsonObject, NamedVectors, QueryTarget, Vector, VectorInput, VectorName, check_member,
};
use liveshard_runtime::request_scope::get_cluster_version;
use serde::{
    Deserialize, Deserializer,
    de::{
        DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor,
        value::{MapAccessDeserializer, SeqAccessDeserializer},
    },
};
use serde_untagged::UntaggedEnumVisitor;

use super::values::{Wire, deserialize_by_shape};
use crate::errors::{INFERENCE, build_unsupported_error};
use crate::rankings::build_text_query;

const INITIAL_COMPONENT_CAPACITY: usize = 1024;

/// Appends the first element of a vector to the components. If that is an array, the vector is a
/// multi-vector, and the result is true.
struct FirstElement<'a>(&'a mut Vec<f32>);

impl<'de> DeserializeSeed<'de> for FirstElement<'_> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<bool, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for FirstElement<'_> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a number or an array of numbers")
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<bool, E> {
        if (number as f32).is_infinite() {
            return Err(E::custom("number out of range"));
        }
        self.0.push(number as f32);
        Ok(false)
    }

    fn visit_i64<E>(self, number: i64) -> Result<bool, E> {
        self.0.push(number as f32);
        Ok(false)
    }

    fn visit_u64<E>(self, number: u64) -> Result<bool, E> {
        self.0.push(number as f32);
        Ok(false)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, array: A) -> Result<bool, A::Error> {
        Components(self.0).visit_seq(array).map(|_| true)
    }
}

/// Appends an array of numbers to the components, and returns its length.
struct Components<'a>(&'a mut Vec<f32>);

impl<'de> DeserializeSeed<'de> for Components<'_> {
    type Value = usize;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<usize, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Components<'_> {
    type Value = usize;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array of numbers")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<usize, A::Error> {
        let initial_len = self.0.len();
        while let Some(component) = array.next_element()? {
            self.0.push(component);
        }
        Ok(self.0.len() - initial_len)
    }
}

pub fn read_vector<'de, A: SeqAccess<'de>>(mut array: A) -> Result<Vector, A::Error> {
    let mut components = Vec::with_capacity(INITIAL_COMPONENT_CAPACITY);
    match array.next_element_seed(FirstElement(&mut components))? {
        Some(true) => return read_other_members(array, components),
        Some(false) => drop(Components(&mut components).visit_seq(array)?),
        None => {}
    }
    Ok(components.into())
}

/// `components` are those of the first member of a multi-vector.
fn read_other_members<'de, A: SeqAccess<'de>>(
    mut array: A,
    mut components: Vec<f32>,
) -> Result<Vector, A::Error> {
    let (dimension, mut member_count) = (components.len(), 1);
    check_member(dimension, dimension).map_err(Error::custom)?;
    while let Some(len) = array.next_element_seed(Components(&mut components))? {
        check_member(dimension, len).map_err(Error::custom)?;
        member_count += 1;
    }
    Vector::from_multi(components, member_count).map_err(Error::custom)
}

/// A `text` that is an object is a query of a text index, and never a document.
enum TextField {
    String(String),
    Query(TextQueryBody),
}

#[derive(Deserialize)]
struct TextQueryBody {
    query: String,
    scoring: Option<TextScoringBody>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TextScoringBody {
    Bm25 { k: Option<f32>, b: Option<f32> },
}

impl<'de> Deserialize<'de> for TextField {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        UntaggedEnumVisitor::new()
            .string(|text| Ok(Self::String(text.into())))
            .map(|object| object.deserialize().map(Self::Query))
            .deserialize(deserializer)
    }
}

/// The fields of the objects that Qdrant accepts instead of a dense vector.
#[derive(Default)]
pub struct VectorFields {
    indexes: Option<Vec<u32>>,
    values: Option<Vec<f32>>,
    text: Option<TextField>,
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
            "text" => self.text = object.next_value()?,
            "image" | "object" => return Err(Error::custom(build_unsupported_error(INFERENCE))),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns `None` if no field was read.
    /// Removes a `text` without a `model`, which is a query of a text index.
    pub fn take_text_query(&mut self) -> Option<QueryTarget> {
        Some(match self.text.take_if(|_| self.model.is_none())? {
            TextField::String(query)
            | TextField::Query(TextQueryBody {
                query,
                scoring: None,
            }) => build_text_query(query, None, None),
            TextField::Query(TextQueryBody {
                query,
                scoring: Some(TextScoringBody::Bm25 { k, b }),
            }) => build_text_query(query, k, b),
        })
    }

    pub fn into_vector<E: Error>(self, role: TextRole) -> Result<Option<Vector>, E> {
        match (self.text, self.model) {
            (None, None) => {}
            (None, _) => return Err(E::missing_field("text")),
            (_, None) => return Err(E::missing_field("model")),
            (Some(TextField::Query(_)), _) => {
                return Err(E::custom(
                    "the `text` of a document must be a string, got an object",
                ));
            }
            _ if self.indexes.is_some() || self.values.is_some() => {
                return Err(E::custom(
                    "expected a document or a sparse vector, got fields of both",
                ));
            }
            (Some(TextField::String(text)), Some(model)) => {
                let options = self.options.unwrap_or_default();
                return embed_text(&model, options, &text, role, get_cluster_version())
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
