//! Sends one request and records it in the history.

use std::{ops::Bound, sync::Arc, time::Duration};

use liveshard_history::{Interval, Key, Observation, Outcome, Write};
use liveshard_model::*;
use liveshard_node::Node;
use tokio::time::{Instant, timeout, timeout_at};

use super::{MUTABLE_KEYS, Workload};
use crate::{Host, RECOVERY_TIMEOUT, points::*};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

type Points = Vec<(Key, Observation)>;

enum RequestKind {
    Read,
    Write,
}

impl Workload {
    /// Applies `write` to the distinct `keys` in one request, and returns its highest log index.
    /// The future must not be dropped, or the history lacks the write.
    pub async fn write_keys(&self, host: &Host, keys: &[Key], write: Write) -> Result<u64> {
        if let Write::Upsert(id) = write {
            let state = &mut *self.state.lock();
            for &key in keys {
                state.last_upsert_ids.entry(key).or_default();
                if MUTABLE_KEYS.contains(&key) {
                    let first_id = state.first_mutable_upsert_id.get_or_insert(id);
                    *first_id = id.min(*first_id);
                }
            }
        }
        let (name, request) = (self.collection_name, create_write_request(keys, write));
        self.state.lock().in_flight_write_count += 1;
        let send_write = async move |node: Arc<Node>| node.write_points(name, request).await;
        let (interval, result) = self
            .send_request(host, RequestKind::Write, send_write)
            .await;
        tracing::debug!(host = host.index, name, ?keys, ?write, ?interval, ?result);
        self.state.lock().in_flight_write_count -= 1;
        if let (Write::Upsert(id), Ok(_)) = (write, &result) {
            self.state
                .lock()
                .last_upsert_ids
                .extend(keys.iter().map(|&key| (key, id)));
        }
        let outcome = match (&result, keys) {
            (Ok(_), _) => Outcome::Acknowledged,
            (Err(Error::Unavailable(_)), _)
            | (Err(Error::NotFound(_) | Error::Overloaded(_) | Error::DiskFull(_)), [_]) => {
                Outcome::Refused
            }
            (Err(_), _) => Outcome::Unknown,
        };
        let history = &mut self.state.lock().history;
        for &key in keys {
            history.record_write(interval, key, write, outcome);
            // A filtered write without a match returns 0.
            if let Ok(log_index @ 1..) = result {
                history.record_log_index(interval, key, log_index);
            }
        }
        if let (Err(Error::NotFound(_)), &[key]) = (&result, keys) {
            history.record_read(interval, [key], []);
        }
        result
    }

