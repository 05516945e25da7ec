//! Refuses the requests that allocate while a node is about to run out of memory. It needs no estimate
//! of any request. See `journal/decisions/memory-backstop.md`.

use axum::{extract::Request, http::Method};
use tokio::sync::SemaphorePermit;

use super::{Access, Operation, Server, body::BodyKind, guard::Refusal};

/// The caller holds the result until the request has its response. Probes, the state of the cluster,
/// its administration and deletions always pass.
pub(super) fn admit_by_memory<'a>(
    server: &'a Server,
    access: Access,
    body_kind: BodyKind,
    request: &Request,
) -> Result<Option<SemaphorePermit<'a>>, Refusal> {
    let is_read = access == Access::Collection(Operation::ReadPoints);
    let is_write = matches!(
        access,
        Access::Collection(Operation::WritePoints | Operation::WriteStorage)
    );
    if !(is_read || is_write && !is_deletion(request) || body_kind == BodyKind::Streamed) {
        return Ok(None);
    }
    (server.connection_table.check_capacity()).map_err(Refusal::ConnectionMemory)?;
    let account = server.runtime.get_memory_account();
    if !account.is_exhausted() {
        return Ok(None);
    }
    // The memory may stay exhausted, and the points must remain readable.
    let permit = is_read
        .then(|| server.exhausted_read_permit.try_acquire().ok())
        .flatten();
    (permit.map(Some)).ok_or(Refusal::ExhaustedMemory(account.get_total_bytes()))
}

fn is_deletion(request: &Request) -> bool {
    let path = request.uri().path();
    request.method() == Method::DELETE
        || request.method() == Method::POST && path.ends_with("/points/delete")
        || path.starts_with("/qdrant.") && is_grpc_deletion(path)
}

fn is_grpc_deletion(path: &str) -> bool {
    let method = path.rsplit('/').next().unwrap_or_default();
    matches!(method, "Delete" | "DeleteFieldIndex" | "DeleteVectorName")
}
