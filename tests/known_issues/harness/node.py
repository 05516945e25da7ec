"""One machine: an IP address, a data directory, a boot record and at most one process."""

from __future__ import annotations

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from .client import Client
from .network import PEER_PORT, add_host
from .programs import CommandResult
from .waiting import SetupError, poll_until

if TYPE_CHECKING:
    from .cluster import Cluster

BASE_USER_ID = 42000
# A node's thread count grows with its CPUs, and unpinned clusters can exhaust `pid_max`.
MAX_CPU_COUNT = 4


class Node(Client):
    """Its user id selects its source address, and owns its boot record in /dev/shm."""

    def __init__(self, cluster: Cluster, number: int, binary: str, rack: str) -> None:
        self.http_port = 7000 + number
        super().__init__(f"http://127.0.0.1:{self.http_port}")
        self.cluster = cluster
        self.number = number
        self.name = f"node-{number}"
        self.binary = binary
        self.rack = rack
        self.join_nodes = cluster.nodes
        self.user_id = BASE_USER_ID + number
        self.peer_host = f"{cluster.peer_subnet_prefix}.{number}"
        self.peer_address = f"{self.peer_host}:{PEER_PORT}"
        self.data_directory = cluster.directory / f"{self.name}-data"
        self.image_directory = cluster.directory / f"{self.name}-image"
        self.log_path = cluster.directory / f"{self.name}.log"
        self.command_prefix: list[str] = []
        # A flag overrides its variable.
        self.environment = os.environ | {"LIVESHARD_SHUTDOWN_DELAY": "0s"}
        self.process: subprocess.Popen[bytes] | None = None
        add_host(self.peer_host, self.user_id)

    def start_process(self, *extra_arguments: str, binary: str | None = None) -> None:
        """`binary` also applies to later starts, unlike `extra_arguments`."""
        self.binary = binary or self.binary
        cpu_ids = sorted(os.sched_getaffinity(0))
        cpu_list = ",".join(map(str, random.sample(cpu_ids, min(MAX_CPU_COUNT, len(cpu_ids)))))
        command = [
            *self.command_prefix,
            "taskset", "--cpu-list", cpu_list,
            "setpriv", f"--reuid={self.user_id}",
            "--inh-caps=+dac_override", "--ambient-caps=+dac_override",
            self.binary, "serve",
            f"--data-dir={self.data_directory}",
            f"--http-addr=127.0.0.1:{self.http_port}",
            f"--grpc-addr=127.0.0.1:{self.http_port + 1000}",
            f"--peer-addr={self.peer_address}",
            f"--rack={self.rack}",
            f"--join={','.join(node.peer_address for node in self.join_nodes)}",
            *self.cluster.serve_arguments, *extra_arguments,
        ]  # fmt: skip
        with self.log_path.open("ab", buffering=0) as log_file:
            log_file.write(f"=== process start at {time.strftime('%H:%M:%S')}\n".encode())
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=self.environment,
            )

    def get_exit_status(self) -> int | None:
        return self.process.poll() if self.process else None

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(signal_number)

    def wait_for_exit(self, timeout_seconds: float = 60) -> None:
        """Raises `TimeoutExpired` if the process still runs after `timeout_seconds`."""
        if self.process:
            self.process.wait(timeout_seconds)

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        self.wait_for_exit()

    def wait_until_ready(self, timeout_seconds: float = 60) -> None:
        if not poll_until(self.is_ready, timeout_seconds):
            raise SetupError(
                f"{self.name} is not ready after {timeout_seconds} s\n{self.read_log_tail()}"
            )

    def clear_boot_record(self) -> None:
        """Models a reboot of the stopped node's machine."""
        for path in Path("/dev/shm").iterdir():
            with suppress(FileNotFoundError):
                if path.stat().st_uid == self.user_id:
                    path.unlink()

    def save_image(self) -> None:
        shutil.rmtree(self.image_directory, ignore_errors=True)
        shutil.copytree(self.data_directory, self.image_directory)

    def restore_image(self) -> None:
        shutil.rmtree(self.data_directory)
        shutil.copytree(self.image_directory, self.data_directory)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def read_log_tail(self, line_count: int = 10) -> str:
        lines = self.read_log().splitlines()[-line_count:]
        return "\n  ".join([f"Log of {self.name}:", *lines])

    def run_command(self, *arguments: str) -> CommandResult:
        """Runs an operator command against this node."""
        return self.cluster.run_command(*arguments, "--url", self.url)
