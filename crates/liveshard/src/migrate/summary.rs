//! The result of a pass.

use serde::{Deserialize, Serialize};

/// What a pass found in the target, and the sizes of both sides at its end.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub equal_point_count: u64,
    pub missing_point_count: u64,
    pub changed_point_count: u64,
    /// The points that the source lacks.
    pub extra_point_count: u64,
    pub changed_index_count: u64,
    pub source_point_count: u64,
    pub target_point_count: u64,
}

impl Summary {
    pub fn add_point_counts(&mut self, other: &Self) {
        self.equal_point_count += other.equal_point_count;
        self.missing_point_count += other.missing_point_count;
        self.changed_point_count += other.changed_point_count;
        self.extra_point_count += other.extra_point_count;
    }

    pub fn count_compared_points(&self) -> u64 {
        self.equal_point_count + self.missing_point_count + self.changed_point_count
    }

    pub fn has_differences(&self) -> bool {
        self.missing_point_count + self.changed_point_count + self.extra_point_count > 0
            || self.changed_index_count > 0
            || self.source_point_count != self.target_point_count
    }

    pub fn format_report(&self, is_read_only: bool) -> String {
        let conclusion = match (self.has_differences(), is_read_only) {
            (false, _) => "The collections are equal.",
            (true, true) => "Nothing was changed.",
            (true, false) => {
                "The differences were copied. To copy later changes, run a pass with --update."
            }
        };
        format!(
            "Points in the target: {} equal, {} missing, {} changed, {} extra\n\
             Payload indexes that differed: {}\n\
             Points now: {} in the source, {} in the target\n{conclusion}",
            self.equal_point_count,
            self.missing_point_count,
            self.changed_point_count,
            self.extra_point_count,
            self.changed_index_count,
            self.source_point_count,
            self.target_point_count,
        )
    }
}
