//! Exchanges the requests of a [`PageMerge`] with the nodes, one round after another.

use std::sync::Arc;

use futures::future::try_join_all;
use liveshard_model::{Error, NodeId, Result, limits::ResultSize};
use liveshard_query::{GroupedViews, PageMerge, PageOutput, PageRequest, ViewOrigin, serve_page};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::{Runtime, Stage};
use liveshard_transport::CallGroup;
use serde::{Deserialize, Serialize};

use crate::{
    batch_tasks::run_in_tasks,
    fan_out::{read_all_shards, read_shards_in_group},
    operations::ReadOperation,
    shard_reader::ShardReader,
};

/// One node's share of one round, for some pages of one client.
#[derive(Serialize, Deserialize)]
pub(crate) struct SearchPhase {
    /// The views that the first phase has scanned, or `None` in that phase.
    scanned_origin: Option<Arc<ViewOrigin>>,
    pages: Vec<PageRequest>,
}

impl ReadOperation for SearchPhase {
    const NAME: &'static str = "node.search_phase";
    type Output = (Arc<ViewOrigin>, Vec<PageOutput>);

    fn measure_output((_, pages): &Self::Output, size: &ResultSize) -> Result<()> {
        pages.iter().try_for_each(|page| page.measure_size(size))
    }

    fn is_hedged(&self) -> bool {
        self.pages.len() == 1
    }

    fn get_pinned_node(&self) -> Option<NodeId> {
        Some(self.scanned_origin.as_ref()?.node_id)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let origin = views.get_origin().clone();
        if let [page] = &*self.pages {
            let output = serve_page(runtime, views, self.scanned_origin.as_deref(), page).await?;
            return Ok((origin, vec![output]));
        }
        let context = Arc::new((runtime.clone(), views.clone(), ResultSize::default()));
        let scanned_origin = self.scanned_origin.clone();
        let serve_in_task = move |page: PageRequest| {
            let (context, scanned_origin) = (context.clone(), scanned_origin.clone());
            async move {
                let (runtime, views, result_size) = &*context;
                let output = serve_page(runtime, views, scanned_origin.as_deref(), &page).await?;
                output.measure_size(result_size)?;
                Ok(output)
            }
        };
        let outputs = run_in_tasks(runtime, &self.pages, false, serve_in_task).await?;
        Ok((origin, outputs))
    }
}

/// Runs the rounds of `pages` until their hits are complete.
pub(crate) async fn search_in_phases(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    pages: &mut [PageMerge],
) -> CollectionResult<()> {
    let mut stage = Stage::FirstRound;
    loop {
        let reads = plan_reads(pages, reader.transport.get_node_id());
        if reads.is_empty() {
            return Ok(());
        }
        let _timer = (reader.runtime).start_stage(std::mem::replace(&mut stage, Stage::LaterRound));
        if reads.iter().any(|read| read.1.scanned_origin.is_some()) {
            reader
                .runtime
                .pass_failpoint("node.rescore_candidates")
                .await;
        }
        let call_group = &CallGroup::default();
        let reads = reads.into_iter().map(async |(page_indexes, operation)| {
            let origin = operation.scanned_origin.clone();
            let outputs = match &origin {
                Some(origin) => {
                    let shard_ids = Vec::from_iter(origin.shards.iter().map(|view| view.shard_id));
                    read_shards_in_group(reader, resolved, &shard_ids, operation, call_group)
                        .await?
                }
                None => read_all_shards(reader, resolved, operation).await?,
            };
            CollectionResult::Ok((page_indexes, origin, outputs))
        });
        for (page_indexes, origin, mut outputs) in try_join_all(Vec::from_iter(reads)).await? {
            if (outputs.iter()).any(|(_, pages)| pages.len() != page_indexes.len()) {
                let message = "a peer has returned another number of searches than it received";
                return Err(Error::Internal(message.into()).into());
            }
            for index in page_indexes.into_iter().rev() {
                let outputs = outputs.iter_mut();
                let outputs =
                    outputs.filter_map(|(views, pages)| Some((views.clone(), pages.pop()?)));
                pages[index].add_outputs(origin.as_ref(), outputs.collect())?;
            }
        }
    }
}

/// Returns the reads of the next round, each with the indexes of its pages.
fn plan_reads(pages: &mut [PageMerge], own_id: NodeId) -> Vec<(Vec<usize>, SearchPhase)> {
    let mut reads = Vec::<(Vec<usize>, SearchPhase)>::new();
    for (page_index, page) in pages.iter_mut().enumerate() {
        for (scanned_origin, request) in page.plan_round() {
            let get_address = |origin: &Option<_>| origin.as_ref().map(Arc::as_ptr);
            let read = (reads.iter_mut())
                .find(|read| get_address(&read.1.scanned_origin) == get_address(&scanned_origin));
            match read {
                Some((page_indexes, operation)) => {
                    page_indexes.push(page_index);
                    operation.pages.push(request);
                }
                None => {
                    let pages = vec![request];
                    let operation = SearchPhase {
                        scanned_origin,
                        pages,
                    };
                    reads.push((vec![page_index], operation));
                }
            }
        }
    }
    // A local read occupies this thread, so the remote requests must be sent first.
    reads.sort_by_key(|(_, operation)| operation.get_pinned_node() == Some(own_id));
    reads
}
