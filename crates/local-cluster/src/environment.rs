//! The extension point through which tests give each node its own disk, cgroup or packet filter.

use std::process::Command;

use anyhow::Result;

use crate::NodeConfig;

/// Resources of one node that outlive its restarts. They are dropped after its process has exited.
pub trait NodeEnvironment: Sized {
    type Options;

    /// `config.data_directory` exists, and may be replaced with another existing directory.
    fn from_options(options: &Self::Options, config: &mut NodeConfig) -> Result<Self>;

    /// Called before each start of the node's process.
    fn configure_command(&self, command: &mut Command) -> Result<()>;
}

/// The node shares all resources of the host.
impl NodeEnvironment for () {
    type Options = ();

    fn from_options(_options: &(), _config: &mut NodeConfig) -> Result<Self> {
        Ok(())
    }

    fn configure_command(&self, _command: &mut Command) -> Result<()> {
        Ok(())
    }
}
