//! Keeps the results of the slow steps between runs.

use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;

pub struct Cache {
    pub directory: PathBuf,
}

impl Cache {
    /// Reads the file `name`. If there is none, creates its content and prints the CPU time of that.
    pub async fn load_content(
        &self,
        name: &str,
        create_content: impl AsyncFnOnce() -> Bytes,
    ) -> std::io::Result<Bytes> {
        let path = self.directory.join(name);
        if path.exists() {
            return Ok(std::fs::read(path)?.into());
        }
        let start_time = get_process_time();
        let content = create_content().await;
        let cpu_time = get_process_time() - start_time;
        eprintln!(
            "{name}: {} bytes, {cpu_time:.1?} of CPU time",
            content.len()
        );
        std::fs::write(path, &content)?;
        Ok(content)
    }
}

pub fn get_process_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
