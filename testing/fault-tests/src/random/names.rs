//! Checks G2 while names are rebound, which a coordinator with a stale map must not miss.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use liveshard_history::{History, Key, Observation, Outcome, Value, Write};
use liveshard_model::{Alias, AliasOperation, Error, Result, Service};

use super::Run;
use crate::{Workload, points::*, workload::check_history};

const ALIAS_NAME: &str = "alias";
/// The collection of generation `n` holds this key and the key `n`, both with the upsert id `n`.
const GENERATION_KEY: Key = 0;
const RECREATED_NAME: &str = "recreated";
const RECREATED_KEYS: [Key; 2] = [0, 3];
const CLIENT_COUNT: usize = 2;
const MAX_REBIND_GAP_MS: u64 = 3000;
const MAX_REQUEST_GAP_MS: u64 = 300;

fn format_generation_name(generation: u64) -> String {
    format!("generation{generation}")
}

impl Run {
    /// The alias is a register: a swap writes a generation, and a request through it reads one.
    pub(super) async fn check_alias_swaps(&self) {
        if !self.scenario.swaps_aliases {
            return;
        }
        let (history, last_generation) = (RefCell::default(), Cell::new(0));
        let clients = (0..CLIENT_COUNT).map(|_| self.run_alias_client(&history, &last_generation));
        tokio::join!(
            self.swap_aliases(&history, &last_generation),
            join_all(clients)
        );
        check_history(ALIAS_NAME, &history.borrow());
    }

    async fn swap_aliases(&self, history: &RefCell<History>, last_generation: &Cell<u64>) {
        let mut bound_generation = None;
        while self.is_active() {
            self.cluster.sleep_random_duration(MAX_REBIND_GAP_MS).await;
            let generation = last_generation.get() + 1;
            if self.create_generation(generation).await.is_err() {
                continue;
            }
            last_generation.set(generation);
            let operation = AliasOperation::Create(Alias {
                alias_name: ALIAS_NAME.into(),
                collection_name: format_generation_name(generation),
            });
            let swap = self.send_request(|node| async move {
                node.update_aliases(vec![operation], false).await
            });
            let (interval, result) = self.cluster.measure_interval(swap).await;
            tracing::info!(generation, ?interval, ?result, "alias swap");
            let outcome = match result {
                Ok(()) => Outcome::Acknowledged,
                Err(Error::Unavailable(_)) => Outcome::Refused,
                Err(_) => Outcome::Unknown,
            };
            history.borrow_mut().record_write(
                interval,
                GENERATION_KEY,
                Write::Upsert(generation),
                outcome,
            );
            // A swap with an unknown outcome may still take effect, so its collection is kept.
            if result.is_ok()
                && let Some(name) = bound_generation
                    .replace(generation)
                    .map(format_generation_name)
            {
                let _ = self
                    .send_request(|node| async move { node.delete_collection(&name, false).await })
                    .await;
            }
        }
    }

    async fn create_generation(&self, generation: u64) -> Result<u64> {
        let name = format_generation_name(generation);
        self.create_missing_collection(name.clone()).await?;
        let request =
            create_write_request(&[GENERATION_KEY, generation], Write::Upsert(generation));
        self.send_request(|node| async move { node.write_points(&name, request).await })
            .await
    }

    pub(super) async fn create_missing_collection(&self, name: String) -> Result<()> {
        let request = create_collection_request(self.simulation.generate_in_range(1..=2), 3);
        match self
            .send_request(|node| async move { node.create_collection(&name, request).await })
            .await
        {
            Err(Error::AlreadyExists(_)) => Ok(()),
            result => result,
        }
    }

    async fn run_alias_client(&self, history: &RefCell<History>, last_generation: &Cell<u64>) {
        while self.is_active() {
            self.cluster.sleep_random_duration(MAX_REQUEST_GAP_MS).await;
            let (interval, result) = self
                .cluster
                .measure_interval(self.observe_generation(last_generation.get()))
                .await;
            if let Ok(generation) = result {
                let to_point = |upsert_id| {
                    (
                        GENERATION_KEY,
                        Observation {
                            value: Value {
                                upsert_id,
                                update_id: None,
                            },
                            version: None,
                        },
                    )
                };
                history.borrow_mut().record_read(
                    interval,
                    [GENERATION_KEY],
                    generation.map(to_point),
                );
            }
        }
    }

    /// Returns the generation that served a read or a write, or `None` if the alias is unknown.
    async fn observe_generation(&self, last_generation: u64) -> Result<Option<u64>> {
        if last_generation > 1 && self.simulation.generate_bool(0.3) {
            // Only the collection of this generation has the key, so the update fails in all others.
            let generation = last_generation - 1;
            let request = create_write_request(&[generation], Write::Update(0));
            self.send_request(|node| async move { node.write_points(ALIAS_NAME, request).await })
                .await?;
            return Ok(Some(generation));
        }
        let ids = to_point_ids(&[GENERATION_KEY]);
        match self
            .send_request(|node| async move {
                node.retrieve_points(ALIAS_NAME, ids, create_full_projection())
                    .await
            })
            .await
        {
            Err(Error::NotFound(_)) => Ok(None),
            result => Ok(result?
                .first()
                .map(|record| parse_record(record).1.value.upsert_id)),
        }
    }

    pub(super) async fn check_recreated_collection(&self) {
        if !self.scenario.recreates_collection {
            return;
        }
        let workload = Workload::new(&self.cluster, RECREATED_NAME);
        let recreate_collection = async {
            while self.is_active() {
                let _ = self.create_missing_collection(RECREATED_NAME.into()).await;
                self.cluster.sleep_random_duration(MAX_REBIND_GAP_MS).await;
                let _ = workload
                    .delete_collection(&self.cluster.choose_host(), &RECREATED_KEYS)
                    .await;
            }
        };
        let run_client = |_| async {
            while self.is_active() {
                self.cluster.sleep_random_duration(MAX_REQUEST_GAP_MS).await;
                let (host, keys) = (
                    self.cluster.choose_host(),
                    [self.choose_element(&RECREATED_KEYS)],
                );
                if self.simulation.generate_bool(0.4) {
                    let _ = workload
                        .write_keys(&host, &keys, Write::Upsert(workload.allocate_write_id()))
                        .await;
                } else {
                    let _ = workload.retrieve_keys(&host, &keys).await;
                }
            }
        };
        tokio::join!(
            recreate_collection,
            join_all((0..CLIENT_COUNT).map(run_client))
        );
        workload.check_history();
    }
}
