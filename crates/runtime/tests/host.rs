//! Tests of the Linux runtime, in temporary directories and on loopback sockets.

use std::{io::ErrorKind, os::unix::process::ExitStatusExt, path::Path, process::Command};

use liveshard_runtime::{
    AlignedBuffer, BLOCK_BYTES, BulkClass, CachePolicy, CachedBlocks, Executor, OpenMode,
    OpenOptions, Pool, RequestScope, Runtime, read_file_ranges,
    request_scope::{check_cancellation, is_request_expensive},
};
use rustix::process::{Resource, Rlimit, Signal, getpriority_process, setrlimit};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CLASS: BulkClass = BulkClass::Transfer;

fn create_runtime() -> (Runtime, TempDir) {
    let directory = TempDir::new().unwrap();
    (Runtime::from_host(directory.path()).unwrap(), directory)
}

fn generate_content(length: usize) -> Vec<u8> {
    (0u32..).flat_map(u32::to_le_bytes).take(length).collect()
}

async fn write_bulk_file(
    runtime: &Runtime,
    path: &Path,
    content: &[u8],
    cache_policy: CachePolicy,
) {
    let mut writer = runtime
        .get_bulk_io()
        .create_writer(path, CLASS, cache_policy)
        .await
        .unwrap();
    for chunk in content.chunks(70_001) {
        writer.write_all(chunk).await.unwrap();
    }
    assert_eq!(writer.finish_file().await.unwrap(), content.len() as u64);
}

#[tokio::test]
async fn long_request_moves_to_low_priority_threads_and_its_job_is_cancelled_with_it() {
    let (runtime, _directory) = create_runtime();
    let get_thread_name = || std::thread::current().name().unwrap().to_owned();
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let scope = RequestScope::new(&runtime);
    let request = scope.run_request(async move {
        sender.send(get_thread_name()).unwrap();
        while !is_request_expensive() {
            tokio::task::yield_now().await;
        }
        sender.send(get_thread_name()).unwrap();
        let subtask = runtime.spawn_subtask(async move { get_thread_name() });
        sender.send(subtask.await).unwrap();
        let job = move || {
            sender.send(get_thread_name()).unwrap();
            while check_cancellation().is_ok() {
                std::thread::yield_now();
            }
        };
        runtime.run_blocking(Pool::Query, job).await;
    });
    let check_threads = async {
        for name in [
            &get_thread_name(),
            "expensive",
            "expensive",
            "expensive-job",
        ] {
            assert_eq!(events.recv().await.unwrap(), name);
        }
    };
    tokio::select! {
        () = request => panic!("the job ended without a cancellation"),
        () = check_threads => {}
    }
    assert_eq!(events.recv().await, None);
}

#[tokio::test]
async fn second_user_of_a_data_directory_is_refused() {
    let (_runtime, directory) = create_runtime();
    assert_eq!(
        Runtime::from_host(directory.path()).unwrap_err().kind(),
        ErrorKind::ResourceBusy
    );
}

#[tokio::test]
async fn bulk_write_leaves_only_its_retained_blocks_in_the_page_cache() {
    const RUN_BYTES: u64 = 3 * BLOCK_BYTES as u64;
    const RUN_COUNT: u64 = 300;
    let (runtime, _directory) = create_runtime();
    let (path, bulk_io) = (Path::new("file"), runtime.get_bulk_io());
    let content = generate_content((RUN_COUNT * RUN_BYTES) as usize + 100);
    write_bulk_file(&runtime, path, &content, CachePolicy::Bypass).await;
    // On tmpfs, no page can be evicted.
    let can_evict = bulk_io
        .find_cached_blocks(path)
        .await
        .unwrap()
        .list_runs(0..RUN_BYTES)
        == [(0..RUN_BYTES, false)];

    let list_runs = |first_index| {
        ((first_index..RUN_COUNT).step_by(2))
            .map(|index| index * RUN_BYTES..(index + 1) * RUN_BYTES)
    };
    let mut retained_blocks = CachedBlocks::default();
    list_runs(0).for_each(|run| retained_blocks.insert_range(run));
    let writer = bulk_io.create_writer(path, BulkClass::Transfer, CachePolicy::Retain);
    let mut writer = writer.await.unwrap();
    writer.set_retained_blocks(retained_blocks);
    writer.write_all(&content).await.unwrap();
    writer.finish_file().await.unwrap();

    // The kernel may keep a busy page, or reclaim one.
    let blocks = bulk_io.find_cached_blocks(path).await.unwrap();
    let [retained_count, other_count] = [0, 1].map(|first_index| {
        list_runs(first_index)
            .filter(|run| blocks.contains_range(run.clone()))
            .count()
    });
    assert!(
        retained_count > 100 && (other_count < 50 || !can_evict),
        "{retained_count}, {other_count}"
    );
    assert!(bulk_io.read_file(path, CLASS).await.unwrap() == content);
}

