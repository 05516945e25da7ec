//! The throttled disk, the memory cgroup and the packet filter of one node.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};

use crate::packet_filter::{PacketFilter, compute_group_id};
use crate::{
    DiskOptions, LocalCluster, LocalNode, MemoryCgroup, NodeConfig, NodeEnvironment, ThrottledDisk,
};

pub type FaultCluster = LocalCluster<FaultEnvironment>;
pub type FaultNode = LocalNode<FaultEnvironment>;

#[derive(Clone, Copy, Debug, Default)]
pub struct EnvironmentOptions {
    /// Gives each node its own throttled disk, which requires root.
    pub disk: Option<DiskOptions>,
    /// Gives each node its own [`MemoryCgroup`], which requires root.
    pub has_memory_cgroups: bool,
    /// Enables [`FaultEnvironment::drop_packets`], which requires root.
    pub can_drop_packets: bool,
}

pub struct FaultEnvironment {
    disk: Option<ThrottledDisk>,
    memory_cgroup: Option<MemoryCgroup>,
    can_drop_packets: bool,
    packet_filter: Option<PacketFilter>,
    config: NodeConfig,
}

impl NodeEnvironment for FaultEnvironment {
    type Options = EnvironmentOptions;

    fn from_options(options: &EnvironmentOptions, config: &mut NodeConfig) -> Result<Self> {
        let disk = (options.disk)
            .map(|disk| ThrottledDisk::new(&config.data_directory, disk))
            .transpose()?;
        if let Some(disk) = &disk {
            // A subdirectory, because the root of an ext4 file system is never empty.
            config.data_directory = disk.get_mount_point().join("data");
            std::fs::create_dir_all(&config.data_directory)?;
        }
        let cgroup_name = format!("liveshard-{}", config.peer_address.port());
        Ok(Self {
            disk,
            memory_cgroup: options
                .has_memory_cgroups
                .then(|| MemoryCgroup::new(&cgroup_name))
                .transpose()?,
            can_drop_packets: options.can_drop_packets,
            packet_filter: None,
            config: config.clone(),
        })
    }

    fn configure_command(&self, command: &mut Command) -> Result<()> {
        if let Some(cgroup) = &self.memory_cgroup {
            cgroup.configure_command(command)?;
        }
        if self.can_drop_packets {
            command.gid(compute_group_id(&self.config));
        }
        Ok(())
    }
}

impl FaultEnvironment {
    pub fn get_disk(&self) -> Option<&ThrottledDisk> {
        self.disk.as_ref()
    }

    pub fn get_memory_cgroup(&self) -> Option<&MemoryCgroup> {
        self.memory_cgroup.as_ref()
    }

    /// Drops all packets from and to the node, which keeps running.
    pub fn drop_packets(&mut self) -> Result<()> {
        assert!(self.can_drop_packets, "can_drop_packets is not set");
        self.packet_filter = Some(PacketFilter::new(&self.config)?);
        Ok(())
    }

    fn require_disk(&self) -> Result<&ThrottledDisk> {
        self.get_disk()
            .with_context(|| format!("node {} has no throttled disk", self.config.index))
    }
}

/// Kills the process, discards the writes that its throttled disk has not made durable, and
/// mounts the disk again. The node can then be restarted.
pub fn cut_power(node: &mut FaultNode) -> Result<()> {
    if node.get_process().is_some() {
        node.send_kill_signal()?;
    }
    node.get_environment().require_disk()?.cut_power()?;
    node.kill_process();
    node.get_environment().require_disk()?.restore_power()
}
