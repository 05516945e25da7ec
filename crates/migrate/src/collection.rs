//! One side of a migration, through the REST protocol that Qdrant and liveshard share.

use std::{collections::BTreeMap, num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result, ensure};
use liveshard_cli_support::rest_client::{RestClient, ServerError};
use liveshard_model::{MigrationLock, MigrationToken};
use liveshard_model::{NamedVectors, Vector};
use liveshard_runtime::Backoff;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use uuid::Uuid;

/// An upsert request holds one point, or as many as fit in this size.
const MAX_UPSERT_BYTES: usize = 16 << 20;
/// The rate limits of Qdrant's strict mode are per minute, and concurrent requests compete for them.
const RATE_LIMIT_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_mins(10));

/// The variants are in scroll order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum PointId {
    Number(u64),
    Uuid(Uuid),
}

/// `start_id` is inclusive and `end_id` is exclusive. `None` is unbounded.
#[derive(Clone, Copy)]
pub struct IdRange {
    pub start_id: Option<PointId>,
    pub end_id: Option<PointId>,
}

impl IdRange {
    pub fn is_before_end(&self, id: PointId) -> bool {
        self.end_id.is_none_or(|end_id| id < end_id)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Point {
    pub id: PointId,
    /// Unparsed, because converting the numbers would take most of the CPU time of a pass.
    #[serde(default)]
    pub vector: Box<RawValue>,
    /// Unparsed, so that the target validates the text of the source.
    #[serde(default)]
    pub payload: Box<RawValue>,
}

impl Point {
    pub fn parse_payload(&self) -> serde_json::Result<Value> {
        serde_json::from_str(self.payload.get())
    }

    /// The name of an unnamed vector is empty.
    pub fn parse_vectors(&self) -> serde_json::Result<NamedVectors> {
        let texts: BTreeMap<String, &RawValue> = match self.vector.get() {
            text if text.starts_with('[') => [(String::new(), &*self.vector)].into(),
            text => serde_json::from_str(text)?,
        };
        (texts
            .into_iter()
            .map(|(name, text)| Ok((name, parse_vector(text.get())?))))
        .collect()
    }
}

fn parse_vector(text: &str) -> serde_json::Result<Vector> {
    #[derive(Deserialize)]
    struct SparseBody {
        indices: Vec<u32>,
        values: Vec<f32>,
    }

    if text
        .strip_prefix('[')
        .is_some_and(|elements| elements.trim_start().starts_with('['))
    {
        let members: Vec<Vec<f32>> = serde_json::from_str(text)?;
        return Vector::from_members(&members).map_err(serde::de::Error::custom);
    }
    if text.starts_with('[') {
        return serde_json::from_str::<Vec<f32>>(text).map(Vector::from);
    }
    let body: SparseBody = serde_json::from_str(text)?;
    Vector::from_sparse(&body.indices, &body.values).map_err(serde::de::Error::custom)
}

#[derive(Deserialize)]
pub struct Page {
    pub points: Vec<Point>,
    pub next_page_offset: Option<PointId>,
}

/// The replicas of each shard that answer a read in Qdrant. liveshard ignores it.
#[derive(Clone, Copy)]
pub enum Consistency {
    One,
    /// A count is the median over all replicas.
    Majority,
    /// A count is the minimum over all replicas, and a retrieval omits the points in which they
    /// differ.
    All,
}

#[derive(Serialize)]
struct UpsertRequest<'a> {
    points: &'a [Box<RawValue>],
}

fn create_token_pair(token: MigrationToken) -> (&'static str, String) {
    ("migration_token", token.to_string())
}

pub struct RemoteCollection {
    client: RestClient,
    name: String,
    /// Accompanies every update, and every read of points, which it exempts from strict mode.
    token: Option<MigrationToken>,
    is_target: bool,
}

impl RemoteCollection {
    pub fn new(client: RestClient, name: &str) -> Self {
        Self {
            client,
            name: name.to_owned(),
            token: None,
            is_target: false,
        }
    }

    pub fn from_target(client: RestClient, name: &str) -> Self {
        Self {
            is_target: true,
            ..Self::new(client, name)
        }
    }