#[tokio::test]
async fn bulk_read_does_not_change_whether_a_range_is_cached() {
    let (runtime, _directory) = create_runtime();
    let (path, content) = (Path::new("file"), generate_content(100_000));
    for cache_policy in [CachePolicy::Bypass, CachePolicy::Retain] {
        write_bulk_file(&runtime, path, &content, cache_policy).await;
        let file = runtime.get_disk().open_file(path).await.unwrap();
        // On tmpfs, a file is cached under either policy.
        let was_cached = file.is_cached(5_000..90_000).await.unwrap();
        assert!(was_cached || cache_policy == CachePolicy::Bypass);
        let data = runtime
            .get_bulk_io()
            .read_range(path, 5_000..90_000, CLASS)
            .await;
        assert!(data.unwrap() == content[5_000..90_000]);
        assert_eq!(file.is_cached(5_000..90_000).await.unwrap(), was_cached);
        assert!(!file.is_cached(5_000..9_000_000).await.unwrap());
    }
}

#[tokio::test]
async fn batch_returns_cached_and_evicted_ranges_in_order_and_names_a_failed_one() {
    let (runtime, _directory) = create_runtime();
    let (path, content) = (Path::new("file"), generate_content(6 << 20));
    write_bulk_file(&runtime, path, &content, CachePolicy::Retain).await;
    let file = runtime.get_disk().open_file(path).await.unwrap();
    let offsets = (0..200).map(|index| index * 1_000_003 % (6 << 20));
    let mut ranges = Vec::from_iter(offsets.map(|offset| (&*file, offset..offset + 3_001)));
    // An empty range, and one that is too large for the calling thread.
    ranges.extend([(&*file, 7..7), (&*file, 5..(2 << 20))]);
    for evicted_range in [0..1, 0..6 << 20] {
        file.evict_cached_pages(evicted_range).await.unwrap();
        let contents = read_file_ranges(&ranges).await.unwrap();
        assert_eq!(contents.len(), ranges.len());
        for ((_, range), actual) in ranges.iter().zip(contents) {
            assert!(actual == content[range.start as usize..range.end as usize]);
        }
    }
    ranges[3].1 = (6 << 20) - 10..(6 << 20) + 10;
    let (index, error) = read_file_ranges(&ranges).await.unwrap_err();
    assert_eq!((index, error.kind()), (3, ErrorKind::UnexpectedEof));
}

#[tokio::test]
async fn files_of_any_length_are_read_back_by_every_reader() {
    let (runtime, _directory) = create_runtime();
    let path = Path::new("file");
    for cache_policy in [CachePolicy::Bypass, CachePolicy::Retain] {
        for length in [0, 1, 4096, 4097, 2 << 20, 5_000_001] {
            let content = generate_content(length);
            write_bulk_file(&runtime, path, &content, cache_policy).await;
            assert!(runtime.get_bulk_io().read_file(path, CLASS).await.unwrap() == content);

            let (middle, end) = (length as u64 / 3, length as u64);
            for is_direct in [true, false] {
                let options = OpenOptions {
                    is_direct,
                    ..OpenOptions::default()
                };
                let file = runtime
                    .get_disk()
                    .open_file_with(path, options)
                    .await
                    .unwrap();
                let mut parts = Vec::new();
                for range in [0..middle, middle..middle, middle..end] {
                    let read = file.read_at(range.start, (range.end - range.start) as usize);
                    parts.push(read.await.unwrap());
                }
                assert!(parts.concat() == content);
                assert_eq!(
                    file.read_at(middle, length + 1).await.unwrap_err().kind(),
                    ErrorKind::UnexpectedEof
                );
            }
            runtime.get_bulk_io().warm_file(path, CLASS).await.unwrap();
            assert!(runtime.get_disk().read_file(path).await.unwrap() == content);
        }
    }
}

#[tokio::test]
async fn resumed_writer_keeps_the_prefix_and_drops_the_rest() {
    let (runtime, _directory) = create_runtime();
    let (path, content) = (Path::new("file"), generate_content(20_000));
    write_bulk_file(&runtime, path, &content, CachePolicy::Bypass).await;
    let resume_writer = |offset| {
        runtime
            .get_bulk_io()
            .resume_writer(path, offset, CLASS, CachePolicy::Bypass)
    };
    assert!(resume_writer(20_001).await.is_err());
    let mut writer = resume_writer(5000).await.unwrap();
    writer.write_all(b"suffix").await.unwrap();
    writer.finish_file().await.unwrap();
    assert_eq!(
        runtime.get_disk().read_file(path).await.unwrap(),
        [&content[..5000], b"suffix"].concat()
    );
}