    /// Records the deletion of the collection as one of `keys`, which are all keys that clients use.
    pub async fn delete_collection(&self, host: &Host, keys: &[Key]) -> Result<bool> {
        let name = self.collection_name;
        let delete = async move |node: Arc<Node>| node.delete_collection(name, false).await;
        let (interval, result) = self.send_request(host, RequestKind::Write, delete).await;
        tracing::debug!(
            host = host.index,
            name,
            ?interval,
            ?result,
            "delete_collection"
        );
        let outcome = match result {
            Ok(_) => Outcome::Acknowledged,
            Err(Error::Unavailable(_)) => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        for &key in keys {
            self.state
                .lock()
                .history
                .record_write(interval, key, Write::Delete, outcome);
        }
        result
    }

    pub async fn retrieve_keys(&self, host: &Host, keys: &[Key]) -> Result<Points> {
        let (name, ids) = (self.collection_name, to_point_ids(keys));
        let retrieve = async move |node: Arc<Node>| {
            node.retrieve_points(name, ids, create_full_projection())
                .await
        };
        let (interval, records) = self.send_read(host, retrieve).await?;
        Ok(self.record_read(interval, keys, &records))
    }

    pub async fn scroll_keys(&self, host: &Host, start_key: Key, limit: usize) -> Result<Points> {
        let name = self.collection_name;
        let request = ScrollRequest {
            filter: Filter::default(),
            start_id: Some(PointId::Integer(start_key)),
            limit,
            projection: create_full_projection(),
        };
        let scroll = async move |node: Arc<Node>| node.scroll_points(name, request).await;
        let (interval, page) = self.send_read(host, scroll).await?;
        let end = page
            .next_start_id
            .map(to_key)
            .map_or(Bound::Unbounded, Bound::Excluded);
        let covered_keys = self.list_keys((Bound::Included(start_key), end));
        Ok(self.record_read(interval, &covered_keys, &page.records))
    }

    /// An exact search, filtered to `keys`, which must return all of them that exist.
    pub async fn search_keys(&self, host: &Host, keys: &[Key]) -> Result<Points> {
        let request = QueryRequest {
            filter: create_key_filter(keys),
            effort: SearchEffort::Exact,
            ..self.create_query(keys.len() + 1)
        };
        self.send_query(host, request, keys).await
    }

    /// An approximate search without a filter.
    pub async fn search_neighbors(&self, host: &Host, limit: usize) -> Result<Points> {
        self.send_query(host, self.create_query(limit), &[]).await
    }

    /// Counts the distinct `keys`, or all points if `keys` is `None`.
    pub async fn count_keys(&self, host: &Host, keys: Option<&[Key]>) -> Result<u64> {
        let (name, filter) = (
            self.collection_name,
            keys.map(create_key_filter).unwrap_or_default(),
        );
        let count_points = async move |node: Arc<Node>| node.count_points(name, filter).await;
        let (interval, count) = self.send_read(host, count_points).await?;
        let keys = keys.map_or_else(|| self.list_keys(..), Vec::from);
        self.state
            .lock()
            .history
            .record_count(interval, keys, count);
        Ok(count)
    }

    /// Records that a snapshot, created during `interval`, was restored as `records`.
    pub fn record_snapshot(&self, interval: Interval, records: &[Record]) {
        let keys = self.list_keys(..);
        let points = records.iter().map(parse_record).map(|(key, point)| {
            (
                key,
                Observation {
                    version: None,
                    ..point
                },
            )
        });
        self.state
            .lock()
            .history
            .record_read(interval, keys, points);
    }

    /// The target is the last vector of a random mutable key, so that results include such keys.
    pub fn create_query(&self, limit: usize) -> QueryRequest {
        let key = self.choose_key();
        let target = QueryTarget::from_vector(create_vector(key, self.get_last_upsert_id(key)));
        QueryRequest {
            projection: create_full_projection(),
            ..QueryRequest::new(target, limit)
        }
    }

    async fn send_query(
        &self,
        host: &Host,
        request: QueryRequest,
        covered_keys: &[Key],
    ) -> Result<Points> {
        let name = self.collection_name;
        let query = async move |node: Arc<Node>| node.query_points(name, vec![request]).await;
        let (interval, results) = self.send_read(host, query).await?;
        let records = results.iter().flatten().map(|result| &result.record);
        Ok(self.record_read(interval, covered_keys, records))
    }

    pub(super) fn record_read<'a>(
        &self,
        interval: Interval,
        covered_keys: &[Key],
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Points {
        let points: Points = records.into_iter().map(parse_record).collect();
        let history = &mut self.state.lock().history;
        history.record_read(
            interval,
            covered_keys.iter().copied(),
            points.iter().copied(),
        );
        points
    }

    /// Records a missing collection as the absence of all keys.
    pub(super) async fn send_read<T, F>(
        &self,
        host: &Host,
        request: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<(Interval, T)>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (interval, result) = self.send_request(host, RequestKind::Read, request).await;
        tracing::debug!(host = host.index, name = self.collection_name, ?interval, error = ?result.as_ref().err(), "read");
        if let Err(Error::NotFound(_)) = result {
            self.record_read(interval, &self.list_keys(..), []);
        }
        Ok((interval, result?))
    }

    /// Panics unless every request that has exceeded `REQUEST_TIMEOUT` ends, with any result.
    pub(super) async fn wait_for_overdue_requests(&self) {
        let requests = std::mem::take(&mut self.state.lock().overdue_requests);
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        for (host_index, task) in requests {
            assert!(
                timeout_at(deadline, task).await.is_ok(),
                "a request to host{host_index} has not ended {RECOVERY_TIMEOUT:?} after all faults"
            );
        }
    }

    async fn send_request<T, F>(
        &self,
        host: &Host,
        kind: RequestKind,
        request: impl FnOnce(Arc<Node>) -> F,
    ) -> (Interval, Result<T>)
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (node, start_time) = (host.get_node(), Instant::now());
        // A node that has ceased to be ready, as in a partition, still counts.
        let had_started = host.machine.is_running() && node.has_started();
        let (request, server) = (request(node.clone()), host.clone());
        let mut response = Box::pin(async move { server.run_request(|_| request).await });
        let (interval, result) = self
            .cluster
            .measure_interval(timeout(REQUEST_TIMEOUT, &mut response))
            .await;
        let result = result.unwrap_or_else(|_| {
            let task = self.cluster.spawn_task(async move { drop(response.await) });
            self.state.lock().overdue_requests.push((host.index, task));
            Err(Error::UnknownOutcome(format!(
                "no response within {REQUEST_TIMEOUT:?}"
            )))
        });
        if had_started && host.machine.is_running() && Arc::ptr_eq(&node, &host.get_node()) {
            let statistics = &mut self.state.lock().statistics;
            let (count, max_latency) = match kind {
                RequestKind::Read => (&mut statistics.read_count, &mut statistics.max_read_latency),
                RequestKind::Write => (
                    &mut statistics.write_count,
                    &mut statistics.max_write_latency,
                ),
            };
            match &result {
                Ok(_) | Err(Error::NotFound(_)) => {
                    *count += 1;
                    *max_latency = start_time.elapsed().max(*max_latency);
                }
                Err(error) => statistics.errors.push(error.clone()),
            }
        }
        (interval, result)
    }
}
