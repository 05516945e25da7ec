//! What the monitoring learns about a request after its headers.

use std::sync::{Arc, OnceLock};

use liveshard_model::{CollectionView, PointChange, PointSelector, WriteRequest};
use liveshard_runtime::RequestScope;

use super::collection_metrics::CollectionSeries;
use crate::{Server, client_context::ClientContext, strict_mode::Request};

/// A deletion of this many ids is an event, like each deletion by filter.
const MIN_BULK_DELETION_COUNT: usize = 1000;

pub(crate) struct RequestTrace {
    server: Arc<Server>,
    pub(super) scope: Arc<RequestScope>,
    pub(super) summary: OnceLock<RequestSummary>,
}

pub(super) struct RequestSummary {
    pub collection: Arc<dyn CollectionView>,
    pub series: Arc<CollectionSeries>,
    pub name: &'static str,
    pub shape: String,
    pub is_bulk_deletion: bool,
}

impl RequestTrace {
    pub fn new(server: Arc<Server>, scope: Arc<RequestScope>) -> Arc<Self> {
        Arc::new(Self {
            server,
            scope,
            summary: OnceLock::new(),
        })
    }
}

/// Describes the current task's request. Only its first call has an effect.
pub(crate) fn trace_request(collection: &Arc<dyn CollectionView>, request: Request) {
    let _ = ClientContext::read_current(|client| {
        let trace = &client.trace;
        trace.summary.get_or_init(|| RequestSummary {
            collection: collection.clone(),
            series: (trace.server.metrics.collections).get_series(collection.get_name()),
            name: request.get_name(),
            shape: request.format_shape(),
            is_bulk_deletion: matches!(request, Request::Write(write) if count_deleted_ids(write) >= MIN_BULK_DELETION_COUNT),
        });
    });
}

/// A filter can select any number of ids.
fn count_deleted_ids(write: &WriteRequest) -> usize {
    match write {
        WriteRequest::Change {
            selector,
            change: PointChange::Delete,
        } => match selector {
            PointSelector::Ids(ids) => ids.len(),
            PointSelector::Filter(_) => usize::MAX,
        },
        WriteRequest::Batch(writes) => {
            (writes.iter().map(count_deleted_ids)).fold(0, usize::saturating_add)
        }
        _ => 0,
    }
}
