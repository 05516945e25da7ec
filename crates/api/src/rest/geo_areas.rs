//! The JSON forms of the areas in geo conditions.

use liveshard_model::{GeoArea, GeoPoint};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct RectangleBody {
    top_left: GeoPoint,
    bottom_right: GeoPoint,
}

#[derive(Deserialize)]
pub struct CircleBody {
    center: GeoPoint,
    radius: f64,
}

/// Unknown fields are rejected, because ignoring misspelled `interiors` would widen the area.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolygonBody {
    exterior: RingBody,
    interiors: Option<Vec<RingBody>>,
}

#[derive(Deserialize)]
struct RingBody {
    points: Vec<GeoPoint>,
}

impl From<RectangleBody> for GeoArea {
    fn from(body: RectangleBody) -> Self {
        Self::Rectangle {
            top_left: body.top_left,
            bottom_right: body.bottom_right,
        }
    }
}

impl From<CircleBody> for GeoArea {
    fn from(body: CircleBody) -> Self {
        Self::Circle {
            center: body.center,
            radius_meters: body.radius,
        }
    }
}

impl From<PolygonBody> for GeoArea {
    fn from(body: PolygonBody) -> Self {
        let interiors = body.interiors.into_iter().flatten();
        Self::Polygon {
            exterior: body.exterior.points,
            interiors: interiors.map(|ring| ring.points).collect(),
        }
    }
}
