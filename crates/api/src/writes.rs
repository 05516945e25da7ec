//! The writes of both protocols.

use liveshard_model::{Result, Service, WriteRequest};

use crate::strict_mode::{Request, admit_request};

pub async fn run_write(service: &dyn Service, name: &str, request: WriteRequest) -> Result<u64> {
    let _admission = admit_request(service, name, Request::Write(&request)).await?;
    service.write_points(name, request).await
}
