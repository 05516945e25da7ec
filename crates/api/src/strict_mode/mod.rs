//! Qdrant's strict mode: the limits of a collection on the requests of its clients.
//!
//! Each node checks requests against its own shard map, before the service sees them. Clients search
//! the errors for Qdrant's phrases. See `journal/decisions/strict-mode-and-jwts.md`.

mod filters;
mod reads;
mod size;
mod usage;
mod writes;

use std::fmt::Display;

use liveshard_model::{
    CollectionConfig, Error, FacetRequest, Filter, JsonPath, Result, ScrollRequest, Service,
    WriteRequest, find_strict_mode,
};
use qdrant_client::qdrant::StrictModeConfig;
use tokio::sync::OwnedMutexGuard;

use self::size::SizeReservation;
pub(crate) use self::usage::UsageTable;
use crate::{
    admin::json_form::JsonForm, client_context::ClientContext, monitoring::trace_request,
    reads::Query,
};

#[derive(Clone, Copy)]
pub(crate) enum Request<'a> {
    Retrieval {
        id_count: usize,
    },
    Scroll(&'a ScrollRequest),
    Count {
        filter: &'a Filter,
        is_exact: bool,
    },
    Facet {
        request: &'a FacetRequest,
        is_exact: bool,
    },
    Queries(&'a [Query]),
    Groups {
        query: &'a Query,
        key: &'a JsonPath,
        group_size: usize,
    },
    Matrix {
        filter: &'a Filter,
        sample_count: usize,
        neighbor_count: usize,
    },
    Write(&'a WriteRequest),
    IndexCreation(&'a JsonPath),
}

/// Keep it until a write or an index creation has finished, so that concurrent ones count it.
#[derive(Default)]
pub(crate) struct Admission {
    _growth: Option<SizeReservation>,
    _index_creation: Option<OwnedMutexGuard<()>>,
}

/// Fails if `request` exceeds a limit of the collection `name`, and otherwise charges it to its rate limit.
pub(crate) async fn admit_request(
    service: &dyn Service,
    name: &str,
    request: Request<'_>,
) -> Result<Admission> {
    let token =
        ClientContext::read_current(|client| client.migration_token.get().copied()).unwrap_or(None);
    let Some(collection) = service.find_limited_collection(name, token) else {
        return Ok(Admission::default());
    };
    trace_request(&collection, request);
    let Some(checker) = Checker::from_config(collection.get_config())? else {
        return Ok(Admission::default());
    };
    Box::pin(async {
        let (limits, cost) = match checker.check_request(request) {
            Ok(cost) => (checker.limits, cost),
            // The node's map may lack an acknowledged change that allows the request.
            Err(_) => match Checker::from_config(&service.get_collection_config(name).await?)? {
                Some(checker) => (checker.limits.clone(), checker.check_request(request)?),
                None => return Ok(Admission::default()),
            },
        };
        let table = ClientContext::read_current(|client| client.usage.clone())?;
        let usage = table.get_usage(service, name, collection.get_id());
        let mut admission = Admission::default();
        match request {
            Request::Write(write) => {
                let growth = writes::measure_growth(write);
                admission._growth =
                    (usage.size.reserve_growth(service, name, &limits, growth)).await?;
                usage.charge_write(&limits, cost)?;
            }
            Request::IndexCreation(_) if limits.max_payload_index_count.is_some() => {
                admission._index_creation = Some(usage.wait_for_index_creations().await);
                let config = service.get_collection_config(name).await?;
                if let Some(checker) = Checker::from_config(&config)? {
                    checker.check_request(request)?;
                }
            }
            _ => usage.charge_read(&limits, cost)?,
        }
        Ok(admission)
    })
    .await
}

pub(crate) fn validate_limits(limits: StrictModeConfig) -> Result<StrictModeConfig> {
    let widen = |value: Option<u32>| value.map(u64::from);
    let member_counts =
        (limits.multivector_config.iter()).flat_map(|config| config.multivector_config.values());
    let lengths = (limits.sparse_config.iter()).flat_map(|config| config.sparse_config.values());
    let mut values = [
        ("max_query_limit", widen(limits.max_query_limit)),
        ("max_timeout", widen(limits.max_timeout)),
        ("read_rate_limit", widen(limits.read_rate_limit)),
        ("write_rate_limit", widen(limits.write_rate_limit)),
        ("max_points_count", limits.max_points_count),
    ]
    .into_iter()
    .chain(member_counts.map(|config| ("max_vectors", config.max_vectors)))
    .chain(lengths.map(|config| ("max_length", config.max_length)));
    match values
        .find(|(_, value)| *value == Some(0))
        .map(|(name, _)| name)
    {
        Some(name) => Err(Error::OutOfRange(format!(
            "`{name}` of strict mode must be 1 or larger, got 0"
        ))),
        None => Ok(limits.clone()),
    }
}

struct Checker<'a> {
    limits: StrictModeConfig,
    config: &'a CollectionConfig,
}

impl<'a> Checker<'a> {
    fn from_config(config: &'a CollectionConfig) -> Result<Option<Self>> {
        let limits =
            find_strict_mode(&config.tuning).map(|json| JsonForm::from_json(&json, "strict_mode"));
        Ok(limits.transpose()?.map(|limits| Self { limits, config }))
    }

    /// Returns the cost of `request` in tokens of its rate limit.
    fn check_request(&self, request: Request) -> Result<usize> {
        if let Some(timeout) = ClientContext::read_current(|client| client.timeout.get().copied())?
        {
            check_limit(
                "timeout",
                timeout.as_secs() as usize,
                self.limits.max_timeout,
            )?;
        }
        match request {
            Request::Retrieval { id_count } => Ok(id_count),
            Request::Scroll(scroll) => {
                check_limit("limit", scroll.limit, self.limits.max_query_limit)?;
                self.check_scan(&scroll.filter, false)
            }
            Request::Count { filter, is_exact } => self.check_scan(filter, is_exact),
            Request::Facet { request, is_exact } => {
                check_limit("limit", request.limit, self.limits.max_query_limit)?;
                self.check_scan(&request.filter, is_exact)
            }
            Request::Queries(queries) => {
                check_limit(
                    "search batch size",
                    queries.len(),
                    self.limits
                        .search_max_batchsize
                        .filter(|_| queries.len() > 1),
                )?;
                queries.iter().map(|query| self.check_query(query)).sum()
            }
            Request::Groups {
                query,
                key,
                group_size,
            } => self.check_groups(query, key, group_size),
            Request::Matrix {
                filter,
                sample_count,
                neighbor_count,
            } => {
                check_limit(
                    "limit",
                    sample_count.saturating_mul(neighbor_count),
                    self.limits.max_query_limit,
                )?;
                Ok(sample_count + self.check_scan(filter, false)?)
            }
            Request::Write(write) => self.check_write(write),
            Request::IndexCreation(key) => {
                let indexes = &self.config.payload_schema;
                match self.limits.max_payload_index_count {
                    Some(limit) if indexes.len() as u64 >= limit && !indexes.contains_key(key) => {
                        Err(build_violation(
                            format_args!(
                                "Collection already has the maximum number of payload indices ({limit})"
                            ),
                            "Please delete an existing index before creating a new one",
                        ))
                    }
                    _ => Ok(0),
                }
            }
        }
    }
}

fn build_violation(cause: impl Display, remedy: impl Display) -> Error {
    Error::InvalidInput(format!("Strict mode: {cause}. Help: {remedy}."))
}

fn check_limit(name: &str, value: usize, limit: Option<impl Into<u64>>) -> Result<()> {
    match limit.map(Into::into) {
        Some(limit) if value as u64 > limit => Err(build_violation(
            format_args!("Limit exceeded {value} > {limit} for \"{name}\""),
            "Reduce it, or raise the limit in `strict_mode_config`",
        )),
        _ => Ok(()),
    }
}
