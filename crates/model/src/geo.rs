//! Geographic points and areas. Coordinates are in degrees.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Error, Result};

/// The mean radius of the WGS 84 ellipsoid.
const EARTH_RADIUS_METERS: f64 = 6_371_008.8;

/// Exceeds the rounding error of the bounds of a circle, and of a distance near the antipode.
const BOUNDS_MARGIN_DEGREES: f64 = 1e-5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeoPoint {
    #[serde(rename = "lon")]
    pub longitude: f64,
    #[serde(rename = "lat")]
    pub latitude: f64,
}

impl GeoPoint {
    /// Reads an object with a valid `lon` and `lat`.
    pub fn from_json(value: &Value) -> Option<Self> {
        let point = Self {
            longitude: value.get("lon")?.as_f64()?,
            latitude: value.get("lat")?.as_f64()?,
        };
        point.is_valid().then_some(point)
    }

    fn is_valid(self) -> bool {
        self.longitude.abs() <= 180.0 && self.latitude.abs() <= 90.0
    }

    pub fn validate(self) -> Result<()> {
        if self.is_valid() {
            return Ok(());
        }
        Err(Error::InvalidInput(format!(
            "a geo point must have `lon` from -180 to 180 and `lat` from -90 to 90, got {} and {}",
            self.longitude, self.latitude
        )))
    }

    /// The great-circle distance, by the haversine formula. Replicas evaluate logged filters and must
    /// agree, so this uses `libm`, whose results do not depend on the C library.
    pub fn compute_distance_meters(self, other: Self) -> f64 {
        let haversine = compute_haversine(other.latitude - self.latitude)
            + libm::cos(self.latitude.to_radians())
                * libm::cos(other.latitude.to_radians())
                * compute_haversine(other.longitude - self.longitude);
        2.0 * EARTH_RADIUS_METERS * libm::asin(haversine.min(1.0).sqrt())
    }
}

/// An area excludes its boundary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GeoArea {
    /// Crosses the antimeridian if `top_left` has the higher longitude.
    Rectangle {
        top_left: GeoPoint,
        bottom_right: GeoPoint,
    },
    Circle {
        center: GeoPoint,
        radius_meters: f64,
    },
    /// Each ring ends with its first point. Edges are straight in the coordinate plane.
    Polygon {
        exterior: Vec<GeoPoint>,
        interiors: Vec<Vec<GeoPoint>>,
    },
}

/// A superset of an area.
pub struct GeoBounds {
    pub latitudes: RangeInclusive<f64>,
    /// Ascending. There are two ranges if the area crosses the antimeridian.
    pub longitudes: Vec<RangeInclusive<f64>>,
}

/// Ranges of longitudes within a band of latitudes, like `GeoBounds::longitudes`.
pub struct BandBounds {
    /// Every point of the band strictly inside one of these is in the area.
    pub inner: Vec<RangeInclusive<f64>>,
    /// These contain every point of the band that is in the area.
    pub outer: Vec<RangeInclusive<f64>>,
}

impl GeoArea {
    pub fn validate(&self) -> Result<()> {
        match self {
            Self::Rectangle {
                top_left,
                bottom_right,
            } => top_left.validate().and(bottom_right.validate()),
            Self::Circle {
                center,
                radius_meters: 0.0..,
            } => center.validate(),
            Self::Circle { radius_meters, .. } => Err(Error::OutOfRange(format!(
                "geo_radius.radius must be 0 or larger, got {radius_meters}"
            ))),
            Self::Polygon {
                exterior,
                interiors,
            } => {
                validate_ring(exterior)?;
                interiors.iter().try_for_each(|ring| validate_ring(ring))
            }
        }
    }

    pub(crate) fn count_vertices(&self) -> usize {
        match self {
            Self::Rectangle { .. } | Self::Circle { .. } => 0,
            Self::Polygon {
                exterior,
                interiors,
            } => interiors.iter().chain([exterior]).map(Vec::len).sum(),
        }
    }

    pub fn contains_point(&self, point: GeoPoint) -> bool {
        match self {
            Self::Rectangle {
                top_left,
                bottom_right,
            } => {
                let (west, east) = (top_left.longitude, bottom_right.longitude);
                let has_longitude = if west > east {
                    west < point.longitude || point.longitude < east
                } else {
                    west < point.longitude && point.longitude < east
                };
                has_longitude
                    && bottom_right.latitude < point.latitude
                    && point.latitude < top_left.latitude
            }
            Self::Circle {
                center,
                radius_meters,
            } => center.compute_distance_meters(point) < *radius_meters,
            Self::Polygon {
                exterior,
                interiors,
            } => {
                is_inside_ring(exterior, point) == Some(true)
                    && interiors
                        .iter()
                        .all(|ring| is_inside_ring(ring, point) == Some(false))
            }
        }
    }

