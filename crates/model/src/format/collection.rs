//! The stored layouts of collection parameters.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{define_format, extensible_option::TaggedContent, tagged::decode_tagged};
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

/// Each text condition stores the custom stop words of its index, whose decoded form is 16 times as
/// large. So conditions with equal parameters share one `TextAnalysis`.
impl TaggedContent for TextParams {
    fn from_content(content: Bytes) -> Result<Self, rmp_serde::decode::Error> {
        /// The next insertion removes the values that no condition uses.
        static DECODED_VALUES: Mutex<BTreeMap<Bytes, TextParams>> = Mutex::new(BTreeMap::new());
        if let Some(params) = DECODED_VALUES.lock().get(&content) {
            return Ok(params.clone());
        }
        let params: Self = decode_tagged(&content)?;
        let mut values = DECODED_VALUES.lock();
        values.retain(|_, params| {
            (params.analysis.as_ref()).is_some_and(|analysis| Arc::strong_count(analysis) > 1)
        });
        values.insert(content, params.clone());
        Ok(params)
    }
}

define_format!(UpdateCollection {
    positional {
        replication_factor: Option<u32>,
        tuning_patch: TuningParams,
    }
    tagged {}
});
