//! The slowest recent requests of this node.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use serde::Serialize;

use super::{
    events::format_time,
    request_trace::{RequestSummary, RequestTrace},
};

const MAX_ENTRY_COUNT: usize = 128;
const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// An overload makes every request slow.
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// The slowest request with one shape. The names of the first six fields are Qdrant's.
#[derive(Clone, Serialize)]
pub(crate) struct SlowRequest {
    collection_name: String,
    duration: f64,
    datetime: String,
    request_name: &'static str,
    approx_count: u64,
    request_body: RequestBody,
    outcome: &'static str,
    /// The time for which the request ran on this node, without its waits.
    run_seconds: f64,
    stage_seconds: BTreeMap<&'static str, f64>,
    #[serde(skip)]
    end_time: Instant,
}

#[derive(Clone, Serialize)]
struct RequestBody {
    shape: String,
}

impl SlowRequest {
    pub(super) fn new(
        trace: &RequestTrace,
        summary: &RequestSummary,
        duration: Duration,
        outcome: &'static str,
    ) -> Self {
        Self {
            collection_name: summary.collection.get_name().into(),
            duration: duration.as_secs_f64(),
            datetime: format_time(SystemTime::now()),
            request_name: summary.name,
            approx_count: 1,
            request_body: RequestBody {
                shape: summary.shape.clone(),
            },
            outcome,
            run_seconds: trace.scope.get_run_time().as_secs_f64(),
            stage_seconds: (trace.scope.get_stage_maxima().list_durations())
                .map(|(name, duration)| (name, duration.as_secs_f64()))
                .collect(),
            end_time: Instant::now(),
        }
    }

    fn get_key(&self) -> (&str, &str, &str) {
        (
            &self.collection_name,
            self.request_name,
            &self.request_body.shape,
        )
    }

    fn write_to_log(&self, unlogged_count: u64) {
        // `Debug` escapes the clients' names, so that none can add a line to the text log.
        tracing::warn!(
            collection_name = self.collection_name,
            request_name = self.request_name,
            shape = self.request_body.shape,
            duration_seconds = self.duration,
            outcome = self.outcome,
            run_seconds = self.run_seconds,
            stage_seconds = ?self.stage_seconds,
            unlogged_count,
            "slow request"
        );
    }
}

#[derive(Default)]
pub(crate) struct SlowRequestLog(Mutex<State>);

#[derive(Default)]
struct State {
    /// The slowest is first.
    entries: Vec<SlowRequest>,
    log_time: Option<Instant>,
    unlogged_count: u64,
}

impl SlowRequestLog {
    pub(super) fn record_request(&self, request: SlowRequest) {
        let mut state = self.0.lock();
        if (state.log_time).is_none_or(|time| request.end_time >= time + MIN_LOG_INTERVAL) {
            request.write_to_log(std::mem::take(&mut state.unlogged_count));
            state.log_time = Some(request.end_time);
        } else {
            state.unlogged_count += 1;
        }
        let entries = &mut state.entries;
        entries.retain(|entry| request.end_time < entry.end_time + RETENTION);
        match (entries.iter_mut()).find(|entry| entry.get_key() == request.get_key()) {
            Some(entry) => {
                let approx_count = entry.approx_count + 1;
                if request.duration > entry.duration {
                    *entry = request;
                }
                entry.approx_count = approx_count;
            }
            None => entries.push(request),
        }
        entries.sort_by_key(|entry| Reverse(Duration::from_secs_f64(entry.duration)));
        entries.truncate(MAX_ENTRY_COUNT);
    }

    /// Returns the slowest `limit` entries whose `request_name` contains `name_part`.
    pub fn list_requests(&self, name_part: &str, limit: usize) -> Vec<SlowRequest> {
        (self.0.lock().entries.iter())
            .filter(|entry| {
                entry.end_time.elapsed() < RETENTION && entry.request_name.contains(name_part)
            })
            .take(limit)
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_request(shape: &str, duration: f64, end_time: Instant) -> SlowRequest {
        SlowRequest {
            collection_name: "products".into(),
            duration,
            datetime: String::new(),
            request_name: "query",
            approx_count: 1,
            request_body: RequestBody {
                shape: shape.into(),
            },
            outcome: "ok",
            run_seconds: 0.0,
            stage_seconds: BTreeMap::new(),
            end_time,
        }
    }

    #[test]
    fn log_keeps_the_slowest_request_of_each_shape_for_a_day() {
        let (log, time) = (SlowRequestLog::default(), Instant::now());
        let list_entries = || {
            let entries = log.list_requests("", usize::MAX).into_iter();
            Vec::from_iter(entries.map(|entry| (entry.duration, entry.approx_count)))
        };
        for (shape, duration) in [("a", 2.0), ("b", 3.0), ("a", 4.0), ("a", 1.0)] {
            log.record_request(create_request(shape, duration, time));
        }
        assert_eq!(list_entries(), [(4.0, 3), (3.0, 1)]);
        for index in 0..2 * MAX_ENTRY_COUNT {
            log.record_request(create_request(&index.to_string(), 3.5, time));
        }
        assert_eq!(list_entries()[..2], [(4.0, 3), (3.5, 1)]);
        assert_eq!(list_entries().len(), MAX_ENTRY_COUNT);
        log.record_request(create_request("c", 1.0, time + RETENTION));
        assert_eq!(list_entries(), [(1.0, 1)]);
    }
}
