"""Runs `liveshard dev` as a child process."""

import contextlib
import itertools
import os
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import httpx
from qdrant_client import QdrantClient

NODE_COUNT = 3
PORTS_PER_NODE = 10
PORT_COUNT = NODE_COUNT * PORTS_PER_NODE
RANGES_PER_PROCESS = 10
# The nodes of an archive contact the ports in their stored shard map, so no test may listen there.
ARCHIVED_BASE_PORTS = (11_110, 11_230, 11_530)
TIMEOUT_SECONDS = 120
REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY_PATH = Path(
    os.environ.get("LIVESHARD_BINARY", REPOSITORY_ROOT / "target/debug/liveshard")
).absolute()


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


def fetch_result(http: httpx.Client, path: str) -> dict | list:
    return http.get(path).raise_for_status().json()["result"]


def list_base_ports() -> list[int]:
    return [port for port in range(7_000, 11_970, PORT_COUNT) if port not in ARCHIVED_BASE_PORTS]


def cycle_reserved_base_ports() -> Iterator[int]:
    """Excludes other test processes from a block of ranges by holding an unused UDP port."""
    base_ports = list_base_ports()
    with socket.socket(type=socket.SOCK_DGRAM) as lock:
        for index in range(0, len(base_ports) - RANGES_PER_PROCESS + 1, RANGES_PER_PROCESS):
            with contextlib.suppress(OSError):
                lock.bind(("127.0.0.1", base_ports[index] + PORT_COUNT - 1))
                yield from itertools.cycle(base_ports[index : index + RANGES_PER_PROCESS])


RESERVED_BASE_PORTS = cycle_reserved_base_ports()


def find_base_port() -> int:
    """Returns the start of a free port range below the ephemeral ports."""
    for base_port in itertools.islice(RESERVED_BASE_PORTS, RANGES_PER_PROCESS):
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
    raise RuntimeError(f"no range of {PORT_COUNT} ports from 7000 to 12000 is free")


class DevCluster:
    def __init__(self, data_directory: Path, *serve_arguments: str) -> None:
        self.serve_arguments = serve_arguments
        self.data_directory = data_directory
        self.base_port = find_base_port()

    def start_nodes(self) -> None:
        command = [
            BINARY_PATH,
            "dev",
            f"--nodes={NODE_COUNT}",
            f"--data-dir={self.data_directory}",
            f"--base-port={self.base_port}",
            "--",
            *self.serve_arguments,
        ]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.node_pids: list[int] = []
        for line in self.process.stdout:
            self.node_pids += map(int, re.findall(r" pid (\d+) ", line))
            if len(self.node_pids) == NODE_COUNT:
                return
        raise RuntimeError(f"liveshard dev exited with status {self.process.wait()}")

    def stop_nodes(self) -> None:
        self.process.terminate()
        self.process.communicate(timeout=TIMEOUT_SECONDS)

    def kill_nodes(self) -> None:
        for pid in self.node_pids:
            os.kill(pid, signal.SIGKILL)
        self.stop_nodes()

    def get_url(self, node_index: int) -> str:
        return f"http://127.0.0.1:{self.base_port + node_index * PORTS_PER_NODE}"

    def connect_http(self, node_index: int) -> httpx.Client:
        return httpx.Client(
            base_url=self.get_url(node_index), timeout=TIMEOUT_SECONDS, trust_env=False
        )

    def connect_client(self, node_index: int, protocol: str) -> QdrantClient:
        port = self.base_port + node_index * PORTS_PER_NODE
        return QdrantClient(
            host="127.0.0.1",
            port=port,
            grpc_port=port + 1,
            prefer_grpc=protocol == "grpc",
            timeout=TIMEOUT_SECONDS,
            # A shared subchannel would keep its reconnection delay from before a restart.
            grpc_options={"grpc.use_local_subchannel_pool": 1},
        )
