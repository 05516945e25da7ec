//! The index keys of geo points: a latitude band in the high bits, and the longitude in the low
//! bits. Stored indexes depend on this encoding.

use std::ops::RangeInclusive;

use liveshard_model::{BandBounds, GeoArea, GeoPoint};

use crate::{field_values::Key, pair_tree::KeyRange};

/// A band is about 3.5 km high.
const BANDS_PER_DEGREE: f64 = 32.0;
const LONGITUDE_STEPS_PER_DEGREE: f64 = 65_536.0;
const LONGITUDE_BIT_COUNT: u32 = 32;

/// An area with more bands is covered by one range, which spans all longitudes.
const MAX_BAND_COUNT: Key = 1024;

/// Starts at 1, so every key is at least `MIN_KEY`.
fn find_band(latitude: f64) -> Key {
    1 + ((latitude.clamp(-90.0, 90.0) + 90.0) * BANDS_PER_DEGREE) as Key
}

fn build_key(band: Key, longitude: f64) -> Key {
    band << LONGITUDE_BIT_COUNT | ((longitude + 180.0) * LONGITUDE_STEPS_PER_DEGREE) as Key
}

pub(crate) fn encode_geo_point(point: GeoPoint) -> Key {
    build_key(find_band(point.latitude), point.longitude)
}

/// Returns an upper bound of the number of ranges in [`cover_geo_area`].
pub(crate) fn count_geo_ranges(area: &GeoArea) -> usize {
    let bounds = area.compute_bounds();
    match find_band(*bounds.latitudes.end()).abs_diff(find_band(*bounds.latitudes.start())) {
        MAX_BAND_COUNT.. => 1,
        // On each side of the antimeridian, a band has an inner range between two others.
        difference => 6 * (difference as usize + 1),
    }
}

/// Each list is sorted and disjoint.
#[derive(Default)]
pub(crate) struct GeoCover {
    /// All points with these keys are in the area.
    pub inner_ranges: Vec<KeyRange>,
    /// The other keys that a point in the area can have.
    pub boundary_ranges: Vec<KeyRange>,
}

pub(crate) fn cover_geo_area(area: &GeoArea) -> GeoCover {
    let bounds = area.compute_bounds();
    let (first_band, last_band) = (
        find_band(*bounds.latitudes.start()),
        find_band(*bounds.latitudes.end()),
    );
    let mut cover = GeoCover::default();
    if last_band >= first_band + MAX_BAND_COUNT {
        cover
            .boundary_ranges
            .push(build_key(first_band, -180.0)..=build_key(last_band, 180.0));
        return cover;
    }
    // The two longitude ranges of a band can round to the same key.
    let mut next_key = 0;
    for band in first_band..=last_band {
        let [south, north] = [band - 1, band].map(|edge| edge as f64 / BANDS_PER_DEGREE - 90.0);
        let BandBounds { inner, outer } = area.compute_band_bounds(&bounds, south, north);
        let encode_ends = |range: &RangeInclusive<f64>| {
            [range.start(), range.end()].map(|&end| build_key(band, end))
        };
        for [start, end] in outer.iter().map(encode_ends) {
            next_key = next_key.max(start);
            for [west, east] in inner.iter().map(encode_ends) {
                if next_key <= west && west + 1 < east && east <= end {
                    cover.boundary_ranges.push(next_key..=west);
                    cover.inner_ranges.push(west + 1..=east - 1);
                    next_key = east;
                }
            }
            cover
                .boundary_ranges
                .extend((next_key <= end).then_some(next_key..=end));
            next_key = next_key.max(end + 1);
        }
    }
    cover
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::select};

    use super::*;

    fn has_point(ranges: &[KeyRange], point: GeoPoint) -> bool {
        ranges
            .iter()
            .any(|range| range.contains(&encode_geo_point(point)))
    }

    fn generate_coordinate(limit: f64) -> impl Strategy<Value = f64> {
        prop_oneof![
            -limit..=limit,
            limit - 1.0..=limit,
            select(vec![-limit, 0.0, limit])
        ]
    }

    /// Returns a point just inside and one just outside of `area`, between `inner` and `outer`.
    fn find_boundary(area: &GeoArea, mut inner: GeoPoint, mut outer: GeoPoint) -> [GeoPoint; 2] {
        for _ in 0..60 {
            let middle = GeoPoint {
                longitude: inner.longitude.midpoint(outer.longitude),
                latitude: inner.latitude.midpoint(outer.latitude),
            };
            *(if area.contains_point(middle) {
                &mut inner
            } else {
                &mut outer
            }) = middle;
        }
        [inner, outer]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]
        #[test]
        fn cover_agrees_with_the_area_at_its_boundary(
            coordinates in prop::collection::vec((generate_coordinate(180.0), generate_coordinate(90.0)), 30),
            exponent in -2.0..15.0f64,
        ) {
            let points = Vec::from_iter(coordinates.into_iter().map(|(longitude, latitude)| GeoPoint { longitude, latitude }));
            let center = points[0];
            let corner = GeoPoint { latitude: (center.latitude - exponent.abs()).max(-90.0), ..points[1] };
            for area in [
                GeoArea::Circle { center, radius_meters: exponent.exp() },
                GeoArea::Rectangle { top_left: center, bottom_right: corner },
            ] {
                let GeoCover { inner_ranges, boundary_ranges } = cover_geo_area(&area);
                prop_assert!(inner_ranges.len() + boundary_ranges.len() <= count_geo_ranges(&area));
                for ranges in [&inner_ranges, &boundary_ranges] {
                    prop_assert!(ranges.is_sorted_by(|left, right| left.end() < right.start()));
                }
                let origin = GeoPoint { latitude: center.latitude.midpoint(corner.latitude), ..points[2] };
                let pairs = points.iter().flat_map(|&point| [center, origin].map(|inner| find_boundary(&area, inner, point)));
                for point in pairs.flatten() {
                    match area.contains_point(point) {
                        true => prop_assert!(has_point(&inner_ranges, point) || has_point(&boundary_ranges, point)),
                        false => prop_assert!(!has_point(&inner_ranges, point)),
                    }
                }
            }
        }
    }

    #[test]
    fn few_keys_of_a_large_circle_are_at_its_boundary() {
        let center = GeoPoint {
            longitude: 8.0,
            latitude: 48.0,
        };
        let cover = cover_geo_area(&GeoArea::Circle {
            center,
            radius_meters: 500e3,
        });
        let count_keys = |ranges: &[KeyRange]| {
            ranges
                .iter()
                .map(|range| range.end() - range.start())
                .sum::<Key>()
        };
        assert!(50 * count_keys(&cover.boundary_ranges) < count_keys(&cover.inner_ranges));
    }
}
