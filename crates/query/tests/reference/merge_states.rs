//! Replicas merge their postings and encode their columns at different times, and must return the
//! same results.

use std::time::Duration;

use liveshard_index::Postings;
use liveshard_payload_index::{CompiledFilter, EntryBlock, EntryRun, EntrySelector, FieldIndex};
use liveshard_simulator::SimulatedNode;
use liveshard_storage::{PostingGroup, StorageOptions, View};
use tokio::time::sleep;

use super::*;

const POINT_COUNT: u64 = 6_000;

async fn create_replica(node: &SimulatedNode, max_segment_rows: usize) -> Collection {
    let options = StorageOptions {
        posting_buffer_rows: 16,
        max_segment_rows,
        ..StorageOptions::default()
    };
    let mut collection =
        Collection::with_options(node.get_runtime(), Distance::Cosine, 1, 32, options).await;
    collection.upsert_points(0..POINT_COUNT / 2).await;
    collection.train_codebook().await;
    collection.build_indexes().await;
    collection
}

async fn search_filters(collection: &mut Collection) -> Vec<Vec<ScoredRecord>> {
    let (views, mut results) = (collection.load_views(), Vec::new());
    for (filter, category) in create_filters().iter().zip((0..CATEGORY_COUNT).cycle()) {
        let request = create_search(collection, category, filter);
        results.push(run_search(collection, &views, &request).await);
    }
    results
}

/// The number of parts of the base that have entries, over all its levels.
fn count_base_parts(collection: &Collection) -> usize {
    let views = collection.load_views();
    let groups = views[0].get_vector_column("").unwrap().get_posting_groups();
    let count_parts = |postings| match postings {
        Postings::Partitioned(postings) => postings.iterate_blocks().count(),
        _ => 0,
    };
    (groups.iter().flat_map(PostingGroup::iterate_postings))
        .map(count_parts)
        .sum()
}

#[test]
fn results_do_not_depend_on_merges_or_columns() {
    run_simulation(1, async |simulation| {
        let nodes = ["unmerged", "partitioned"].map(|name| simulation.add_node(name));
        // This replica has no base and no column.
        let _merges = nodes[0].get_failpoints().hold_failpoint("storage.merge");
        let mut reference = create_replica(&nodes[0], 1 << 20).await;
        let mut replica = create_replica(&nodes[1], 512).await;
        for round in 0..40 {
            // Writes land before, during and after one step of a merge.
            let merges = nodes[1].get_failpoints().hold_failpoint("storage.merge");
            let first_number = POINT_COUNT / 2 + round * POINT_COUNT / 80;
            for collection in [&mut reference, &mut replica] {
                (collection.upsert_points(first_number..first_number + POINT_COUNT / 80)).await;
            }
            sleep(Duration::from_millis(300)).await;
            let stride = if round % 8 == 0 { 2 } else { 11 };
            for collection in [&mut reference, &mut replica] {
                (collection.change_points((round..first_number).step_by(stride))).await;
            }
            drop(merges);
            sleep(Duration::from_millis(round * round / 4)).await;
            let expected = search_filters(&mut reference).await;
            assert!(
                search_filters(&mut replica).await == expected,
                "round {round}"
            );
        }
        assert!(count_base_parts(&replica) > 0 && count_base_parts(&reference) == 0);
    });
}

#[test]
fn merges_of_the_base_pause_while_an_old_view_retains_their_inputs() {
    run_simulation(2, async |simulation| {
        let mut collection = create_replica(&simulation.add_node("a"), 512).await;
        sleep(Duration::from_secs(60)).await;
        let range_count = count_base_parts(&collection);

        let old_views = collection.load_views();
        collection.upsert_points(POINT_COUNT / 2..POINT_COUNT).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(count_base_parts(&collection), 2 * range_count);

        drop(old_views);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(count_base_parts(&collection), range_count);
        assert_eq!(
            collect_statistics(&collection.load_views()).segment_count,
            1
        );
    });
}

/// Compares the selection of all entries with and without their columns.
fn check_columns(view: &View, filter: &Filter) {
    let get_field_type =
        |path: &JsonPath| view.get_field_index(path).map(FieldIndex::get_field_type);
    let compiled = CompiledFilter::new(filter, &get_field_type);
    let (bound, column) = (compiled.bind_to_shard(view), view.get_vector_column(""));
    let group = &column.unwrap().get_posting_groups()[0];
    let select_entries = |block: EntryBlock| {
        let mut runs = Vec::from_iter((!block.rows.is_empty()).then_some(EntryRun {
            start: 0,
            end: block.rows.len() as u32,
            block_index: 0,
            tag: 0,
        }));
        let (mut words, mut masks) = (Vec::new(), vec![0; block.rows.len().div_ceil(64)]);
        EntrySelector::new(group.get_rows(), Some(&bound), &[block])
            .select_entries(&mut runs, &mut words);
        for word in words {
            masks[word.word_index as usize] |= word.bits;
        }
        masks
    };
    let blocks = group
        .iterate_postings()
        .flat_map(|postings| match postings {
            Postings::Segment(segment) => vec![segment.to_block()],
            Postings::Partitioned(postings) => postings.iterate_blocks().collect(),
            Postings::Buffer(_) => Vec::new(),
        });
    for block in blocks {
        let expected = select_entries(EntryBlock {
            columns: None,
            ..block
        });
        assert!(select_entries(block) == expected, "{filter:?}");
    }
}

#[test]
fn columns_have_the_writes_that_arrive_during_each_step_of_a_merge() {
    run_simulation(3, async |simulation| {
        let node = simulation.add_node("a");
        let mut collection = create_replica(&node, 512).await;
        let hold_merges = || node.get_failpoints().hold_failpoint("storage.merge");
        let (mut merges, filters) = (hold_merges(), create_filters());
        for round in 0..120 {
            let point_count = POINT_COUNT / 2 + 20 * round;
            collection
                .upsert_points(point_count..point_count + 20)
                .await;
            merges.wait_for_hits(1).await;
            // The rows of a long sequence of writes are marked outside the lock.
            let stride = if round % 10 == 0 { 2 } else { 23 };
            (collection.change_points((round..point_count).step_by(stride))).await;
            drop(merges);
            merges = hold_merges();
            sleep(Duration::from_millis(50)).await;
            for filter in &filters[..4] {
                check_columns(&collection.load_views()[0], filter);
            }
        }
    });
}
