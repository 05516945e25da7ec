//! The client of the request that the current task serves.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use liveshard_model::{Error, MigrationToken, Result};

use crate::{
    monitoring::RequestTrace,
    server::{Access, Grant, Operation},
    strict_mode::UsageTable,
};

tokio::task_local! {
    static CLIENT: ClientContext;
}

pub(crate) struct ClientContext {
    pub grant: Grant,
    /// What the route requires.
    pub access: Access,
    /// The `timeout` parameter.
    pub timeout: OnceLock<Duration>,
    /// The parameter of a REST request.
    pub migration_token: OnceLock<MigrationToken>,
    pub usage: Arc<UsageTable>,
    pub trace: Arc<RequestTrace>,
}

impl ClientContext {
    pub fn run_request<F: Future>(self, request: F) -> impl Future<Output = F::Output> {
        CLIENT.scope(self, request)
    }

    /// Fails outside of `run_request`, so a check without a client never passes.
    pub fn read_current<T>(read: impl FnOnce(&Self) -> T) -> Result<T> {
        (CLIENT.try_with(read))
            .map_err(|_| Error::Internal("the request has no client context".into()))
    }
}

/// Fails unless the client may read the points of `name`, and so learn of its existence.
pub(crate) fn check_read_access(name: &str) -> Result<()> {
    let access = Access::Collection(Operation::ReadPoints);
    ClientContext::read_current(|client| client.grant.check_access(access, Some(name)))?
}