    pub fn compute_bounds(&self) -> GeoBounds {
        let (latitudes, (west, east)) = match self {
            Self::Rectangle {
                top_left,
                bottom_right,
            } => (
                bottom_right.latitude..=top_left.latitude,
                (top_left.longitude, bottom_right.longitude),
            ),
            Self::Circle {
                center,
                radius_meters,
            } => {
                let radius_degrees =
                    (radius_meters / EARTH_RADIUS_METERS).to_degrees() + BOUNDS_MARGIN_DEGREES;
                (
                    center.latitude - radius_degrees..=center.latitude + radius_degrees,
                    compute_circle_longitudes(*center, radius_degrees),
                )
            }
            Self::Polygon { exterior, .. } => {
                let compute_extent = |get_coordinate: fn(&GeoPoint) -> f64| {
                    let coordinates = exterior.iter().map(get_coordinate);
                    coordinates.clone().fold(f64::MAX, f64::min)
                        ..=coordinates.fold(f64::MIN, f64::max)
                };
                (
                    compute_extent(|point| point.latitude),
                    compute_extent(|point| point.longitude).into_inner(),
                )
            }
        };
        GeoBounds {
            latitudes,
            longitudes: split_at_antimeridian((west, east)),
        }
    }

    /// `bounds` is the result of `compute_bounds`. A circle's radius must be below 90 degrees.
    pub fn compute_band_bounds(&self, bounds: &GeoBounds, south: f64, north: f64) -> BandBounds {
        let (south, north) = (south - BOUNDS_MARGIN_DEGREES, north + BOUNDS_MARGIN_DEGREES);
        let Self::Circle {
            center,
            radius_meters,
        } = *self
        else {
            let is_inner = matches!(self, Self::Rectangle { .. })
                && [south, north]
                    .iter()
                    .all(|edge| bounds.latitudes.contains(edge));
            let outer = bounds.longitudes.clone();
            let inner = if is_inner { outer.clone() } else { Vec::new() };
            return BandBounds { inner, outer };
        };
        let (south, north) = (south.max(-90.0), north.min(90.0));
        let [inner_radius, outer_radius] = [-BOUNDS_MARGIN_DEGREES, BOUNDS_MARGIN_DEGREES]
            .map(|margin| ((radius_meters / EARTH_RADIUS_METERS).to_degrees() + margin).max(0.0));
        // The width rises up to this latitude, and falls beyond it.
        let sine = center.latitude.to_radians().sin() / outer_radius.to_radians().cos();
        let widest_latitude = sine.clamp(-1.0, 1.0).asin().to_degrees();
        let [inner_width, outer_width] = [
            compute_half_width(center, inner_radius, south).min(compute_half_width(
                center,
                inner_radius,
                north,
            )),
            compute_half_width(center, outer_radius, widest_latitude.clamp(south, north)),
        ];
        BandBounds {
            inner: split_at_antimeridian(widen_longitude(center.longitude, inner_width)),
            outer: split_at_antimeridian(widen_longitude(center.longitude, outer_width)),
        }
    }
}

fn split_at_antimeridian((west, east): (f64, f64)) -> Vec<RangeInclusive<f64>> {
    if west > east {
        vec![-180.0..=east, west..=180.0]
    } else {
        vec![west..=east]
    }
}

/// Returns the western and the eastern end of `half_width` degrees on each side of `longitude`.
fn widen_longitude(longitude: f64, half_width: f64) -> (f64, f64) {
    if half_width >= 180.0 {
        return (-180.0, 180.0);
    }
    let add_offset = |offset: f64| (longitude + offset + 180.0).rem_euclid(360.0) - 180.0;
    (add_offset(-half_width), add_offset(half_width))
}

/// Returns the degrees of longitude from the center's meridian to the circle at `latitude`.
fn compute_half_width(center: GeoPoint, radius_degrees: f64, latitude: f64) -> f64 {
    let haversine = (compute_haversine(radius_degrees)
        - compute_haversine(latitude - center.latitude))
        / (center.latitude.to_radians().cos() * latitude.to_radians().cos());
    2.0 * haversine.clamp(0.0, 1.0).sqrt().asin().to_degrees()
}

fn compute_haversine(degrees: f64) -> f64 {
    let sine = libm::sin(degrees.to_radians() / 2.0);
    sine * sine
}

/// Returns the longitudes of the western and eastern meridians that are tangent to the circle.
fn compute_circle_longitudes(center: GeoPoint, radius_degrees: f64) -> (f64, f64) {
    let contains_pole = center.latitude.abs() + radius_degrees >= 90.0;
    if contains_pole {
        return (-180.0, 180.0);
    }
    let sine = radius_degrees.to_radians().sin() / center.latitude.to_radians().cos();
    widen_longitude(center.longitude, sine.min(1.0).asin().to_degrees())
}

fn validate_ring(ring: &[GeoPoint]) -> Result<()> {
    ring.iter().try_for_each(|point| point.validate())?;
    if ring.len() < 4 || ring.first() != ring.last() {
        return Err(Error::InvalidInput(format!(
            "a ring of a geo_polygon must have at least 4 points and end with its first point, \
             got {} points",
            ring.len()
        )));
    }
    Ok(())
}

/// Counts the edges that a ray from `point` to the east crosses. Returns `None` on an edge.
fn is_inside_ring(ring: &[GeoPoint], point: GeoPoint) -> Option<bool> {
    let mut is_inside = false;
    for edge in ring.windows(2) {
        let [(x0, y0), (x1, y1)] = [edge[0], edge[1]].map(|end| {
            (
                end.longitude - point.longitude,
                end.latitude - point.latitude,
            )
        });
        let cross_product = x0 * y1 - x1 * y0;
        if cross_product == 0.0 && x0 * x1 + y0 * y1 <= 0.0 {
            return None;
        }
        is_inside ^= (y0 > 0.0) != (y1 > 0.0) && (cross_product > 0.0) == (y1 > 0.0);
    }
    Some(is_inside)
}
