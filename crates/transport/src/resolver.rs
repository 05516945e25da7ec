//! Name resolution that is independent of the timeouts of connection attempts.

use std::{collections::BTreeMap, io, net::SocketAddr, time::Duration};

use liveshard_runtime::{Executor, Runtime};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

/// How long a connection attempt waits for a lookup before it uses the previous result.
const FRESH_RESULT_TIMEOUT: Duration = Duration::from_millis(50);
/// At this size, the cache is emptied.
const MAX_ENTRY_COUNT: usize = 16_384;

#[derive(Default)]
struct Entry {
    is_lookup_running: bool,
    /// The latest successful lookup, and the time of its completion.
    result: Option<(Vec<String>, Instant)>,
}

/// Runs at most one lookup per address, which continues after its callers have timed out.
#[derive(Default)]
pub(crate) struct Resolver(Mutex<BTreeMap<String, watch::Sender<Entry>>>);

impl Resolver {
    /// If the lookup is slow or fails, returns the previous result unless it is older than `max_age`.
    pub(crate) async fn resolve_address(
        &self,
        runtime: &Runtime,
        address: &str,
        max_age: Duration,
    ) -> io::Result<Vec<String>> {
        if address.parse::<SocketAddr>().is_ok() {
            return Ok(vec![address.to_owned()]);
        }
        let mut entry = self.start_lookup(runtime, address);
        let get_result = |entry: &Entry| {
            let (endpoints, time) = entry.result.as_ref()?;
            (time.elapsed() <= max_age).then(|| endpoints.clone())
        };
        let is_complete = |entry: &Entry| !entry.is_lookup_running;
        drop(timeout(FRESH_RESULT_TIMEOUT, entry.wait_for(is_complete)).await);
        let entry = entry.wait_for(|entry| is_complete(entry) || get_result(entry).is_some());
        (entry.await.ok().and_then(|entry| get_result(&entry)))
            .ok_or_else(|| io::Error::other(format!("cannot resolve {address}")))
    }

    fn start_lookup(&self, runtime: &Runtime, address: &str) -> watch::Receiver<Entry> {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        let entry = entries.entry(address.to_owned()).or_default().clone();
        let receiver = entry.subscribe();
        if entry.send_if_modified(|entry| !std::mem::replace(&mut entry.is_lookup_running, true)) {
            let (network, address) = (runtime.get_network().clone(), address.to_owned());
            let lookup = async move {
                let result = network.resolve_address(&address).await;
                entry.send_modify(|entry| {
                    entry.is_lookup_running = false;
                    match result {
                        Ok(endpoints) => entry.result = Some((endpoints, Instant::now())),
                        Err(error) => tracing::debug!(address, %error, "name resolution failed"),
                    }
                });
            };
            runtime.spawn_task_on(Executor::Control, lookup).detach();
        }
        receiver
    }
}
