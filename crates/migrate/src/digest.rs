//! A checksum of a set of points, which detects the writes of other clients in the target.

use std::num::Wrapping;

use anyhow::Result;
use liveshard_model::VectorSchema;

use crate::collection::Point;

/// The digest of a set is the sum of the digests of its points, so an absent point has `EMPTY_DIGEST`.
/// It is signed because collection metadata has no unsigned integers.
pub type Digest = Wrapping<i64>;

pub const EMPTY_DIGEST: Digest = Wrapping(0);

/// `point` was read from the target.
pub fn compute_digest(point: &Point) -> Result<Digest> {
    predict_digest(&VectorSchema::new(), point)
}

/// Returns the digest that `point` will have in a target with `schema`. Targets and state files
/// store the result, so the encoding must not change.
pub fn predict_digest(schema: &VectorSchema, point: &Point) -> Result<Digest> {
    let mut payload = point.parse_payload()?;
    payload.sort_all_objects();
    let payload = payload.as_object().filter(|object| !object.is_empty());
    let mut content = serde_json::to_vec(&(point.id, payload))?;
    for (name, vector) in point.parse_vectors()? {
        let stored = (schema.get(&name))
            .filter(|params| params.sparse.is_none())
            .map(|params| params.compute_stored_components(&vector));
        serde_json::to_writer(&mut content, &name)?;
        let components = stored.as_deref().unwrap_or(&vector).iter();
        content.extend(components.flat_map(|component| component.to_le_bytes()));
    }
    let mut bytes = [0; 8];
    blake3::Hasher::new()
        .update(&content)
        .finalize_xof()
        .fill(&mut bytes);
    Ok(Wrapping(i64::from_le_bytes(bytes)))
}
