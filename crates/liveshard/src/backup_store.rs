//! Opens the object store that `--backup-store` names.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use liveshard_node::BackupStore;
use object_store::{
    ClientOptions,
    aws::AmazonS3Builder,
    client::{HttpClient, HttpConnector},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Applies to the wait for a response, which includes the upload of one part, and then to each
/// read of its body. An archive in the store is one response of unlimited duration.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// The default connector follows redirects, to hosts that the operator did not configure (F25).
#[derive(Debug)]
struct NonRedirectingConnector(reqwest::Client);

impl HttpConnector for NonRedirectingConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

/// `location` is `s3://BUCKET[/PREFIX]`, `file://DIR` or `DIR`. Sends no request.
pub fn open_backup_store(location: &str) -> Result<BackupStore> {
    if let Some(path) = location.strip_prefix("s3://") {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let client = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(READ_TIMEOUT)
            .http1_only()
            .build()?;
        let objects = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_http_connector(NonRedirectingConnector(client))
            .build()?;
        return Ok(BackupStore::new(
            Arc::new(PrefixStore::new(objects, Path::parse(prefix)?)),
            location,
        ));
    }
    let directory = location.strip_prefix("file://").unwrap_or(location);
    ensure!(
        !directory.contains("://"),
        "expected a directory or s3://BUCKET[/PREFIX]"
    );
    let directory = std::path::absolute(directory)?;
    std::fs::create_dir_all(&directory)?;
    let objects = LocalFileSystem::new_with_prefix(&directory)?
        .with_fsync(true)
        .with_automatic_cleanup(true);
    Ok(BackupStore::new(
        Arc::new(objects),
        &format!("file://{}", directory.display()),
    ))
}
