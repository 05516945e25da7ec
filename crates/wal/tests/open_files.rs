//! A separate test binary, because the limit on open files applies to the whole process.

use liveshard_model::ReplicaId;
use liveshard_runtime::Runtime;
use liveshard_wal::{Entry, Wal, WalOptions};

const OPEN_FILE_LIMIT: u64 = 64;
const GROUP: ReplicaId = ReplicaId(1);
const OPTIONS: WalOptions = WalOptions {
    min_file_bytes: 8 << 10,
    max_file_bytes: 8 << 10,
    target_total_bytes: 1 << 30,
};

#[tokio::test]
async fn log_has_more_files_than_the_process_has_descriptors() {
    rlimit::setrlimit(rlimit::Resource::NOFILE, OPEN_FILE_LIMIT, OPEN_FILE_LIMIT).unwrap();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let runtime = Runtime::from_host(directory.path()).unwrap();
    let wal = Wal::open(&runtime, OPTIONS).await.unwrap();
    let (disk, mut entries) = (runtime.get_disk(), Vec::new());
    while disk.list_directory("wal".as_ref()).await.unwrap().len() < 2 * OPEN_FILE_LIMIT as usize {
        let index = entries.len() as u64 + 1;
        let entry = Entry {
            index,
            term: 1,
            data: index.to_string().into(),
        };
        entries.push(entry.clone());
        wal.wait_until_durable(wal.append_entries(GROUP, vec![entry]))
            .await;
    }
    let read_all_entries = async |wal: Wal| wal.read_entries(GROUP, 1..u64::MAX, usize::MAX).await;
    assert_eq!(read_all_entries(wal).await.unwrap(), entries);
    let recovered_wal = Wal::open(&runtime, OPTIONS).await.unwrap();
    assert_eq!(read_all_entries(recovered_wal).await.unwrap(), entries);
}
