"""Limits and measures the memory of nodes."""

import os
from pathlib import Path

from .node import Node


def limit_memory(node: Node, limit_bytes: int) -> None:
    """Makes later processes of `node` start in a child of this process's memory cgroup (v1)."""
    entries = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    parent = {controller: path for _, controller, path in entries}["memory"]
    cgroup = Path(f"/sys/fs/cgroup/memory{parent}/liveshard-{os.getpid()}-{node.number}")
    cgroup.mkdir()
    node.cluster.exit_stack.callback(cgroup.rmdir)
    (cgroup / "memory.limit_in_bytes").write_text(str(limit_bytes))
    node.command_prefix = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(cgroup / "cgroup.procs")]


def get_memory_mib(node: Node, field: str = "VmHWM") -> int | None:
    """Returns a field of /proc/PID/status, or `None` if the process has exited."""
    if node.process and node.is_running():
        for line in Path(f"/proc/{node.process.pid}/status").read_text().splitlines():
            if line.startswith(field):
                return int(line.split()[1]) >> 10
    return None
