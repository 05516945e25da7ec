//! The stored layouts of collection parameters.

use std::sync::Arc;

use super::define_format;
use crate::{
    CollectionConfig, Datatype, Distance, FieldSchema, FieldType, PayloadSchema, SparseParams,
    TextAnalysis, TextParams, Tokenizer, TuningParams, UpdateCollection, VectorParams,
    VectorSchema,
};

define_format!(CollectionConfig {
    positional {
        vectors: VectorSchema,
        shard_count: u32,
        replication_factor: u32,
        payload_schema: PayloadSchema,
        tuning: TuningParams,
    }
    tagged {}
});

define_format!(VectorParams {
    positional {
        dimension: usize,
        distance: Distance,
    }
    tagged {
        sparse: Option<SparseParams>,
        datatype: Datatype,
        is_multi: bool,
    }
});

define_format!(SparseParams {
    positional {
        has_idf: bool,
    }
    tagged {}
});

define_format!(FieldSchema {
    positional {
        field_type: FieldType,
        tuning: TuningParams,
    }
    tagged {}
});

define_format!(TextParams {
    positional {
        tokenizer: Tokenizer,
        lowercase: bool,
        min_token_length: Option<usize>,
        max_token_length: Option<usize>,
    }
    tagged {
        analysis: Option<Arc<TextAnalysis>>,
    }
});

define_format!(UpdateCollection {
    positional {
        replication_factor: Option<u32>,
        tuning_patch: TuningParams,
    }
    tagged {}
});
