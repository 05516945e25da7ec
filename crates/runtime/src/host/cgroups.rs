//! Finds the cgroups whose limits apply to the process.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use procfs::{
    ProcessCGroup,
    process::{MountInfo, Process},
};

pub(super) static CGROUP_MOUNTS: LazyLock<Vec<MountInfo>> = LazyLock::new(|| {
    let mounts = Process::myself().and_then(|process| process.mountinfo());
    let mounts = mounts.into_iter().flatten();
    mounts
        .filter(|mount| mount.fs_type.starts_with("cgroup"))
        .collect()
});

/// Returns the directories of `cgroup` and its ancestors, or none unless `mount` can have the files of
/// `controller` for it. A container may have mounted only a subtree of the hierarchy.
pub(super) fn list_directories(
    mount: &MountInfo,
    cgroup: &ProcessCGroup,
    controller: &str,
) -> Vec<PathBuf> {
    let has_controller = match mount.fs_type.as_str() {
        "cgroup2" => cgroup.hierarchy == 0,
        _ => {
            cgroup.controllers.iter().any(|name| name == controller)
                && mount.super_options.contains_key(controller)
        }
    };
    let path = Path::new(&cgroup.pathname).strip_prefix(&mount.root);
    (path.unwrap_or(Path::new("")).ancestors())
        .filter(|_| has_controller)
        .map(|ancestor| mount.mount_point.join(ancestor))
        .collect()
}

/// Returns the lowest CPU quota in CPUs. `available_parallelism` rounds it to a whole number above 0.
pub(super) fn read_cpu_quota() -> Option<f64> {
    let cgroups = Process::myself().and_then(|process| process.cgroups());
    find_lowest_quota(&CGROUP_MOUNTS, &cgroups.ok()?.0)
}

fn find_lowest_quota(mounts: &[MountInfo], cgroups: &[ProcessCGroup]) -> Option<f64> {
    let directories = (mounts.iter()).flat_map(|mount| {
        (cgroups.iter()).flat_map(|cgroup| list_directories(mount, cgroup, "cpu"))
    });
    let quotas = directories.filter_map(|directory| {
        // Version 2 has the first file, and version 1 the others. No quota is `max` or -1.
        let text = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"]
            .map(|name| fs::read_to_string(directory.join(name)).unwrap_or_default())
            .join(" ");
        let mut values = text.split_whitespace().map(str::parse::<u64>);
        let (quota_us, period_us) = (values.next()?.ok()?, values.next()?.ok()?);
        Some(quota_us as f64 / period_us as f64)
    });
    quotas.min_by(f64::total_cmp)
}

#[cfg(test)]
mod tests {
    use procfs::{FromBufRead, ProcessCGroups};

    use super::*;

    fn compute_quota(file_system: &str, membership: &str, files: &[(&str, &str)]) -> Option<f64> {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("pod/node")).unwrap();
        for (path, content) in files {
            fs::write(directory.path().join(path), content).unwrap();
        }
        let mount_point = directory.path().display();
        let line = format!("2 1 0:1 / {mount_point} rw - {file_system}");
        let cgroups = ProcessCGroups::from_buf_read(membership.as_bytes()).unwrap();
        find_lowest_quota(&[MountInfo::from_line(&line).unwrap()], &cgroups.0)
    }

    #[test]
    fn lowest_quota_of_version_2_keeps_its_fraction() {
        let files = [
            ("pod/node/cpu.max", "max 100000\n"),
            ("cpu.max", "150000 100000\n"),
            ("pod/cpu.max", "25000 50000\n"),
        ];
        let quotas = [1, 2, 3]
            .map(|count| compute_quota("cgroup2 cgroup2 rw", "0::/pod/node\n", &files[..count]));
        assert_eq!(quotas, [None, Some(1.5), Some(0.5)]);
    }

    #[test]
    fn quota_of_version_1_is_read_from_the_cpu_controller() {
        let files = [
            ("pod/node/cpu.cfs_quota_us", "-1\n"),
            ("pod/node/cpu.cfs_period_us", "100000\n"),
            ("pod/cpu.cfs_quota_us", "25000\n"),
            ("pod/cpu.cfs_period_us", "100000\n"),
        ];
        let quotas = ["1:cpu,cpuacct:/pod/node\n", "2:cpuset:/pod/node\n"]
            .map(|membership| compute_quota("cgroup cgroup rw,cpu,cpuacct", membership, &files));
        assert_eq!(quotas, [Some(0.25), None]);
    }
}
