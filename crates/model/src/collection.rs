//! Collection parameters, payload index schemas and aliases.

use std::{collections::BTreeMap, ops::AddAssign, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    AnalyzerVersion, ClusterVersion, Datatype, JsonPath, MapVersion, Payload, SparseVector,
    TextAnalysis, Vector, VectorName, limits,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distance {
    /// The dot product of vectors that the coordinator has normalized.
    Cosine,
    Dot,
    Euclid,
    Manhattan,
}

impl Distance {
    /// Whether a higher score is a better match.
    pub fn is_similarity(self) -> bool {
        matches!(self, Self::Cosine | Self::Dot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VectorParams {
    pub dimension: usize,
    pub distance: Distance,
    /// Since cluster version 4. Sparse vectors have the `dimension` 0 and the distance `Dot`.
    pub sparse: Option<SparseParams>,
    /// Since cluster version 4. Sparse vectors have the default.
    pub datatype: Datatype,
    /// Since cluster version 4. A point has one or more vectors of `dimension`, scored by `max_sim`.
    pub is_multi: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SparseParams {
    /// Whether each value of a query is multiplied by the inverse document frequency of its index.
    pub has_idf: bool,
}

impl VectorParams {
    /// Returns the parameters of `float32` vectors.
    pub const fn from_dense(dimension: usize, distance: Distance) -> Self {
        Self {
            dimension,
            distance,
            sparse: None,
            datatype: Datatype::Float32,
            is_multi: false,
        }
    }

    pub const fn from_sparse(params: SparseParams) -> Self {
        Self {
            sparse: Some(params),
            ..Self::from_dense(0, Distance::Dot)
        }
    }

    /// Whether each point has one dense vector. Only those have a fixed size, and a codebook.
    pub fn is_single_dense(self) -> bool {
        self.sparse.is_none() && !self.is_multi
    }

    /// Whether `vector` has this kind and dimension.
    pub fn is_vector_compatible(self, vector: &Vector) -> bool {
        match vector.as_sparse() {
            Some(_) => self.sparse.is_some(),
            None => {
                self.sparse.is_none()
                    && vector.is_multi() == self.is_multi
                    && vector.get_dimension() == self.dimension
            }
        }
    }

    /// The length of the longest possible [`Vector`].
    pub fn get_max_word_count(self) -> usize {
        match self.sparse {
            Some(_) => SparseVector::count_words(limits::SPARSE_ELEMENT_COUNT.max),
            None if self.is_multi => (self.dimension.saturating_mul(limits::MULTI_VECTOR_LEN.max))
                .min(limits::MULTI_VECTOR_COMPONENT_COUNT.max),
            None => self.dimension,
        }
    }

    /// Whether a stored vector can have `byte_count` bytes.
    pub fn is_record_len_valid(self, byte_count: usize) -> bool {
        let component_bytes = self.datatype.get_component_bytes();
        let word_count = byte_count / component_bytes;
        byte_count.is_multiple_of(component_bytes)
            && (1..=self.get_max_word_count()).contains(&word_count)
            && match self.sparse {
                Some(_) => word_count % 2 == 1,
                None => word_count.is_multiple_of(self.dimension),
            }
    }
}

/// Names can be added and removed. The parameters of a name never change.
pub type VectorSchema = BTreeMap<VectorName, VectorParams>;

/// The vector columns that every shard of a collection must have as of the map `version`. Since
/// cluster version 4. It is stored by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardSchema {
    pub version: MapVersion,
    pub vectors: VectorSchema,
    /// When each of `vectors` was added, unless the collection was created with it. A column from
    /// before that version belongs to a removed vector of the same name.
    pub added_versions: BTreeMap<VectorName, MapVersion>,
}

impl ShardSchema {
    pub fn get_added_version(&self, name: &str) -> MapVersion {
        self.added_versions.get(name).copied().unwrap_or_default()
    }
}

/// Adds `vector_name`, or removes it if `params` is `None`.
#[derive(Clone, Debug, PartialEq)]
pub struct VectorNameChange {
    pub vector_name: VectorName,
    pub params: Option<VectorParams>,
    /// A JSON merge patch of `CollectionConfig::tuning`, which applies only if the names change.
    pub tuning_patch: TuningParams,
}

/// Parameters that only tune Qdrant's engine, which are stored and returned, and strict mode.
/// `liveshard-api` defines the keys.
pub type TuningParams = Payload;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateCollection {
    pub vectors: VectorSchema,
    /// Defaults to the node count.
    pub shard_count: Option<u32>,
    /// Defaults to 3.
    pub replication_factor: Option<u32>,
    pub tuning: TuningParams,
}

impl CreateCollection {
    /// Release 0.3.0 accepts `float16` and stores `float32`, which continues during an upgrade.
    pub fn adapt_to_version(&mut self, cluster_version: ClusterVersion) {
        for params in self.vectors.values_mut() {
            if cluster_version < ClusterVersion::V4 && params.datatype == Datatype::Float16 {
                params.datatype = Datatype::Float32;
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct UpdateCollection {
    pub replication_factor: Option<u32>,
    /// A JSON merge patch (RFC 7386) of `CollectionConfig::tuning`.
    pub tuning_patch: TuningParams,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CollectionConfig {
    pub vectors: VectorSchema,
    pub shard_count: u32,
    /// May exceed the node count; shards gain replicas as nodes join.
    pub replication_factor: u32,
    pub payload_schema: PayloadSchema,
    pub tuning: TuningParams,
}

pub type PayloadSchema = BTreeMap<JsonPath, FieldSchema>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldSchema {
    pub field_type: FieldType,
    pub tuning: TuningParams,
}

impl FieldSchema {
    pub fn get_text_params(&self) -> Option<TextParams> {
        match &self.field_type {
            FieldType::Text(params) => Some(params.clone()),
            _ => None,
        }
    }

    pub fn get_min_cluster_version(&self) -> ClusterVersion {
        match &self.field_type {
            FieldType::Text(TextParams {
                analysis: Some(analysis),
                ..
            }) if analysis.version == AnalyzerVersion::V2 => ClusterVersion::V5,
            FieldType::PrefixKeyword
            | FieldType::Text(TextParams {
                analysis: Some(_), ..
            }) => ClusterVersion::V4,
            _ => ClusterVersion::MINIMUM,
        }
    }

    /// Release 0.3.0 accepts `prefix` and `phrase_matching` and builds a plain index, which continues during an upgrade.
    /// A text index gets the latest analyzer that all nodes have.
    pub fn adapt_to_version(&mut self, cluster_version: ClusterVersion) {
        if cluster_version < ClusterVersion::V4 {
            self.field_type = self.field_type.to_base_type();
        } else if cluster_version >= ClusterVersion::V5 {
            self.field_type = self.field_type.to_latest_analyzer();
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldType {
    Keyword,
    Integer,
    Float,
    Bool,
    Datetime,
    Uuid,
    Text(TextParams),
    Geo,
    /// A keyword index that also serves `match.prefix`. Since cluster version 4.
    PrefixKeyword,
}

impl FieldType {
    /// Whether the types differ at most in their analyzer version, and in options that change no result.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.to_latest_analyzer().to_base_type() == other.to_latest_analyzer().to_base_type()
    }

    fn to_latest_analyzer(&self) -> Self {
        match self {
            Self::Text(params) if let Some(params) = params.to_latest_version() => {
                Self::Text(params)
            }
            other => other.clone(),
        }
    }

    /// Returns the type without the options that change no result.
    pub fn to_base_type(&self) -> Self {
        match self {
            Self::PrefixKeyword => Self::Keyword,
            Self::Text(params) if params.has_token_pairs() => {
                let analysis = (params.analysis.as_deref()).map(|analysis| TextAnalysis {
                    has_token_pairs: false,
                    ..analysis.clone()
                });
                Self::Text(TextParams {
                    analysis: analysis.and_then(TextAnalysis::into_option),
                    ..params.clone()
                })
            }
            other => other.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextParams {
    pub tokenizer: Tokenizer,
    pub lowercase: bool,
    pub min_token_length: Option<usize>,
    pub max_token_length: Option<usize>,
    /// Since cluster version 4.
    pub analysis: Option<Arc<TextAnalysis>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tokenizer {
    Word,
    Whitespace,
    Prefix,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CollectionInfo {
    pub status: CollectionStatus,
    pub config: CollectionConfig,
    /// `None` if a shard could not be read.
    pub statistics: Option<Statistics>,
    /// The recall@10 of default searches, measured when each vector's codebook was trained.
    pub estimated_recalls: BTreeMap<VectorName, f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CollectionStatus {
    Green,
    /// Indexing is pending.
    Yellow,
    /// A shard cannot be read.
    Red,
}

/// Totals over one replica of each shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub point_count: u64,
    /// Only of dense vectors, which need a codebook.
    pub vector_counts: BTreeMap<VectorName, u64>,
    pub indexed_vector_count: u64,
    pub segment_count: u64,
    /// The number of points that have a value in each payload index.
    pub indexed_point_counts: BTreeMap<JsonPath, u64>,
    pub is_indexing: bool,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.point_count += other.point_count;
        self.indexed_vector_count += other.indexed_vector_count;
        self.segment_count += other.segment_count;
        self.is_indexing |= other.is_indexing;
        for (name, count) in other.vector_counts {
            *self.vector_counts.entry(name).or_default() += count;
        }
        for (key, count) in other.indexed_point_counts {
            *self.indexed_point_counts.entry(key).or_default() += count;
        }
    }
}

impl std::iter::Sum for Statistics {
    fn sum<I: Iterator<Item = Self>>(addends: I) -> Self {
        let mut total = Self::default();
        addends.for_each(|addend| total += addend);
        total
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alias {
    pub alias_name: String,
    pub collection_name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AliasOperation {
    /// Creates the alias, or rebinds it if it exists.
    Create(Alias),
    Delete {
        alias_name: String,
    },
    Rename {
        old_alias_name: String,
        new_alias_name: String,
    },
}
