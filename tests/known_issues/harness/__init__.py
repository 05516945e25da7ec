"""Runs liveshard processes in private network and mount namespaces. Requires root and cgroup v1.

A script passes its scenario to `run_scenario`, and is started from the parent directory with
`python -m DIRECTORY.SCRIPT --binary PATH`.
"""

from .client import NO_RESPONSE, VECTOR_CONFIG, JsonValue
from .cluster import Cluster
from .disks import block_directory, freeze_file_system, mount_ext4, mount_tmpfs, overwrite_bytes
from .memory import get_memory_mib, limit_memory
from .network import PEER_PORT, drop_packets, heal_network, split_network
from .node import Node
from .programs import run_program
from .scenario import get_release_binary, log_message, run_scenario
from .starvation import CpuQuota, throttle_packets
from .waiting import SetupError, poll_until, wait_until

__all__ = [
    "NO_RESPONSE",
    "PEER_PORT",
    "VECTOR_CONFIG",
    "Cluster",
    "CpuQuota",
    "JsonValue",
    "Node",
    "SetupError",
    "block_directory",
    "drop_packets",
    "freeze_file_system",
    "get_memory_mib",
    "get_release_binary",
    "heal_network",
    "limit_memory",
    "log_message",
    "mount_ext4",
    "mount_tmpfs",
    "overwrite_bytes",
    "poll_until",
    "run_program",
    "run_scenario",
    "split_network",
    "throttle_packets",
    "wait_until",
]
