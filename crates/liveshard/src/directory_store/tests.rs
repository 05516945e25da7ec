use std::fs;

use object_store::ObjectStoreExt;
use rustix::fs::{CWD, Mode, mkfifoat};

use super::*;

/// Opening a FIFO blocks until it has a writer.
#[tokio::test(start_paused = true)]
async fn read_of_a_hung_file_times_out() {
    let root = tempfile::tempdir().unwrap();
    let fifo_path = root.path().join("object");
    mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let store = DirectoryStore::open_directory(root.path()).unwrap();
    let read = tokio::spawn(async move { store.get(&"object".into()).await.map(drop) });
    for _ in 0..5 {
        tokio::time::advance(READ_TIMEOUT).await;
        tokio::task::yield_now().await;
    }
    let is_finished = read.is_finished();
    // The file stays open, because the reading thread may not have started yet.
    std::mem::forget(
        fs::File::options()
            .read(true)
            .write(true)
            .open(fifo_path)
            .unwrap(),
    );
    assert!(is_finished);
    read.await.unwrap().unwrap_err();
}

#[tokio::test]
async fn abandoned_reads_of_a_hung_file_leave_threads_for_other_work() {
    const BLOCKING_THREAD_COUNT: usize = 512;
    let root = tempfile::tempdir().unwrap();
    let (fifo_path, path) = (root.path().join("object"), "object".into());
    mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let store = DirectoryStore::open_directory(root.path()).unwrap();
    store.get_directory().await.unwrap();
    for _ in 0..BLOCKING_THREAD_COUNT {
        assert!(futures::FutureExt::now_or_never(store.get(&path)).is_none());
        tokio::task::yield_now().await;
    }
    let result = timeout(READ_TIMEOUT, spawn_blocking(|| ())).await;
    std::mem::forget(
        fs::File::options()
            .read(true)
            .write(true)
            .open(fifo_path)
            .unwrap(),
    );
    result.unwrap().unwrap();
    store.put(&"other".into(), "content".into()).await.unwrap();
}

#[tokio::test]
async fn deletion_removes_the_interrupted_uploads_of_its_backup() {
    let root = tempfile::tempdir().unwrap();
    for path in ["plans/first", "files/first/hash#1", "files/second/hash#1"] {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "content").unwrap();
    }
    let objects = Arc::new(DirectoryStore::open_directory(root.path()).unwrap());
    BackupStore::new(objects, "")
        .delete_backup("first")
        .await
        .unwrap();
    assert!(!root.path().join("files/first").exists());
    assert!(root.path().join("files/second/hash#1").exists());
}

#[tokio::test]
async fn plan_reserves_the_space_for_a_tombstone() {
    let root = tempfile::tempdir().unwrap();
    let store = DirectoryStore::open_directory(root.path()).unwrap();
    store
        .put(&"plans/first".into(), "content".into())
        .await
        .unwrap();
    assert!(root.path().join("deleted").is_dir());
    store
        .get_directory()
        .await
        .unwrap()
        .release_reserve()
        .unwrap();
}

#[tokio::test]
async fn listing_reads_a_bounded_number_of_entries_ahead() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("logs");
    fs::create_dir(&directory).unwrap();
    for index in 0..3 * LISTING_BUFFER_SIZE {
        fs::write(directory.join(format!("{index:05}")), "").unwrap();
    }
    let store = DirectoryStore::open_directory(root.path()).unwrap();
    let listing = store.list_with_offset(Some(&"logs".into()), &"logs/00009".into());
    assert_eq!(listing.count().await, 3 * LISTING_BUFFER_SIZE - 10);

    let mut listing = store.list(Some(&"logs".into()));
    listing.next().await.unwrap().unwrap();
    fs::remove_dir_all(directory).unwrap();
    assert!(listing.count().await <= LISTING_BUFFER_SIZE + 1);
}
