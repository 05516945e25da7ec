"""Starts liveshard nodes on loopback, in private network and mount namespaces."""

import argparse
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NoReturn, Self

NAMESPACE_VARIABLE = "LIVESHARD_IN_NAMESPACES"

JsonValue = Any


def enter_namespaces() -> None:
    """Executes the script again with a private loopback interface and /dev/shm."""
    if os.environ.get(NAMESPACE_VARIABLE) != "1":
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def wait_until(condition: Callable[[], Any], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def create_memory_cgroup(name: str, limit_bytes: int) -> Path:
    """Creates a child of this process's memory cgroup (version 1 or 2)."""
    entries = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    paths = {controller: path for _, controller, path in entries}
    if "memory" in paths:
        directory = Path("/sys/fs/cgroup/memory" + paths["memory"]) / name
        limit_file = "memory.limit_in_bytes"
    else:
        directory, limit_file = Path("/sys/fs/cgroup" + paths[""]) / name, "memory.max"
    directory.mkdir()
    (directory / limit_file).write_text(str(limit_bytes))
    return directory


class Node:
    def __init__(
        self,
        binary: str,
        directory: Path,
        index: int,
        flags: Sequence[str],
        memory_bytes: int | None,
    ) -> None:
        self.http_port, self.grpc_port, self.peer_port = (22000 + 10 * index + n for n in range(3))
        self.log_path = directory / f"node{index}.log"
        self.data_directory = directory / f"node{index}"
        self.command = [
            binary, "serve", "--data-dir", str(self.data_directory),
            "--http-addr", f"127.0.0.1:{self.http_port}",
            "--grpc-addr", f"127.0.0.1:{self.grpc_port}",
            "--peer-addr", f"127.0.0.1:{self.peer_port}",
            *(["--join", "127.0.0.1:22002"] if index else ["--bootstrap"]), *flags,
        ]  # fmt: skip
        self.api_key = flags[flags.index("--api-key") + 1] if "--api-key" in flags else None
        self.cgroup: Path | None = None
        if memory_bytes:
            self.cgroup = create_memory_cgroup(f"liveshard-{os.getpid()}-{index}", memory_bytes)
        self.start_process()

    def start_process(self) -> None:
        command = self.command
        if self.cgroup:
            script = 'echo $$ > "$0" && exec "$@"'
            command = ["sh", "-c", script, str(self.cgroup / "cgroup.procs"), *command]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def is_running(self) -> bool:
        return self.process.poll() is None

    def is_ready(self) -> bool:
        return self.send_request("GET", "/readyz", timeout=2)[0] == 200

    def get_memory_mib(self, field: str = "VmHWM") -> int:
        """Returns a memory field of /proc/PID/status, or -1 if the process has exited."""
        if self.is_running():
            for line in Path(f"/proc/{self.process.pid}/status").read_text().splitlines():
                if line.startswith(field):
                    return int(line.split()[1]) >> 10
        return -1

    def find_fatal_message(self) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()
        for index in reversed(range(len(lines))):
            if any(
                text in lines[index] for text in ("panicked", "overflowed", "memory allocation")
            ):
                return " ".join(lines[index : index + 2])[:400]
        return ""

    def send_request(
        self,
        method: str,
        path: str,
        body: JsonValue = None,
        timeout: float = 60,
        api_key: str | None = None,
    ) -> tuple[int, Any]:
        """Returns the status and the parsed response, or 0 and the connection error."""
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body, separators=(",", ":")).encode()
        headers = {"content-type": "application/json"}
        if key := (self.api_key if api_key is None else api_key):
            headers["api-key"] = key
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=timeout)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(content)
        except ValueError:
            return response.status, content

    def require_result(self, method: str, path: str, body: JsonValue = None) -> JsonValue:
        status, response = self.send_request(method, path, body)
        if status != 200:
            raise RuntimeError(f"{method} {path} returned {status}: {str(response)[:300]}")
        return response["result"]


class Cluster:
    def __init__(
        self,
        binary: str,
        node_count: int,
        flags: Sequence[str] = (),
        memory_bytes: int | None = None,
    ) -> None:
        self.binary, self.node_count = binary, node_count
        self.flags, self.memory_bytes = flags, memory_bytes
        self.nodes: list[Node] = []

    def add_node(self) -> Node:
        node = Node(self.binary, self.directory, len(self.nodes), self.flags, self.memory_bytes)
        self.nodes.append(node)
        return node

    def __enter__(self) -> Self:
        self.directory = Path(tempfile.mkdtemp(prefix="liveshard-"))
        try:
            for _ in range(self.node_count):
                node = self.add_node()
                if not wait_until(node.is_ready, 60):
                    raise RuntimeError(f"a node is not ready: {node.log_path.read_text()[-500:]}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.kill_process()
            if node.cgroup:
                node.cgroup.rmdir()
        shutil.rmtree(self.directory)


def run_check(find_violation: Callable[[str, bool], str | None]) -> NoReturn:
    """Exits with 1 if `find_violation(binary, is_control)` returns a text, and with 2 if it raises."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--binary", required=True)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    try:
        enter_namespaces()
        violation = find_violation(arguments.binary, arguments.control)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        print("VERDICT: could not run")
        sys.exit(2)
    print(f"VERDICT: BUG: {violation}" if violation else "VERDICT: the promise holds")
    sys.exit(1 if violation else 0)
