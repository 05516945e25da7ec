//! The index keys of geo points: a latitude band in the high bits, and the longitude in the low
//! bits. Stored indexes depend on this encoding.

use liveshard_model::{GeoArea, GeoPoint};

use crate::{field_values::Key, pair_tree::KeyRange};

/// A band is about 3.5 km high.
const BANDS_PER_DEGREE: f64 = 32.0;
const LONGITUDE_STEPS_PER_DEGREE: f64 = 65_536.0;
const LONGITUDE_BIT_COUNT: u32 = 32;

/// An area with more bands is covered by one range, which spans all longitudes.
const MAX_BAND_COUNT: Key = 256;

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

/// Returns an upper bound of the length of [`cover_geo_area`].
pub(crate) fn count_geo_ranges(area: &GeoArea) -> usize {
    let bounds = area.compute_bounds();
    match find_band(*bounds.latitudes.end()).abs_diff(find_band(*bounds.latitudes.start())) {
        MAX_BAND_COUNT.. => 1,
        difference => (difference as usize + 1) * bounds.longitudes.len(),
    }
}

/// Returns sorted, disjoint ranges that contain the key of every point in `area`.
pub(crate) fn cover_geo_area(area: &GeoArea) -> Vec<KeyRange> {
    let bounds = area.compute_bounds();
    let (first_band, last_band) = (
        find_band(*bounds.latitudes.start()),
        find_band(*bounds.latitudes.end()),
    );
    if last_band >= first_band + MAX_BAND_COUNT {
        return vec![build_key(first_band, -180.0)..=build_key(last_band, 180.0)];
    }
    let mut ranges: Vec<KeyRange> = Vec::new();
    for band in first_band..=last_band {
        for longitudes in &bounds.longitudes {
            // The two longitude ranges can round to the same key.
            let min_start = ranges.last().map_or(0, |range| range.end() + 1);
            let start = build_key(band, *longitudes.start()).max(min_start);
            let end = build_key(band, *longitudes.end());
            ranges.extend((start <= end).then_some(start..=end));
        }
    }
    ranges
}
