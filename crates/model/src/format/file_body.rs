//! The body of a file that has format version 2 only if a tagged field within it is set. Equal values
//! thus have equal bytes at every cluster version, on which content hashes and checksums depend.

use serde::{Serialize, de::DeserializeOwned};

use super::{Tagged, has_positional_encoding};

pub const POSITIONAL_FILE_VERSION: u32 = 1;
pub const TAGGED_FILE_VERSION: u32 = 2;

#[derive(Serialize)]
#[serde(untagged)]
enum FileBody<T> {
    Positional(T),
    Tagged(Tagged<T>),
}

/// Returns the lowest format version that can store `value`, and the body for postcard to encode.
pub fn select_file_body(value: &impl Serialize) -> (u32, impl Serialize) {
    match has_positional_encoding(value) {
        true => (POSITIONAL_FILE_VERSION, FileBody::Positional(value)),
        false => (TAGGED_FILE_VERSION, FileBody::Tagged(Tagged(value))),
    }
}

pub fn decode_file_body<T: DeserializeOwned>(version: u32, body: &[u8]) -> postcard::Result<T> {
    match version {
        POSITIONAL_FILE_VERSION => postcard::from_bytes(body),
        _ => postcard::from_bytes(body).map(|Tagged(value)| value),
    }
}
