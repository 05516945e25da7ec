//! Converts a client's vector to its stored form, and that to its scoring form.
//!
//! The two differ only for `uint8` with the distance Cosine. Bytes cannot hold a unit vector, so those
//! are stored as given, and normalized when they are scored.

use std::fmt::Arguments;

use crate::{Datatype, Distance, Error, Result, Vector, VectorParams, limits};

/// Exceeds the change of a unit vector's norm by the rounding to `float16`.
const FLOAT16_NORM_TOLERANCE: f64 = 1.0 / 1024.0;

impl VectorParams {
    /// Validates `vector` and converts it to its stored form. `owner` names the point or the query in
    /// error messages.
    pub fn prepare_vector(
        self,
        name: &str,
        vector: &mut Vector,
        owner: Arguments<'_>,
    ) -> Result<()> {
        let subject = format_args!("vector {name:?} of {owner}");
        self.check_shape(vector, subject)?;
        let components = vector.as_sparse().map_or(&**vector, |sparse| sparse.values);
        let norm = compute_norm(components);
        if !norm.is_finite()
            && let Some(index) = find_non_finite(components)
        {
            return Err(Error::InvalidInput(format!(
                "component {index} of {subject} must be a finite float32, got {}",
                components[index]
            )));
        }
        if self.distance != Distance::Cosine && norm > limits::MAX_VECTOR_NORM {
            return Err(Error::InvalidInput(format!(
                "the Euclidean norm of {subject} must be at most {:e}, got {norm:e}",
                limits::MAX_VECTOR_NORM
            )));
        }
        if self.is_multi || self.datatype != Datatype::Float32 {
            let components = self.compute_stored_components(vector);
            if let Some(index) = find_non_finite(&components) {
                return Err(Error::InvalidInput(format!(
                    "component {index} of {subject} must be from -65504 to 65504 for the datatype float16, got {}",
                    vector[index]
                )));
            }
            *vector = Vector::from_words(components.into(), self);
        } else if self.distance == Distance::Cosine
            && let Some(normalized) = normalize_vector(vector, norm)
        {
            *vector = normalized;
        }
        Ok(())
    }

    /// Validates the vector of a query and converts it to its scoring form.
    pub fn prepare_query_vector(self, name: &str, vector: &mut Vector) -> Result<()> {
        self.prepare_vector(name, vector, format_args!("the query"))?;
        if self.is_normalized_for_scoring() {
            *vector = self.to_scoring_form(vector);
        }
        Ok(())
    }

    /// A dense vector is accepted as a multi-vector of one member.
    fn check_shape(self, vector: &Vector, subject: Arguments<'_>) -> Result<()> {
        let is_sparse = vector.as_sparse().is_some();
        if is_sparse != self.sparse.is_some() || vector.is_multi() && !self.is_multi {
            let expected = self.sparse.map_or("dense", |_| "sparse");
            let actual = match is_sparse {
                true => "sparse vector",
                false if vector.is_multi() => "multi-vector",
                false => "dense vector",
            };
            return Err(Error::InvalidInput(format!(
                "{subject} must be {expected}, got a {actual}"
            )));
        }
        if !is_sparse && vector.get_dimension() != self.dimension {
            return Err(Error::InvalidInput(format!(
                "Vector dimension error: expected dim: {}, got {} in {subject}",
                self.dimension,
                vector.get_dimension()
            )));
        }
        Ok(())
    }

    /// Returns the components that a read returns after a write of `vector`, which is not sparse.
    /// A write of the result stores the same bits.
    pub fn compute_stored_components(self, vector: &Vector) -> Vec<f32> {
        let mut components = vector.to_vec();
        if self.distance == Distance::Cosine && !self.is_normalized_for_scoring() {
            for member in components.chunks_mut(vector.get_dimension().max(1)) {
                let norm = compute_norm(member);
                let is_rounded_unit_vector = self.datatype == Datatype::Float16
                    && (norm - 1.0).abs() <= FLOAT16_NORM_TOLERANCE
                    && self.datatype.round_components(member) == member;
                if !is_rounded_unit_vector {
                    normalize_in_place(member, norm);
                }
            }
        }
        match self.datatype {
            Datatype::Float32 => components,
            datatype => datatype.round_components(&components),
        }
    }

    /// Whether the scoring form of a vector differs from its stored form.
    pub fn is_normalized_for_scoring(self) -> bool {
        self.datatype == Datatype::Uint8 && self.distance == Distance::Cosine
    }

    /// Converts the components of a stored vector to its scoring form.
    pub fn normalize_for_scoring(self, components: &mut [f32]) {
        if self.is_normalized_for_scoring() {
            for member in components.chunks_mut(self.dimension) {
                normalize_in_place(member, compute_norm(member));
            }
        }
    }

    /// `vector` must have the stored form.
    pub fn to_scoring_form(self, vector: &Vector) -> Vector {
        if !self.is_normalized_for_scoring() {
            return vector.clone();
        }
        let mut components = vector.to_vec();
        self.normalize_for_scoring(&mut components);
        let datatype = Datatype::Float32;
        Vector::from_words(components.into(), Self { datatype, ..self })
    }
}

fn find_non_finite(components: &[f32]) -> Option<usize> {
    components
        .iter()
        .position(|component| !component.is_finite())
}

/// The square of a finite `f32` neither overflows nor underflows an `f64`. The independent sums
/// allow vectorization.
pub fn compute_norm(vector: &[f32]) -> f64 {
    let mut sums = [0.0; 8];
    for chunk in vector.chunks(sums.len()) {
        for (sum, &component) in sums.iter_mut().zip(chunk) {
            *sum += f64::from(component) * f64::from(component);
        }
    }
    sums.iter().sum::<f64>().sqrt()
}

/// Returns the stored form of a `float32` Cosine vector with the Euclidean norm `norm`, or `None` if
/// that is `vector` itself.
fn normalize_vector(vector: &[f32], norm: f64) -> Option<Vector> {
    let scale = find_scale(norm)?;
    Some(
        vector
            .iter()
            .map(|&component| (f64::from(component) * scale) as f32)
            .collect(),
    )
}

fn normalize_in_place(vector: &mut [f32], norm: f64) {
    if let Some(scale) = find_scale(norm) {
        for component in vector {
            *component = (f64::from(*component) * scale) as f32;
        }
    }
}

/// The tolerance makes normalization idempotent: a vector that is read and written back keeps its bits.
fn find_scale(norm: f64) -> Option<f64> {
    (norm != 0.0 && (norm - 1.0).abs() > f64::from(f32::EPSILON)).then(|| norm.recip())
}
