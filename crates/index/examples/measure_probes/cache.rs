//! Keeps the results of the slow steps between runs.

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

pub struct Cache {
    pub directory: Option<PathBuf>,
}

impl Cache {
    /// Reads the file `name`. If there is none, creates its content and prints the CPU time of that.
    pub async fn load_content(
        &self,
        name: &str,
        create_content: impl AsyncFnOnce() -> Bytes,
    ) -> std::io::Result<Bytes> {
        let path = self
            .directory
            .as_ref()
            .map(|directory| directory.join(name));
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            return Ok(std::fs::read(path)?.into());
        }
        let start_time = get_process_time();
        let content = create_content().await;
        let cpu_time = get_process_time() - start_time;
        eprintln!(
            "{name}: {} bytes, {cpu_time:.1?} of CPU time",
            content.len()
        );
        if let Some(path) = path {
            std::fs::write(path, &content)?;
        }
        Ok(content)
    }

    /// Like `load_content`, for a serializable value.
    pub async fn load_value<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        create_value: impl FnOnce() -> T,
    ) -> std::io::Result<T> {
        let create_content = async || {
            let content = postcard::to_stdvec(&create_value());
            content.expect("the value is serializable").into()
        };
        let content = self.load_content(name, create_content).await?;
        postcard::from_bytes(&content).map_err(std::io::Error::other)
    }
}

pub fn get_process_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
