//! Handlers of online splits.

use liveshard_model::{Result, SplitOverview, SplitPlan};
use serde::Deserialize;

use super::call::Call;

pub async fn split_collection(mut call: Call) -> Result<SplitPlan> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct SplitRequest {
        shard_number: u32,
    }

    let SplitRequest { shard_number } = call.parse_body().await?;
    let (name, is_dry_run) = (call.get_collection_name(), call.parse_flag("dry_run")?);
    (call
        .service
        .split_collection(name, shard_number, is_dry_run))
    .await
}

pub async fn get_split(call: Call) -> Result<Option<SplitOverview>> {
    call.service.find_split(call.get_collection_name()).await
}

pub async fn cancel_split(call: Call) -> Result<bool> {
    (call.service.cancel_split(call.get_collection_name()).await).map(|()| true)
}
