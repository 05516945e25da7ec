//! A separate test binary, because the limit on open files applies to the whole process.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{io, path::PathBuf, time::Duration};

use futures::future::try_join_all;
use liveshard_runtime::Runtime;
use rustix::process::{Resource, Rlimit, setrlimit};
use tokio::time::timeout;

#[tokio::test]
async fn more_atomic_writes_than_descriptors_do_not_deadlock() -> io::Result<()> {
    let limit = Rlimit {
        current: Some(64),
        maximum: Some(64),
    };
    setrlimit(Resource::Nofile, limit)?;
    let directory = tempfile::tempdir()?;
    let runtime = Runtime::from_host(directory.path())?;
    let disk = runtime.get_disk();
    let writes = (0..128).map(async |index: u8| {
        let path = PathBuf::from(index.to_string());
        disk.write_atomically(&path, vec![index].into()).await?;
        assert_eq!(disk.read_file(&path).await?, [index][..]);
        io::Result::Ok(())
    });
    // After 60 s, a deadlock would end with errors.
    timeout(Duration::from_secs(50), try_join_all(writes)).await??;
    Ok(())
}
