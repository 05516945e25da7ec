"""Starves a node as an overloaded host does: of CPU time, and of packets."""

import fcntl
import multiprocessing
import os
import select
import struct
import time
from collections import deque
from pathlib import Path

from .node import Node
from .programs import run_program

QUOTA_PERIOD_US = 100_000
DEVICE_NAME = "starved"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
SENT_PACKETS_COLUMN = 10
MAX_PACKET_BYTES = 65_535
MAX_QUEUED_PACKET_COUNT = 1000


class CpuQuota:
    """Makes later processes of `node` start in a child of this process's CPU cgroup (v1)."""

    def __init__(self, node: Node) -> None:
        entries = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().split()]
        parent = next(path for _, names, path in entries if "cpu" in names.split(","))
        self.cgroup = Path(f"/sys/fs/cgroup/cpu{parent}/liveshard-{os.getpid()}-{node.number}")
        self.cgroup.mkdir()
        node.cluster.exit_stack.callback(self.cgroup.rmdir)
        (self.cgroup / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
        script = 'echo $$ > "$0" && exec "$@"'
        node.command_prefix += ["sh", "-c", script, str(self.cgroup / "cgroup.procs")]

    def set_quota(self, cpu_count: float) -> None:
        (self.cgroup / "cpu.cfs_quota_us").write_text(str(int(cpu_count * QUOTA_PERIOD_US)))


def forward_packets(descriptor: int, delay_seconds: float, packet_rate: int) -> None:
    """Writes each packet of a TUN device back to it. Drops packets while the queue is full."""
    queue: deque[tuple[float, bytes]] = deque()
    departure_time = 0.0
    while True:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([descriptor], [], [], timeout)[0]:
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            if len(queue) < MAX_QUEUED_PACKET_COUNT:
                departure_time = max(departure_time + 1 / packet_rate, time.monotonic())
                queue.append((departure_time + delay_seconds, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def count_throttled_packets() -> int:
    """Returns how many packets have entered the queue of `throttle_packets`, or were dropped there."""
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return sum(int(row[SENT_PACKETS_COLUMN]) for row in rows if row[0] == f"{DEVICE_NAME}:")


def throttle_packets(node: Node, added_round_trip_seconds: float, packet_rate: int) -> None:
    """Passes the peer traffic of `node`, in both directions, through one queue.

    Lasts until the cluster stops.
    """
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        descriptor, TUNSETIFF, struct.pack("16sH", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI)
    )
    for name, value in [("accept_local", "1"), ("route_localnet", "1"), ("rp_filter", "0")]:
        for device_name in "all", DEVICE_NAME:
            Path(f"/proc/sys/net/ipv4/conf/{device_name}/{name}").write_text(value)
    run_program("ip", "link", "set", DEVICE_NAME, "mtu", MAX_PACKET_BYTES, "up")
    arguments = descriptor, added_round_trip_seconds / 2, packet_rate
    process = multiprocessing.get_context("fork").Process(target=forward_packets, args=arguments)
    process.start()
    node.cluster.exit_stack.callback(process.kill)
    commands = [
        f"route add {target.peer_host} dev {DEVICE_NAME} src {source.peer_host} "
        f"table {source.user_id}\n"
        for peer in node.cluster.nodes
        if peer is not node
        for source, target in [(node, peer), (peer, node)]
    ]
    run_program("ip", "-batch", "-", input_text="".join(commands))
