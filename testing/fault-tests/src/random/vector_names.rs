//! Adds a vector name of each kind, writes its vectors, and removes it, again and again.

use std::collections::BTreeMap;

use futures::future::join_all;
use liveshard_history::{Key, WriteId};
use liveshard_model::*;
use tokio::time::timeout;

use super::{COLLECTION_NAME, CoveredPath, Run, operator::REQUEST_TIMEOUT};
use crate::{Host, points::*, vector_kinds::*};

const NAME: &str = "changing";
const KEYS: [Key; 6] = [0, 1, 2, 3, 4, 5];
const MAX_STEP_GAP_MS: u64 = 300;

type Vectors = BTreeMap<Key, Vector>;

impl Run {
    pub(super) async fn check_vector_names(&self) {
        if !self.scenario.changes_vector_names {
            return;
        }
        // A failed request can take effect at any later time, so its name is not used again.
        let check_names = async {
            for index in (0..).take_while(|_| self.is_active()) {
                self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;
                let result = self
                    .check_vector_name(&format!("vector{index}"), index)
                    .await;
                tracing::info!(index, ?result, "vector name changes");
            }
        };
        // The history of the main workload covers the writes and snapshots that these changes interrupt.
        let change_main_collection = async {
            while self.is_active() {
                self.cluster
                    .sleep_random_duration(10 * MAX_STEP_GAP_MS)
                    .await;
                let params = Some(self.choose_element(&list_vector_kinds()));
                let params = params.filter(|_| self.simulation.generate_bool(0.5));
                let _ = self.change_name(COLLECTION_NAME, "unused", params).await;
            }
        };
        tokio::join!(check_names, change_main_collection);
    }

    async fn check_vector_name(&self, vector_name: &str, index: u64) -> Result<()> {
        self.create_missing_collection(NAME.into()).await?;
        let keys = KEYS.map(|key| key + index * KEYS.len() as u64);
        let upsert = WriteRequest::Upsert(keys.map(|key| create_point(key, 0)).into());
        self.write_request(upsert).await?;
        let mut params = self.choose_element(&list_vector_kinds());
        for round in (0..).take_while(|_| self.is_active()) {
            if self.simulation.generate_bool(0.5) {
                params = self.choose_element(&list_vector_kinds());
            }
            self.check_vector_lifetime(vector_name, params, &keys, round)
                .await?;
        }
        Ok(())
    }

    async fn check_vector_lifetime(
        &self,
        vector_name: &str,
        params: VectorParams,
        keys: &[Key],
        round: WriteId,
    ) -> Result<()> {
        let create_update = |keys: &[Key]| WriteRequest::UpdateVectors {
            points: Vec::from_iter(keys.iter().map(|&key| Point {
                vectors: [(vector_name.into(), create_stored_vector(params, key, round))].into(),
                ..create_point(key, 0)
            })),
            filter: None,
        };
        self.change_name(NAME, vector_name, Some(params)).await?;
        self.check_all_hosts(vector_name, params, keys, Some(&Vectors::new()))
            .await;

        let (racing_key, written_keys) = keys.split_at(1);
        self.write_request(create_update(written_keys)).await?;
        self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;
        let expected =
            (written_keys.iter()).map(|&key| (key, create_stored_vector(params, key, round)));
        self.check_all_hosts(vector_name, params, keys, Some(&expected.collect()))
            .await;

        let racing_write = async {
            self.cluster.sleep_random_duration(30).await;
            self.write_request(create_update(racing_key)).await
        };
        let (removal_result, write_result) =
            tokio::join!(self.change_name(NAME, vector_name, None), racing_write);
        removal_result?;
        self.coverage.record_path(CoveredPath::VectorNameChange);
        self.check_all_hosts(vector_name, params, keys, None).await;
        match write_result {
            Err(Error::InvalidInput(_)) => Ok(()),
            result => result,
        }
    }

    async fn change_name(
        &self,
        name: &'static str,
        vector_name: &str,
        params: Option<VectorParams>,
    ) -> Result<()> {
        let change = create_name_change(vector_name, params);
        self.send_request(async move |node| node.change_vector_name(name, change).await)
            .await
    }

    async fn write_request(&self, request: WriteRequest) -> Result<()> {
        self.send_request(async |node| node.write_points(NAME, request).await.map(drop))
            .await
    }

    /// `expected` is `None` if the name has been removed.
    async fn check_all_hosts(
        &self,
        vector_name: &str,
        params: VectorParams,
        keys: &[Key],
        expected: Option<&Vectors>,
    ) {
        let check_host = async |host: Host| {
            let (ids, queries) = (
                to_point_ids(keys),
                vec![create_complete_query(vector_name, params)],
            );
            let retrieval = host.run_request(async |node| {
                node.retrieve_points(NAME, ids, create_full_projection())
                    .await
            });
            let search = host.run_request(async |node| node.query_points(NAME, queries).await);
            let (records, hits) = tokio::join!(
                timeout(REQUEST_TIMEOUT, retrieval),
                timeout(REQUEST_TIMEOUT, search)
            );
            let collect_vectors = |records: Vec<Record>| -> Vectors {
                let entries = records.iter().map(|record| {
                    Some((to_key(record.id), record.find_vector(vector_name)?.clone()))
                });
                entries.flatten().collect()
            };
            let subject = format!("G2: `{vector_name}` through host {}", host.index);
            if let Ok(Ok(records)) = records {
                assert_eq!(records.len(), keys.len(), "{subject}");
                assert_eq!(
                    collect_vectors(records),
                    expected.cloned().unwrap_or_default(),
                    "{subject}"
                );
            }
            let actual = match hits {
                Ok(Ok(hits)) => Some(collect_vectors(
                    hits.concat().into_iter().map(|hit| hit.record).collect(),
                )),
                Ok(Err(Error::InvalidInput(_))) => None,
                _ => return,
            };
            assert_eq!(actual.as_ref(), expected, "{subject}");
        };
        join_all(
            self.cluster
                .list_running_hosts()
                .into_iter()
                .map(check_host),
        )
        .await;
    }
}
