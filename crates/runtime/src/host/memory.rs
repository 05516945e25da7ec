//! The memory that the process can still allocate.

use std::{fs, path::Path};

use procfs::{Current, Meminfo, process::Process};

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

/// Returns 0 if `/proc` cannot be read.
pub(super) fn read_available_memory_bytes() -> u64 {
    let machine_bytes = Meminfo::current().ok().and_then(|info| info.mem_available);
    let cgroups = Process::myself().and_then(|process| process.cgroups());
    let cgroup_bytes = cgroups.into_iter().flatten().filter_map(|cgroup| {
        read_cgroup_headroom(
            Path::new(CGROUP_ROOT),
            &cgroup.controllers,
            &cgroup.pathname,
        )
    });
    cgroup_bytes.fold(machine_bytes.unwrap_or(0), u64::min)
}

/// Returns the least difference between a limit and the anonymous memory, over the cgroup at `path`
/// and its ancestors. A container may see only its own cgroup, as `root`.
fn read_cgroup_headroom(root: &Path, controllers: &[String], path: &str) -> Option<u64> {
    let (root, limit_file_names, statistic): (_, &[_], _) = if controllers.is_empty() {
        (root.to_owned(), &["memory.max", "memory.high"], "anon ")
    } else if controllers.iter().any(|name| name == "memory") {
        (
            root.join("memory"),
            &["memory.limit_in_bytes"],
            "total_rss ",
        )
    } else {
        return None;
    };
    let headrooms = Path::new(path.trim_start_matches('/'))
        .ancestors()
        .filter_map(|ancestor| {
            let read_file = |name| fs::read_to_string(root.join(ancestor).join(name)).ok();
            let limit_bytes: u64 = (limit_file_names.iter())
                .filter_map(|&name| read_file(name)?.trim().parse().ok())
                .min()?;
            let anonymous_bytes = (read_file("memory.stat")?.lines())
                .find_map(|line| line.strip_prefix(statistic)?.parse().ok())?;
            Some(limit_bytes.saturating_sub(anonymous_bytes))
        });
    headrooms.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_of_an_ancestor_below_the_root_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit, anonymous_bytes) in [("slice", "1000", 300), ("slice/unit", "max", 100)] {
            let directory = root.path().join(path);
            fs::create_dir(&directory).unwrap();
            fs::write(directory.join("memory.max"), limit).unwrap();
            fs::write(
                directory.join("memory.stat"),
                format!("anon {anonymous_bytes}\n"),
            )
            .unwrap();
        }
        assert_eq!(
            read_cgroup_headroom(root.path(), &[], "/slice/unit"),
            Some(700)
        );
        assert_eq!(read_cgroup_headroom(root.path(), &[], "/"), None);
    }
}