    /// Each process has its own token, so its lock also refuses the delayed writes of an
    /// interrupted one.
    pub fn with_new_token(mut self) -> Self {
        self.token = Some(Uuid::from_u128(rand::random()));
        self
    }

    pub async fn fetch_lock(&self) -> Result<Option<MigrationLock>> {
        self.send_request(self.build_request(Method::GET, &["migration"], &[])?)
            .await
    }

    pub fn get_token(&self) -> MigrationToken {
        self.token.expect("the target has a token")
    }

    /// Returns once no write without this collection's token can take effect. With a
    /// `previous_token`, fails unless the lock has it.
    pub async fn acquire_lock(
        &self,
        source: String,
        previous_token: Option<MigrationToken>,
    ) -> Result<()> {
        let (token, query_pair) = (self.get_token(), previous_token.map(create_token_pair));
        let request = self.build_request(Method::PUT, &["migration"], query_pair.as_slice())?;
        self.send_request::<Value>(request.json(&MigrationLock { token, source }))
            .await
            .map(drop)
    }

    /// Without a token, releases the lock of any pass.
    pub async fn release_lock(&self) -> Result<()> {
        (self.send_update(Method::DELETE, &["migration"], &()).await)
            .context("cannot unlock the target")
    }

    pub fn get_client(&self) -> &RestClient {
        &self.client
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_location(&self) -> String {
        format!("{}/collections/{}", self.client.get_origin(), self.name)
    }

    pub async fn is_present(&self) -> Result<bool> {
        self.client.has_collection(&self.name).await
    }

    pub async fn fetch_info(&self) -> Result<Value> {
        self.client
            .fetch_resource(&["collections", &self.name])
            .await
    }

    pub async fn fetch_cluster_info(&self) -> Result<Value> {
        self.send_request(self.build_request(Method::GET, &["cluster"], &[])?)
            .await
    }

    pub async fn set_metadata(&self, key: &str, value: &impl Serialize) -> Result<()> {
        self.send_update(Method::PATCH, &[], &json!({"metadata": {key: value}}))
            .await
    }

    pub async fn create_collection(&self, body: &Value) -> Result<()> {
        let request = self
            .client
            .build_request(Method::PUT, &["collections", &self.name], &[])?;
        self.client
            .send_request::<Value>(request.json(body))
            .await
            .map(drop)
    }

    /// Creates or replaces a payload index, or deletes it if `schema` is `None`.
    pub async fn set_index(&self, field_name: &str, schema: Option<&Value>) -> Result<()> {
        let body = json!({"field_name": field_name, "field_schema": schema});
        match schema {
            Some(_) => self.send_update(Method::PUT, &["index"], &body).await,
            None => {
                self.send_update(Method::DELETE, &["index", field_name], &())
                    .await
            }
        }
    }

    pub async fn count_points(&self, consistency: Consistency) -> Result<u64> {
        self.count_matches(Value::Null, consistency).await
    }

    pub async fn count_matches(&self, filter: Value, consistency: Consistency) -> Result<u64> {
        // Every count of liveshard is exact, and its strict mode can refuse the parameter.
        let body = json!({"filter": filter, "exact": !self.is_target});
        let result: Value = self
            .send_read(&["points", "count"], consistency, &body)
            .await?;
        result["count"]
            .as_u64()
            .context("the response lacks `count`")
    }

    pub async fn retrieve_points(
        &self,
        ids: &[PointId],
        with_vector: &Value,
        consistency: Consistency,
    ) -> Result<Vec<Point>> {
        let body = json!({"ids": ids, "with_payload": true, "with_vector": with_vector});
        self.send_read(&["points"], consistency, &body).await
    }

    /// Without `includes_content`, the points have only ids.
    pub async fn scroll_points(
        &self,
        offset: Option<PointId>,
        limit: NonZeroUsize,
        includes_content: bool,
    ) -> Result<Page> {
        self.scroll_matches(&Value::Null, offset, limit, includes_content)
            .await
    }

    pub async fn scroll_matches(
        &self,
        filter: &Value,
        offset: Option<PointId>,
        limit: NonZeroUsize,
        includes_content: bool,
    ) -> Result<Page> {
        let body = json!({
            "filter": filter,
            "offset": offset,
            "limit": limit,
            "with_payload": includes_content,
            "with_vector": includes_content,
        });
        // With a higher consistency, Qdrant ends a scroll at the first page in which replicas differ.
        let page: Page = self
            .send_read(&["points", "scroll"], Consistency::One, &body)
            .await?;
        // A pass deletes the ids that a range of the source lacks, so it depends on this order.
        let ids = page
            .points
            .iter()
            .map(|point| point.id)
            .chain(page.next_page_offset);
        ensure!(
            offset.into_iter().chain(ids).is_sorted()
                && (page.next_page_offset.is_none() || page.next_page_offset > offset),
            "the scroll from offset {offset:?} is not in ascending id order"
        );
        Ok(page)
    }

    pub async fn list_ids_in_range(
        &self,
        range: IdRange,
        limit: NonZeroUsize,
    ) -> Result<Vec<PointId>> {
        let (mut ids, mut offset) = (Vec::new(), range.start_id);
        loop {
            let page = self.scroll_points(offset, limit, false).await?;
            let page_ids = page.points.iter().map(|point| point.id);
            ids.extend(page_ids.filter(|&id| range.is_before_end(id)));
            offset = page.next_page_offset.filter(|&id| range.is_before_end(id));
            if offset.is_none() {
                return Ok(ids);
            }
        }
    }

    pub async fn delete_points(&self, ids: &[PointId]) -> Result<()> {
        self.send_update(Method::POST, &["points", "delete"], &json!({"points": ids}))
            .await
    }

    pub async fn upsert_points(&self, points: impl Iterator<Item = &Point>) -> Result<()> {
        let points: Vec<_> = points.map(to_raw_value).collect::<Result<_, _>>()?;
        let mut remaining_points = points.as_slice();
        while !remaining_points.is_empty() {
            let mut byte_count = 0;
            let fitting_points = remaining_points.iter().take_while(|point| {
                byte_count += point.get().len();
                byte_count <= MAX_UPSERT_BYTES
            });
            let batch;
            (batch, remaining_points) = remaining_points.split_at(fitting_points.count().max(1));
            self.send_update(Method::PUT, &["points"], &UpsertRequest { points: batch })
                .await?;
        }
        Ok(())
    }

    async fn send_update(
        &self,
        method: Method,
        subpath: &[&str],
        body: &impl Serialize,
    ) -> Result<()> {
        let query_pair = self.token.map(create_token_pair);
        let request = self
            .build_request(method, subpath, query_pair.as_slice())?
            .json(body);
        self.send_request::<Value>(request).await.map(drop)
    }

    async fn send_read<T: DeserializeOwned>(
        &self,
        subpath: &[&str],
        consistency: Consistency,
        body: &Value,
    ) -> Result<T> {
        let consistency = match consistency {
            Consistency::One => "1",
            Consistency::Majority => "majority",
            Consistency::All => "all",
        };
        let mut query_pairs = vec![("consistency", consistency.to_owned())];
        query_pairs.extend(self.token.map(create_token_pair));
        let request = self
            .build_request(Method::POST, subpath, &query_pairs)?
            .json(body);
        self.send_request(request).await
    }

    async fn send_request<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let mut backoff = RATE_LIMIT_BACKOFF;
        loop {
            let attempt = request.try_clone().context("cannot build the request")?;
            let error = match self.client.send_idempotent_request(attempt).await {
                Ok(result) => return Ok(result),
                Err(error) => error,
            };
            match error.downcast_ref::<ServerError>() {
                Some(cause) if cause.message.contains("larger than rate limiter capacity") => {
                    return Err(
                        error.context("--batch-size exceeds the `read_rate_limit` of strict mode")
                    );
                }
                Some(cause)
                    if cause.status == StatusCode::TOO_MANY_REQUESTS && !backoff.is_expired() =>
                {
                    backoff.wait_for_retry().await;
                }
                _ => return Err(error),
            }
        }
    }

    fn build_request(
        &self,
        method: Method,
        subpath: &[&str],
        query_pairs: &[(&str, String)],
    ) -> Result<RequestBuilder> {
        let path_segments = [&["collections", self.name.as_str()], subpath].concat();
        self.client
            .build_request(method, &path_segments, query_pairs)
    }
}
