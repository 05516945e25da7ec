use super::*;

/// The backup follows segment 1, and segment 2 has its hash.
const LINK: ChainLink = ChainLink {
    chain_id: ChainId(1),
    start_id: SegmentId(1),
    start_time: Duration::ZERO,
    anchor_id: SegmentId(2),
};

/// Each segment is its id, that of its predecessor, and its end time. Ids from 100 on are idle. An id
/// from 1000 on resumes the chain at the time `id - 1000`.
fn create_chain(segments: &[(u64, u64, u64)], committed_id: Option<u64>) -> Chain {
    let mut set = SegmentSet::default();
    for &(id, previous_id, time) in segments {
        let key = SegmentKey {
            archive_id: ArchiveId(1),
            chain_id: LINK.chain_id,
            end_time: Duration::from_secs(time),
            id: SegmentId(id),
            previous_id: SegmentId(previous_id),
            kind: match id {
                1000.. => SegmentKind::Resume {
                    start_time: Duration::from_secs(id - 1000),
                    upload_time: Duration::from_secs(id - 999),
                },
                100.. => SegmentKind::Idle,
                _ => SegmentKind::Commands,
            },
        };
        set.insert_segment(key, 0);
    }
    Chain::new(
        ArchiveId(1),
        LINK.chain_id,
        set,
        committed_id.map(SegmentId),
    )
}

fn list_last_ids(spans: Vec<Span>) -> Vec<u64> {
    (spans.iter().filter_map(|span| Some(span.last_id?.0))).collect()
}

fn select_ids(chain: &Chain, time: u64) -> Vec<u64> {
    list_last_ids(chain.list_spans(LINK, Some(Duration::from_secs(time))))
}

fn select_committed_ids(segments: &[(u64, u64, u64)], cursor: (u64, u64), time: u64) -> Vec<u64> {
    let chain = create_chain(segments, Some(cursor.0));
    let cursor = (SegmentId(cursor.0), Duration::from_secs(cursor.1));
    list_last_ids(chain.list_spans_through(LINK, cursor, Some(Duration::from_secs(time))))
}

fn list_windows(chain: &Chain) -> Vec<(u64, u64)> {
    let windows = chain.list_spans(LINK, None).into_iter();
    let windows = windows.map(|span| (span.window.start_time, span.window.end_time));
    (windows.map(|(start, end)| (start.as_secs(), end.as_secs()))).collect()
}

#[test]
fn idle_segment_extends_a_chain() {
    let chain = create_chain(&[(2, 1, 10), (3, 2, 20), (100, 3, 90)], None);
    assert_eq!(select_ids(&chain, 10), [2]);
    assert_eq!(select_ids(&chain, 90), [3]);
    assert!(select_ids(&chain, 91).is_empty());
    assert_eq!(list_windows(&chain), [(0, 90)]);
}

#[test]
fn missing_segment_ends_a_chain() {
    let segments = [(2, 1, 10), (4, 3, 30), (100, 4, 90)];
    let chain = create_chain(&segments, None);
    assert!(select_ids(&chain, 11).is_empty());
    assert_eq!(list_windows(&chain), [(0, 10)]);
    assert!(select_committed_ids(&segments, (4, 90), 11).is_empty());
    let chain = create_chain(&[(2, 7, 10), (3, 2, 20)], None);
    assert_eq!(list_windows(&chain), []);
}

#[test]
fn replay_takes_the_first_leaf_that_covers_its_time_and_has_its_backup() {
    let segments = [(2, 1, 10), (3, 2, 20), (4, 2, 40), (5, 1, 15), (6, 5, 50)];
    let chain = create_chain(&segments, None);
    assert_eq!(select_ids(&chain, 12), [3]);
    assert_eq!(select_ids(&chain, 21), [4]);
    assert!(select_ids(&chain, 41).is_empty());
    assert_eq!(list_windows(&chain), [(0, 40)]);
    assert!(select_committed_ids(&segments, (6, 50), 12).is_empty());
}

#[test]
fn cycle_of_names_is_a_gap() {
    let chain = create_chain(&[(2, 3, 10), (3, 2, 20)], None);
    assert_eq!(list_windows(&chain), []);
}

#[test]
fn restart_after_an_uncommitted_upload_is_no_fork() {
    let segments = [(2, 1, 10), (3, 2, 14), (1050, 2, 10), (4, 1050, 52)];
    assert_eq!(list_windows(&create_chain(&segments, None)), [(0, 52)]);
    assert_eq!(select_committed_ids(&segments, (4, 52), 12), [3]);
    assert_eq!(select_committed_ids(&segments, (4, 52), 30), [4]);
}

#[test]
fn history_from_old_disks_begins_at_its_restart() {
    let lost = [(2, 1, 10), (3, 2, 14), (100, 3, 30)];
    let segments = [&lost[..], &[(1050, 2, 10), (4, 1050, 52)]].concat();
    let chain = create_chain(&segments, None);
    assert_eq!(list_windows(&chain), [(0, 30), (50, 52)]);
    assert!(select_committed_ids(&segments, (4, 52), 40).is_empty());
    assert_eq!(select_committed_ids(&segments, (4, 52), 51), [4]);
    // Release 0.4.0 does not record the restart.
    let segments = [&lost[..], &[(4, 2, 52), (101, 4, 60)]].concat();
    let chain = create_chain(&segments, None);
    assert_eq!(list_windows(&chain), [(0, 30), (52, 60)]);
}

#[test]
fn cursor_selects_one_of_two_concurrent_histories() {
    let segments = [
        (2, 1, 10),
        (100, 2, 90),
        (1020, 2, 10),
        (3, 1020, 24),
        (101, 3, 88),
    ];
    assert_eq!(select_ids(&create_chain(&segments, None), 50), [2, 3]);
    assert_eq!(select_committed_ids(&segments, (2, 90), 50), [2]);
    assert_eq!(select_committed_ids(&segments, (3, 88), 50), [3]);
}
