//! The memory that the process can still allocate.

use std::{
    fs, io,
    path::Path,
    sync::OnceLock,
    time::{Duration, Instant},
};

use liveshard_model::get_dictionary_bytes;
use parking_lot::Mutex;
use procfs::{
    Current, Meminfo, ProcessCGroup,
    process::{MountInfo, Process},
};

use super::cgroups::{CGROUP_MOUNTS, list_directories};
use crate::MemorySample;

static INITIAL_ANONYMOUS_BYTES: OnceLock<u64> = OnceLock::new();
static LAST_COMPLETE_SAMPLE: Mutex<Option<MemorySample>> = Mutex::new(None);

/// What counts toward a limit of version 2, and is no cache. Version 1 counts socket buffers apart.
const UNRECLAIMABLE_STATISTICS: [&str; 5] = [
    "anon",
    "sock",
    "kernel_stack",
    "pagetables",
    "slab_unreclaimable",
];
/// Version 1 shows the absence of a limit as a number above this.
const MIN_UNLIMITED_BYTES: u64 = 1 << 62;
/// A shorter job cannot have filled much memory.
const MIN_PURGED_JOB_DURATION: Duration = Duration::from_millis(50);
/// More than all arenas keep of the largest parsed payloads.
const PURGE_THRESHOLD_BYTES: u64 = 4 << 30;

pub(super) static ALLOCATOR_PURGE: OnceLock<fn()> = OnceLock::new();

/// Registers the function that returns the allocator's freed memory to the kernel.
pub fn set_allocator_purge(purge: fn()) {
    ALLOCATOR_PURGE.get_or_init(|| purge);
}

/// The allocator keeps freed memory for seconds, in an arena that the thread of the next job may not
/// use. Without a purge, consecutive jobs would take as much memory as concurrent ones.
pub(super) fn run_and_release_memory(job: impl FnOnce()) {
    let start_time = Instant::now();
    job();
    if start_time.elapsed() >= MIN_PURGED_JOB_DURATION
        && let Some(purge) = ALLOCATOR_PURGE.get()
        && read_memory_sample().available_bytes < PURGE_THRESHOLD_BYTES
    {
        purge();
    }
}

/// Returns the last complete sample if a file of `/proc` or of a cgroup cannot be read, as while all
/// file descriptors are in use. Without such a sample and `/proc`, no memory is available.
pub(super) fn read_memory_sample() -> MemorySample {
    let machine_bytes = Meminfo::current().ok().and_then(|info| info.mem_available);
    let statistics = read_optional_file(Path::new("/proc/spl/kstat/zfs/arcstats"));
    let arc_bytes = statistics.as_deref().map_or(0, compute_evictable_arc_bytes);
    let process = Process::myself().ok();
    let pages = process.as_ref().and_then(|process| process.statm().ok());
    let cgroups = process.and_then(|process| process.cgroups().ok());
    let mut is_complete =
        machine_bytes.is_some() && statistics.is_ok() && pages.is_some() && cgroups.is_some();
    let page_count = pages.map_or(0, |pages| pages.resident.saturating_sub(pages.shared));
    let anonymous_bytes = page_count * procfs::page_size();
    let initial_bytes = *INITIAL_ANONYMOUS_BYTES.get_or_init(|| anonymous_bytes);
    let mut sample = MemorySample {
        available_bytes: machine_bytes.map_or(0, |bytes| bytes + arc_bytes),
        limit_bytes: u64::MAX,
        allocated_bytes: anonymous_bytes.saturating_sub(initial_bytes),
        dictionary_bytes: get_dictionary_bytes(),
    };
    for cgroup in cgroups.into_iter().flatten() {
        for mount in &*CGROUP_MOUNTS {
            is_complete &= apply_cgroup_limits(mount, &cgroup, &mut sample).is_ok();
        }
    }
    let mut last_sample = LAST_COMPLETE_SAMPLE.lock();
    if is_complete {
        *last_sample = Some(sample);
    }
    last_sample.unwrap_or(sample)
}

/// A file that is missing or forbidden is empty, because no later sample could read it either.
fn read_optional_file(path: &Path) -> io::Result<String> {
    fs::read_to_string(path).or_else(|error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied => Ok(String::new()),
        _ => Err(error),
    })
}

/// ZFS shrinks its cache under memory pressure, but `MemAvailable` does not count it.
fn compute_evictable_arc_bytes(statistics: &str) -> u64 {
    let find_value = |name| {
        let mut rows = statistics.lines().map(str::split_whitespace);
        rows.find_map(|mut row| {
            row.next()
                .filter(|&key| key == name)
                .and(row.last())?
                .parse()
                .ok()
        })
    };
    match (find_value("size"), find_value("c_min")) {
        (Some(size_bytes), Some(min_bytes)) => u64::saturating_sub(size_bytes, min_bytes),
        _ => 0,
    }
}

