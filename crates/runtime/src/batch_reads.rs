//! Reads of many small ranges that wake few threads. See `journal/decisions/record-reads.md`.

use std::{io, ops::Range};

use bytes::Bytes;
use futures::future::try_join_all;

use crate::{File, ReadAttempt};

/// After this many waits for a single range, all remaining ones are awaited in parallel.
const MAX_SINGLE_WAIT_COUNT: usize = 3;

/// Returns the content of each of `ranges`, or the index and the error of one that failed.
///
/// The first attempts start the device reads of all uncached ranges. A device completes those in
/// about that order, so only the last one needs a thread that waits for it.
pub async fn read_file_ranges(
    ranges: &[(&dyn File, Range<u64>)],
) -> Result<Vec<Bytes>, (usize, io::Error)> {
    let get_length = |range: &Range<u64>| (range.end - range.start) as usize;
    let mut contents = vec![Bytes::new(); ranges.len()];
    let mut missing_indexes = Vec::from_iter(0..ranges.len());
    for wait_count in 0.. {
        let (mut started_indexes, mut awaited_indexes) = (Vec::new(), Vec::new());
        for index in missing_indexes {
            let (file, range) = &ranges[index];
            match file.try_read_at(range.start, get_length(range)) {
                ReadAttempt::Complete(content) => {
                    contents[index] = content;
                    tokio::task::consume_budget().await;
                }
                ReadAttempt::Started if wait_count < MAX_SINGLE_WAIT_COUNT => {
                    started_indexes.push(index);
                }
                ReadAttempt::Started | ReadAttempt::NotStarted => awaited_indexes.push(index),
            }
        }
        awaited_indexes.extend(started_indexes.pop());
        if awaited_indexes.is_empty() {
            break;
        }
        let read_range = |&index: &usize| async move {
            let (file, range) = &ranges[index];
            let content = file.read_at(range.start, get_length(range)).await;
            content.map_err(|error| (index, error))
        };
        let awaited_contents = try_join_all(awaited_indexes.iter().map(read_range)).await?;
        for (index, content) in awaited_indexes.into_iter().zip(awaited_contents) {
            contents[index] = content;
        }
        missing_indexes = started_indexes;
    }
    Ok(contents)
}