#[tokio::test]
async fn durable_direct_write_extends_the_file() {
    let (runtime, _directory) = create_runtime();
    let options = OpenOptions {
        mode: OpenMode::Create,
        is_direct: true,
        ..OpenOptions::default()
    };
    let file = runtime
        .get_disk()
        .open_file_with(Path::new("file"), options)
        .await
        .unwrap();
    let mut buffer = AlignedBuffer::default();
    buffer.extend_from_slice(b"record");
    file.write_durably(4096, buffer.into_blocks())
        .await
        .unwrap();
    assert_eq!(file.read_at(4095, 8).await.unwrap(), "\0record\0");
}

#[tokio::test]
async fn reclaimer_preserves_hard_links_and_open_handles() {
    let (runtime, _directory) = create_runtime();
    let (disk, content) = (runtime.get_disk(), generate_content(9 << 20));
    disk.create_directory(Path::new("tree/nested"))
        .await
        .unwrap();
    for path in ["tree/linked", "tree/open", "tree/nested/unused"] {
        write_bulk_file(&runtime, Path::new(path), &content, CachePolicy::Bypass).await;
    }
    disk.create_hard_link(Path::new("tree/linked"), Path::new("link"))
        .await
        .unwrap();
    let open_file = disk.open_file(Path::new("tree/open")).await.unwrap();

    runtime.get_reclaimer().enqueue_removal("tree".into());
    runtime.get_reclaimer().wait_until_idle().await;
    assert!(!disk.has_path(Path::new("tree")).await.unwrap());
    assert_eq!(disk.list_directory(Path::new("trash")).await.unwrap(), []);
    assert!(disk.read_file(Path::new("link")).await.unwrap() == content);
    assert!(open_file.read_at(0, content.len()).await.unwrap() == content);
}

#[tokio::test]
async fn only_background_threads_have_low_priority() {
    let (runtime, _directory) = create_runtime();
    let get_nice_value = || getpriority_process(None).unwrap();
    let (normal, low) = (get_nice_value(), (get_nice_value() + 10).min(19));
    assert_eq!(
        runtime.run_blocking(Pool::Query, get_nice_value).await,
        normal
    );
    assert_eq!(
        runtime.run_blocking(Pool::Background, get_nice_value).await,
        low
    );
    assert_eq!(
        runtime
            .spawn_task_on(Executor::Control, async move { get_nice_value() })
            .await,
        normal
    );
    assert_eq!(
        runtime
            .spawn_task_on(Executor::Bulk, async move { get_nice_value() })
            .await,
        low
    );
    assert_eq!(
        runtime
            .spawn_task_on(Executor::Transfer, async move { get_nice_value() })
            .await,
        low
    );
}

#[tokio::test]
async fn split_connection_does_not_depend_on_the_accepting_executor() {
    let (runtime, _directory) = create_runtime();
    let mut listener = runtime.get_network().listen("127.0.0.1:0").await.unwrap();
    let client = runtime
        .get_network()
        .connect(&listener.get_local_address())
        .await
        .unwrap();
    let server = listener.accept().await.unwrap();
    let exchange = runtime.spawn_task_on(Executor::Control, async {
        let ((mut reader, _), (_, mut writer)) = (server.into_halves()?, client.into_halves()?);
        tokio::try_join!(reader.read_u8(), writer.write_u8(7))
    });
    // This blocks the only foreground thread.
    assert_eq!(futures::executor::block_on(exchange).unwrap().0, 7);
}

#[tokio::test]
async fn panic_in_a_task_aborts_the_process() {
    const DIRECTORY_VARIABLE: &str = "LIVESHARD_PANIC_TEST_DIRECTORY";
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        setrlimit(
            Resource::Core,
            Rlimit {
                current: Some(0),
                maximum: Some(0),
            },
        )
        .unwrap();
        let runtime = Runtime::from_host(Path::new(&directory)).unwrap();
        runtime
            .spawn_task::<()>(async { panic!("bug") })
            .try_join()
            .await;
        return;
    }
    let directory = TempDir::new().unwrap();
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "panic_in_a_task_aborts_the_process"])
        .env(DIRECTORY_VARIABLE, directory.path())
        .output();
    assert_eq!(
        output.unwrap().status.signal(),
        Some(Signal::ABORT.as_raw())
    );
}