/// Lowers `sample` to the limit and the headroom of `cgroup` and its ancestors in `mount`.
fn apply_cgroup_limits(
    mount: &MountInfo,
    cgroup: &ProcessCGroup,
    sample: &mut MemorySample,
) -> io::Result<()> {
    let (limit_file_names, statistics): (&[_], &[_]) = match mount.fs_type.as_str() {
        "cgroup2" => (&["memory.max", "memory.high"], &UNRECLAIMABLE_STATISTICS),
        _ => (&["memory.limit_in_bytes"], &["total_rss"]),
    };
    for directory in list_directories(mount, cgroup, "memory") {
        let read_file = |name| read_optional_file(&directory.join(name));
        let mut limit_bytes = u64::MAX;
        for &name in limit_file_names {
            limit_bytes = limit_bytes.min(read_file(name)?.trim().parse().unwrap_or(u64::MAX));
        }
        if limit_bytes >= MIN_UNLIMITED_BYTES {
            continue;
        }
        let used_bytes = (read_file("memory.stat")?.lines())
            .filter_map(|line| {
                line.split_once(' ')
                    .filter(|(name, _)| statistics.contains(name))
            })
            .filter_map(|(_, value)| value.parse::<u64>().ok())
            .sum();
        let headroom_bytes = u64::saturating_sub(limit_bytes, used_bytes);
        sample.limit_bytes = sample.limit_bytes.min(limit_bytes);
        sample.available_bytes = sample.available_bytes.min(headroom_bytes);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use liveshard_model::{TextAnalysis, TextParams, Tokenizer};
    use procfs::{FromBufRead, ProcessCGroups};

    use super::*;

    /// `mount_root` and `file_system` are fields of `/proc/self/mountinfo`, and `membership` is a
    /// line of `/proc/self/cgroup`.
    fn compute_headroom(
        mount_root: &str,
        file_system: &str,
        membership: &str,
        files: &[(&str, &str)],
    ) -> io::Result<Option<u64>> {
        let directory = tempfile::tempdir().unwrap();
        for (path, content) in files {
            let path = directory.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        let mount_point = directory.path().display();
        let line = format!("2 1 0:1 {mount_root} {mount_point} rw - {file_system}");
        let cgroups = ProcessCGroups::from_buf_read(membership.as_bytes()).unwrap();
        let mut sample = MemorySample {
            available_bytes: u64::MAX,
            limit_bytes: u64::MAX,
            allocated_bytes: 0,
            dictionary_bytes: 0,
        };
        let mount = MountInfo::from_line(&line).unwrap();
        apply_cgroup_limits(&mount, &cgroups.0[0], &mut sample)?;
        Ok((sample.limit_bytes < u64::MAX).then_some(sample.available_bytes))
    }

    #[test]
    fn chinese_dictionary_is_charged_once_it_is_loaded() {
        let analysis = TextAnalysis {
            is_multilingual: true,
            ..TextAnalysis::default()
        };
        let params = TextParams {
            tokenizer: Tokenizer::Word,
            lowercase: true,
            min_token_length: None,
            max_token_length: None,
            analysis: Some(analysis.into()),
        };
        params.tokenize_query("a text without that script");
        assert_eq!(read_memory_sample().dictionary_bytes, 0);
        params.tokenize_query("人人生而自由");
        assert!(read_memory_sample().dictionary_bytes > 0);
    }

    #[test]
    fn zfs_cache_above_its_minimum_is_available() {
        let statistics = "name type data\nc_min  4  100\ndata_size  4  7\nsize  4  900\n";
        assert_eq!(compute_evictable_arc_bytes(statistics), 800);
        assert_eq!(compute_evictable_arc_bytes(""), 0);
    }

    #[test]
    fn limit_of_an_ancestor_below_the_root_applies() {
        let files = [
            ("slice/memory.max", "1000\n"),
            ("slice/memory.stat", "anon_thp 7\nanon 300\n"),
            ("slice/unit/memory.max", "max\n"),
            ("slice/unit/memory.stat", "anon 100\n"),
            ("slice/throttled/memory.high", "500\n"),
        ];
        for (membership, expected_bytes) in [
            ("0::/slice/unit", Some(700)),
            ("0::/slice/throttled", Some(500)),
            ("0::/", None),
        ] {
            let actual_bytes = compute_headroom("/", "cgroup2 none rw", membership, &files);
            assert_eq!(actual_bytes.unwrap(), expected_bytes, "{membership}");
        }
    }

    #[test]
    fn socket_buffers_and_kernel_memory_count_in_version_2() {
        let statistics = "anon 100\nfile 500\nsock 200\nsock_throttled 9\npagetables 10\n";
        let files = [("memory.max", "1000\n"), ("memory.stat", statistics)];
        let actual_bytes = compute_headroom("/", "cgroup2 none rw", "0::/", &files);
        assert_eq!(actual_bytes.unwrap(), Some(690));
    }

    #[test]
    fn unreadable_file_fails_the_sample() {
        // A directory in the position of a file fails its read.
        for files in [
            [("memory.max/entry", ""), ("memory.stat", "anon 100\n")],
            [("memory.max", "1000\n"), ("memory.stat/entry", "")],
        ] {
            compute_headroom("/", "cgroup2 none rw", "0::/", &files).unwrap_err();
        }
    }

    #[test]
    fn limit_below_a_mounted_subtree_applies() {
        let files = [
            ("memory.limit_in_bytes", "9000\n"),
            ("unit/memory.limit_in_bytes", "1000\n"),
            ("unit/memory.stat", "rss 1\ntotal_rss 300\n"),
        ];
        let (file_system, membership) = ("cgroup none rw,memory", "4:memory:/container/unit");
        let actual_bytes = compute_headroom("/container", file_system, membership, &files);
        assert_eq!(actual_bytes.unwrap(), Some(700));
    }
}
