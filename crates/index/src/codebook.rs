//! The codebook and its file format.

use std::sync::OnceLock;

use bytes::Bytes;
use liveshard_model::format::{TAGGED_FILE_VERSION, decode_file_body, select_file_body};
use liveshard_model::{ClusterVersion, VectorParams};
use serde::{Deserialize, Serialize};

use crate::FormatError;
use crate::centroids::CentroidTable;
use crate::codes::CodeLayout;
use crate::search::Effort;
use crate::space::Space;
use crate::training::Distortion;

const MAGIC: [u8; 4] = *b"LSCB";

/// The IVF centroids of one named vector of a collection.
#[derive(Clone, Serialize, Deserialize)]
pub struct Codebook {
    pub(crate) space: Space,
    /// Has at least two lists.
    pub(crate) table: CentroidTable,
    /// One per length list. Those are the last lists of `table`.
    pub(crate) length_thresholds: Vec<f32>,
    pub(crate) effort: Effort,
    pub(crate) estimated_recall: f32,
    pub(crate) distortion: Distortion,
    #[serde(skip)]
    pub(crate) is_consistent: bool,
    /// Caches `estimate_typical_contrast`.
    #[serde(skip)]
    pub(crate) typical_contrast: OnceLock<f32>,
}

impl Codebook {
    /// An uncalibrated codebook.
    pub(crate) fn new(space: Space, mut table: CentroidTable, length_thresholds: Vec<f32>) -> Self {
        assert!(table.get_list_count() >= 2);
        table.add_ungrouped_lists(length_thresholds.len(), &space.origin);
        Self {
            effort: Effort::new(space.params),
            estimated_recall: 1.0,
            distortion: Distortion::default(),
            is_consistent: true,
            typical_contrast: OnceLock::new(),
            space,
            table,
            length_thresholds,
        }
    }

    pub fn get_params(&self) -> VectorParams {
        self.space.params
    }

    pub fn get_list_count(&self) -> usize {
        self.table.get_list_count()
    }

    /// Returns the number of lists other than the length lists.
    pub(crate) fn count_ranked_lists(&self) -> usize {
        self.get_list_count() - self.length_thresholds.len()
    }

    /// The lowest version at which nodes may store the codebook and its codes.
    pub fn get_min_cluster_version(&self) -> ClusterVersion {
        match self.get_layout().is_wide() {
            true => ClusterVersion::V4,
            false => ClusterVersion::V1,
        }
    }

    /// The recall@10 of the default effort, measured during training.
    pub fn get_estimated_recall(&self) -> f32 {
        self.estimated_recall
    }

    pub(crate) fn get_layout(&self) -> CodeLayout {
        CodeLayout::new(self.space.get_padded_dimension(), self.get_list_count())
    }

    /// A complete file: magic, format version, checksum of the body, and body.
    pub fn to_bytes(&self) -> Bytes {
        let (version, body) = select_file_body(self);
        let body = postcard::to_stdvec(&body).expect("every codebook field is serializable");
        let checksum = crc32fast::hash(&body);
        [
            &MAGIC,
            &version.to_le_bytes(),
            &checksum.to_le_bytes(),
            &body[..],
        ]
        .concat()
        .into()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        let (header, body) = bytes.split_first_chunk::<12>().ok_or_else(|| {
            FormatError(format!("codebook of {} bytes has no header", bytes.len()))
        })?;
        let [magic, version, checksum]: [u32; 3] = bytemuck::cast(*header);
        FormatError::check_equal("codebook magic", magic.to_le_bytes(), MAGIC)?;
        if !(1..=TAGGED_FILE_VERSION).contains(&version) {
            return Err(FormatError(format!(
                "codebook format version is {version}, expected 1 to {TAGGED_FILE_VERSION}"
            )));
        }
        FormatError::check_equal("codebook checksum", crc32fast::hash(body), checksum)?;
        let mut codebook: Self = decode_file_body(version, body)
            .map_err(|error| FormatError(format!("codebook body: {error}")))?;
        FormatError::check_consistency("codebook array sizes", codebook.has_valid_sizes())?;
        codebook.table.derive_group_table(&codebook.space.origin);
        codebook.is_consistent =
            codebook.space.is_consistent() && codebook.table.is_consistent(&codebook.space.origin);
        Ok(codebook)
    }

    /// Whether the rotation and the projection preserve distances, and each derived field matches the
    /// centroids. That holds after every training. Otherwise score estimates have no error bound.
    pub fn is_consistent(&self) -> bool {
        self.is_consistent
    }

    fn has_valid_sizes(&self) -> bool {
        let dimension = self.space.get_padded_dimension();
        self.space.has_valid_sizes()
            && self
                .table
                .has_valid_sizes(dimension, self.length_thresholds.len())
    }
}

impl std::fmt::Debug for Codebook {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter
            .debug_struct("Codebook")
            .field("params", &self.space.params)
            .field("list_count", &self.get_list_count())
            .field("effort", &self.effort)
            .field("estimated_recall", &self.estimated_recall)
            .finish_non_exhaustive()
    }
}
