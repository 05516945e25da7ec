//! The number formats in which dense vectors and multi-vectors are stored.

use std::borrow::Cow;

use half::{f16, slice::HalfFloatSliceExt};
use serde::{Deserialize, Serialize};

/// The variant names and their order are part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Datatype {
    #[default]
    Float32,
    Float16,
    Uint8,
}

impl Datatype {
    pub const fn get_component_bytes(self) -> usize {
        match self {
            Self::Float32 => size_of::<f32>(),
            Self::Float16 => size_of::<f16>(),
            Self::Uint8 => size_of::<u8>(),
        }
    }

    /// `Float16` rounds to the nearest value and overflows to infinity. `Uint8` truncates and
    /// saturates, as in Qdrant.
    pub fn encode_components(self, components: &[f32]) -> Cow<'_, [u8]> {
        match self {
            Self::Float32 => Cow::Borrowed(bytemuck::cast_slice(components)),
            Self::Float16 => {
                let mut halves = vec![f16::ZERO; components.len()];
                halves.convert_from_f32_slice(components);
                Cow::Owned(bytemuck::cast_slice(&halves).to_vec())
            }
            Self::Uint8 => components.iter().map(|&value| value as u8).collect(),
        }
    }

    /// The length of `record` must be a multiple of [`Self::get_component_bytes`].
    pub fn decode_components(self, record: &[u8]) -> Vec<f32> {
        match self {
            Self::Float32 => bytemuck::pod_collect_to_vec(record),
            Self::Float16 => match bytemuck::try_cast_slice::<u8, f16>(record) {
                Ok(halves) => halves.to_f32_vec(),
                Err(_) => bytemuck::pod_collect_to_vec::<u8, f16>(record).to_f32_vec(),
            },
            Self::Uint8 => record.iter().copied().map(f32::from).collect(),
        }
    }

    /// Returns the values that a read of the stored `components` yields.
    pub fn round_components(self, components: &[f32]) -> Vec<f32> {
        self.decode_components(&self.encode_components(components))
    }
}
