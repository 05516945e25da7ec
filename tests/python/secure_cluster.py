"""A cluster with keys and TLS, set up with the commands and the configuration file of the manual."""

import contextlib
import json
import ssl
import subprocess
import tomllib
from pathlib import Path

import httpx
from dev_cluster import TIMEOUT_SECONDS, fetch_result, find_base_port, wait_until
from manual_page import ManualPage

PORT_NAMES = ["http", "grpc", "peer"]


def is_node_ready(http: httpx.Client) -> bool:
    with contextlib.suppress(httpx.TransportError):
        return http.get("/readyz").is_success
    return False


class SecureCluster:
    def __init__(self, directory: Path, **settings: str) -> None:
        self.directory = directory
        self.base_port = find_base_port()
        self.processes: dict[int, subprocess.Popen] = {}
        security_page = ManualPage("docs/security.md", directory)
        security_page.replacements["10.0.0.1"] = "127.0.0.1"
        for command in security_page.commands:
            security_page.run_command(command)
        self.page = ManualPage("docs/operations.md", directory)
        self.settings = settings | {
            "api_key": security_page.run_command("openssl rand").strip(),
            "cluster_secret": security_page.run_command("openssl rand").strip(),
            "tls_cert": str(directory / "cert.pem"),
            "tls_key": str(directory / "key.pem"),
            "backup_store": str(directory / "backups"),
            "data_dir": "data",
            "shutdown_delay": "0s",
            "join": [self.get_address(index, "peer") for index in range(3)],
        }
        self.page.environment |= {
            "LIVESHARD_URL": self.get_url(0),
            "LIVESHARD_API_KEY": self.settings["api_key"],
            "LIVESHARD_CA_CERT": "ca.pem",
        }

    def get_address(self, node_index: int, port_name: str) -> str:
        offset = node_index * len(PORT_NAMES) + PORT_NAMES.index(port_name)
        return f"127.0.0.1:{self.base_port + offset}"

    def get_url(self, node_index: int) -> str:
        return f"https://{self.get_address(node_index, 'http')}"

    def connect_http(self, node_index: int) -> httpx.Client:
        return httpx.Client(
            base_url=self.get_url(node_index),
            headers={"api-key": self.settings["api_key"]},
            verify=ssl.create_default_context(cafile=self.directory / "ca.pem"),
            timeout=TIMEOUT_SECONDS,
            trust_env=False,
        )

    def add_nodes(self, *racks: str) -> None:
        is_new_cluster = not self.processes
        for index, rack in enumerate(racks, start=len(self.processes)):
            settings = tomllib.loads(self.page.list_blocks("toml")[0]) | self.settings
            settings |= {f"{name}_addr": self.get_address(index, name) for name in PORT_NAMES}
            settings["rack"] = rack
            path = self.directory / f"node-{index}/node.toml"
            path.parent.mkdir()
            path.write_text("".join(f"{key} = {json.dumps(settings[key])}\n" for key in settings))
            self.start_node(index)
        if is_new_cluster:
            self.page.run_command("liveshard init")
        self.wait_until_ready()

    def start_node(self, index: int) -> None:
        directory = self.directory / f"node-{index}"
        with directory.with_suffix(".log").open("a") as log:
            self.processes[index] = self.page.start_command(
                "liveshard serve --config", cwd=directory, stdout=log, stderr=log
            )

    def wait_until_ready(self) -> None:
        for index, process in self.processes.items():
            if process.returncode is None:
                with self.connect_http(index) as http:
                    wait_until(lambda: is_node_ready(http))
        wait_until(lambda: all(node["is_reachable"] for node in self.fetch_nodes()))

    def fetch_nodes(self) -> list[dict]:
        with self.connect_http(0) as http:
            return fetch_result(http, "/cluster/overview")["nodes"]

    def find_node_index(self, peer_id: int) -> int:
        [node] = [node for node in self.fetch_nodes() if node["peer_id"] == peer_id]
        addresses = [self.get_address(index, "peer") for index in self.processes]
        return addresses.index(node["peer_address"])

    def stop_node(self, index: int) -> None:
        self.processes[index].terminate()
        assert self.processes[index].wait(TIMEOUT_SECONDS) == 0

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
