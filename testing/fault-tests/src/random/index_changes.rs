//! Checks that no request uses a payload index whose change has been acknowledged.

use futures::future::join_all;
use liveshard_history::Key;
use liveshard_model::*;
use serde_json::json;
use tokio::time::timeout;

use super::{CoveredPath, Run, operator::REQUEST_TIMEOUT};
use crate::{Host, points::*};

const NAME: &str = "indexed";
const POINT_COUNT: u64 = 4;
const MAX_STEP_GAP_MS: u64 = 1000;
const UUID: &str = "550e8400-e29b-41d4-a716-44665544abcd";

fn create_field_payload(field: &str, value: &str) -> Payload {
    Payload::from_object(&JsonObject::from_iter([(field.to_owned(), json!(value))]))
}

fn create_condition(field: &str, predicate: Predicate) -> Condition {
    let key = field.parse().expect("the field name is a valid path");
    Condition::Field { key, predicate }
}

fn match_keyword(keyword: &str) -> Predicate {
    Predicate::MatchAny([MatchValue::Keyword(keyword.into())].into())
}

/// Each has a stored value, and a predicate that matches it only under the index.
fn list_index_cases() -> [(FieldType, String, Predicate); 2] {
    let prefix_type = FieldType::Text(TextParams {
        tokenizer: Tokenizer::Prefix,
        lowercase: true,
        min_token_length: None,
        max_token_length: None,
        analysis: None,
    });
    let text_predicate = Predicate::from_text("cat".into(), TextMode::AllTokens);
    [
        (prefix_type, "category".into(), text_predicate),
        (FieldType::Uuid, UUID.to_uppercase(), match_keyword(UUID)),
    ]
}

impl Run {
    pub(super) async fn check_index_changes(&self) {
        for round in (0..).take_while(|_| self.scenario.changes_indexes && self.is_active()) {
            self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;
            let result = self.check_index_lifetime(round).await;
            tracing::info!(round, ?result, "index creation and deletion");
        }
    }

    /// Each round has its own field and points, which no delayed request of another one affects.
    async fn check_index_lifetime(&self, round: u64) -> Result<()> {
        self.create_missing_collection(NAME.into()).await?;
        let (field_type, value, predicate) = self.choose_element(&list_index_cases());
        let field = format!("field{round}");
        let keys: Vec<Key> = (round * POINT_COUNT..(round + 1) * POINT_COUNT).collect();
        let points = keys.iter().map(|&key| Point {
            payload: create_field_payload(&field, &value),
            ..create_point(key, 0)
        });
        let upsert = WriteRequest::Upsert(points.collect());
        self.send_request(async |node| node.write_points(NAME, upsert).await)
            .await?;
        let mut filter = create_key_filter(&keys);
        filter.must.push(create_condition(&field, predicate));

        for (field_type, expected_count) in [(Some(field_type), POINT_COUNT), (None, 0)] {
            let mut previous_result = Ok(());
            while let Err(error) = self.set_index(&field, field_type.clone()).await {
                if !self.is_active() {
                    return Err(error);
                }
                previous_result = Err(error);
            }
            self.coverage.record_path(CoveredPath::IndexChange);
            let hosts = self.cluster.list_running_hosts();
            join_all(
                (hosts.iter())
                    .map(|host| self.check_matches(host, &field, &filter, expected_count)),
            )
            .await;
            // A failed creation could still take effect after the deletion.
            previous_result?;
        }
        Ok(())
    }

    async fn set_index(&self, field: &str, field_type: Option<FieldType>) -> Result<()> {
        self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;
        let key = field.parse().expect("the field name is a valid path");
        let schema = field_type.map(|field_type| FieldSchema {
            field_type,
            tuning: Payload::default(),
        });
        self.send_request(async |node| node.set_payload_index(NAME, key, schema).await)
            .await
    }

    /// A read and a write through `host` must each fail or match `expected_count` points.
    async fn check_matches(&self, host: &Host, field: &str, filter: &Filter, expected_count: u64) {
        let marker = format!("{field}_host{}_{expected_count}", host.index);
        let update = WriteRequest::Change {
            selector: PointSelector::Filter(filter.clone()),
            change: PointChange::UpdatePayload(PayloadUpdate::Merge {
                payload: create_field_payload(&marker, &marker),
                key: None,
            }),
        };
        let count_points =
            |filter| host.run_request(async |node| node.count_points(NAME, filter).await);
        let count_updated_points = async {
            host.run_request(async |node| node.write_points(NAME, update).await)
                .await?;
            count_points(create_condition(&marker, match_keyword(&marker)).into()).await
        };
        let (read_result, write_result) = tokio::join!(
            timeout(REQUEST_TIMEOUT, count_points(filter.clone())),
            timeout(REQUEST_TIMEOUT, count_updated_points),
        );
        for (subject, result) in [("G1: a write", write_result), ("G2: a count", read_result)] {
            if let Ok(Ok(point_count)) = result {
                assert_eq!(
                    point_count, expected_count,
                    "{subject} through host {} used a former index for {filter:?}",
                    host.index
                );
            }
        }
    }
}
