//! Operations on lists of windows, which are sorted and do not overlap.

use liveshard_model::RestoreWindow;

/// Sorts `windows`, and joins those that overlap.
pub fn merge_windows(windows: impl IntoIterator<Item = RestoreWindow>) -> Vec<RestoreWindow> {
    let mut windows = Vec::from_iter(windows);
    windows.retain(|window| window.start_time <= window.end_time);
    windows.sort_by_key(|window| window.start_time);
    windows.dedup_by(|window, previous| {
        let overlaps = window.start_time <= previous.end_time;
        if overlaps {
            previous.end_time = previous.end_time.max(window.end_time);
        }
        overlaps
    });
    windows
}

pub(super) fn intersect_windows(
    first_windows: Vec<RestoreWindow>,
    second_windows: Vec<RestoreWindow>,
) -> Vec<RestoreWindow> {
    merge_windows(first_windows.iter().flat_map(|first| {
        second_windows.iter().map(|second| RestoreWindow {
            start_time: first.start_time.max(second.start_time),
            end_time: first.end_time.min(second.end_time),
        })
    }))
}
