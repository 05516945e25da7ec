"""Runs the commands of the manual's pages for users, and checks the links of all pages."""

import json
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

import httpx
import pytest
from dev_cluster import (
    BINARY_PATH,
    REPOSITORY_ROOT,
    TIMEOUT_SECONDS,
    fetch_result,
    find_base_port,
    wait_until,
)
from manual_page import ManualPage
from secure_cluster import PORT_NAMES, SecureCluster, is_node_ready

POINT_COUNT = 100


def create_products(http: httpx.Client, shard_count: int) -> None:
    body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": shard_count}
    http.put("/collections/products", json=body).raise_for_status()
    upsert_products(http)


def upsert_products(http: httpx.Client) -> None:
    points = [{"id": index, "vector": [index, 1]} for index in range(POINT_COUNT)]
    http.put("/collections/products/points", json={"points": points}).raise_for_status()


def count_points(http: httpx.Client, name: str) -> int:
    response = http.post(f"/collections/{name}/points/count", json={})
    return response.raise_for_status().json()["result"]["count"]


@contextmanager
def run_server(page: ManualPage, prefix: str, port: int) -> Iterator[httpx.Client]:
    """Runs a command of `page` that serves REST on `port`."""
    url = page.environment["LIVESHARD_URL"] = f"http://127.0.0.1:{port}"
    page.replacements[":6333"] = f":{port}"
    with (
        page.start_command(prefix) as process,
        httpx.Client(base_url=url, timeout=TIMEOUT_SECONDS, trust_env=False) as http,
    ):
        try:
            if prefix.endswith("dev"):
                assert any("The cluster is ready" in line for line in process.stdout)
            wait_until(lambda: is_node_ready(http))
            yield http
        finally:
            process.terminate()


@contextmanager
def run_dev_cluster(page: ManualPage, prefix: str) -> Iterator[httpx.Client]:
    port = find_base_port()
    page.replacements |= {"target/release/": "", "/var/tmp/liveshard": f"data --base-port {port}"}
    with run_server(page, prefix, port) as http:
        yield http


@pytest.fixture(name="cluster")
def run_secure_cluster(tmp_path: Path) -> Iterator[SecureCluster]:
    # With this delay, only the commands cause transfers.
    cluster = SecureCluster(tmp_path, rebuild_delay="1h")
    try:
        cluster.add_nodes("a", "b", "c")
        yield cluster
    finally:
        cluster.kill_nodes()


def test_readme(tmp_path: Path) -> None:
    page = ManualPage("README.md", tmp_path)
    with run_dev_cluster(page, "target/release/liveshard dev"):
        code = page.replace_examples(page.list_blocks("python")[0])
        assert "id=1" in subprocess.check_output([sys.executable, "-c", code], text=True)
    page.assert_all_commands_ran()


def test_quick_start(tmp_path: Path) -> None:
    page = ManualPage("docs/quick-start.md", tmp_path)
    with run_dev_cluster(page, "liveshard dev"):
        *_, response, status, shards = map(page.run_command, page.commands[1:])
    assert [point["id"] for point in json.loads(response)["result"]["points"]] == [2]
    assert "Nodes:      3" in status and shards.count("books") == 6


def test_migration(tmp_path: Path, cluster: SecureCluster) -> None:
    """A second liveshard cluster is the source."""
    page = ManualPage("docs/migration.md", tmp_path)
    with run_dev_cluster(ManualPage("docs/quick-start.md", tmp_path), "liveshard dev") as source:
        create_products(source, 1)
        page.environment = cluster.page.environment | {"LIVESHARD_SOURCE_URL": str(source.base_url)}
        assert "100 missing" in page.run_command("liveshard migrate products --shards 12 --dry-run")
        assert "100 missing" in page.run_command("liveshard migrate products --shards 12")
        source.post("/collections/products/points/delete", json={"points": [7]}).raise_for_status()
        assert "1 extra" in page.run_command("liveshard migrate products --update")
        assert "are equal" in page.run_command("liveshard migrate products --verify")
        cluster.connect_http(1).delete("/collections/products").raise_for_status()
        assert "99 missing" in page.run_command("liveshard migrate products --keep-lock")
        update = {"points": [8], "payload": {"updated_at": "2027-01-10T09:00:00Z"}}
        source.post("/collections/products/points/payload", json=update).raise_for_status()
        assert "1 changed" in page.run_command("liveshard migrate products --update --keep-lock")
        assert "is unlocked" in page.run_command("liveshard migrate products --unlock --accept")
    assert count_points(cluster.connect_http(1), "products") == POINT_COUNT - 1
    page.assert_all_commands_ran()


def check_transfer_control(cluster: SecureCluster, http: httpx.Client) -> None:
    page = cluster.page
    throttle = {"throttle_transfers": {"bytes_per_second": 1}}
    for operation in [throttle, {"rebalance": {}}]:
        http.post("/cluster/operations", json=operation).raise_for_status()
    transfers = fetch_result(http, "/cluster/overview")["transfers"]
    page.replacements["17 18"] = " ".join(str(transfer["transfer_id"]) for transfer in transfers)
    assert "products" in page.run_command("liveshard transfers")
    assert f"Cancelled {len(transfers)}" in page.run_command("liveshard transfers cancel")
    for arguments in ["throttle 50MiB", "throttle off", "watch"]:
        page.run_command(f"liveshard transfers {arguments}")


def check_rebalance_and_drain(cluster: SecureCluster) -> None:
    for command, expected_node_count in [
        ("liveshard rebalance --dry-run", 3),
        ("liveshard rebalance", 5),
        ("liveshard drain 4 5 --dry-run", 5),
        ("liveshard drain 4 5", 3),
        ("liveshard drain 4 5 --remove", 3),
    ]:
        cluster.page.run_command(command)
        used_nodes = [node for node in cluster.fetch_nodes() if node["replica_count"]]
        assert len(used_nodes) == expected_node_count, command
    for index in (3, 4):
        assert cluster.processes[index].wait(TIMEOUT_SECONDS) == 3


def check_reboot(cluster: SecureCluster) -> None:
    index = cluster.find_node_index(3)
    log_path = cluster.directory / f"node-{index}.log"
    cluster.page.run_command("liveshard maintenance start 3")
    cluster.stop_node(index)
    log_path.unlink()
    upsert_products(cluster.connect_http(0))
    cluster.start_node(index)
    cluster.wait_until_ready()
    cluster.page.run_command("liveshard maintenance end 3")
    assert "staged the checkpoint" not in log_path.read_text()


def check_rack_replacement(cluster: SecureCluster) -> None:
    cluster.add_nodes("d")
    cluster.page.run_command("liveshard replace-rack c d")
    replaced_process = cluster.processes[2]
    cluster.page.run_command("liveshard replace-rack c d --remove")
    assert replaced_process.wait(TIMEOUT_SECONDS) == 3
    assert sorted(node["rack"] for node in cluster.fetch_nodes()) == ["a", "b", "d"]


def check_forced_removal(cluster: SecureCluster) -> None:
    cluster.add_nodes("e")
    [peer_id] = [node["peer_id"] for node in cluster.fetch_nodes() if node["rack"] == "e"]
    cluster.stop_node(cluster.find_node_index(peer_id))
    wait_until(lambda: not all(node["is_reachable"] for node in cluster.fetch_nodes()))
    cluster.page.replacements["remove 4"] = f"remove {peer_id}"
    cluster.page.run_command("liveshard remove 4 --force")
    wait_until(lambda: all(node["peer_id"] != peer_id for node in cluster.fetch_nodes()))


def check_backup_commands(page: ManualPage, http: httpx.Client) -> None:
    assert "Would upload" in page.run_command("liveshard backup create products --dry-run")
    page.run_command("liveshard backup create products")
    [backup] = fetch_result(http, "/backups")
    page.replacements["NAME"] = backup["name"]
    assert backup["name"] in page.run_command("liveshard backup list")
    page.run_command("liveshard backup verify")
    page.run_command("liveshard restore NAME products_restored --dry-run")
    page.run_command("liveshard restore NAME products_restored")
    page.run_command("liveshard backup delete")
    assert count_points(http, "products_restored") == POINT_COUNT


def test_operations(cluster: SecureCluster) -> None:
    page, http = cluster.page, cluster.connect_http(0)
    create_products(http, 5)
    page.replacements["[COLLECTION]"] = "products"
    assert "Shards:     5" in page.run_command("liveshard status")
    assert page.run_command("liveshard nodes").count(" up") == 3
    assert page.run_command("liveshard shards").count("products") == 5
    cluster.add_nodes("x", "y")
    check_transfer_control(cluster, http)
    check_rebalance_and_drain(cluster)
    check_reboot(cluster)
    check_rack_replacement(cluster)
    check_backup_commands(page, http)
    check_forced_removal(cluster)
    page.assert_all_commands_ran()


def test_backups(tmp_path: Path) -> None:
    """The S3 form of `--backup-store` is in `crates/liveshard/tests/backups`."""
    page, port = ManualPage("docs/backups.md", tmp_path), find_base_port()
    page.replacements["/mnt/shared/"] = ""
    for offset, name in enumerate(PORT_NAMES):
        page.environment[f"LIVESHARD_{name.upper()}_ADDR"] = f"127.0.0.1:{port + offset}"
    command = "liveshard serve --data-dir data --bootstrap --backup-store /"
    with run_server(page, command, port) as http:
        create_products(http, 2)
        response = page.run_command("curl -X POST localhost:6333/collections")
        page.replacements["NAME"] = json.loads(response)["result"]["name"]
        page.run_command("curl -X POST localhost:6333/backups")
        assert count_points(http, "products_restored") == POINT_COUNT


def test_point_in_time_restore(cluster: SecureCluster) -> None:
    page = ManualPage("docs/point-in-time-restore.md", cluster.page.working_directory)
    page.environment, http = cluster.page.environment, cluster.connect_http(0)
    create_products(http, 2)
    page.run_command("liveshard backup schedule")
    page.replacements["TIME"] = datetime.now(UTC).isoformat()
    http.post("/collections/products/points/delete", json={"filter": {}}).raise_for_status()
    assert "Window:" in page.run_command("liveshard status")
    for command in page.commands[1:5]:
        page.run_command(command)
    assert count_points(http, "products_restored") == POINT_COUNT
    assert count_points(http, "products") == 0
    page.assert_all_commands_ran()


def test_repair_of_a_bad_feed_keeps_large_integers(tmp_path: Path) -> None:
    page, port = ManualPage("docs/backups.md", tmp_path), find_base_port()
    page.replacements["/mnt/shared/"] = ""
    for offset, name in enumerate(PORT_NAMES):
        page.environment[f"LIVESHARD_{name.upper()}_ADDR"] = f"127.0.0.1:{port + offset}"
    blocks = ManualPage("docs/runbooks.md", tmp_path).list_blocks("sh")
    [repair_command] = [block for block in blocks if "products_restored" in block]
    point = {"id": 11400714819323198485, "vector": [1, 1], "payload": {"seller": 2**53 + 1}}
    command = "liveshard serve --data-dir data --bootstrap --backup-store /"
    with run_server(page, command, port) as http:
        for name, payload in [("products", {}), ("products_restored", point["payload"])]:
            body = {"vectors": {"size": 2, "distance": "Dot"}}
            http.put(f"/collections/{name}", json=body).raise_for_status()
            body = {"points": [point | {"payload": payload}]}
            http.put(f"/collections/{name}/points", json=body).raise_for_status()
        repair_command = repair_command.replace("[5, 6]", f"[{point['id']}]")
        subprocess.run(["bash", "-c", repair_command], env=page.environment, check=True)
        body = {"with_payload": True, "with_vector": True}
        response = http.post("/collections/products/points/scroll", json=body).raise_for_status()
    assert response.json()["result"]["points"] == [point]


def test_splits(tmp_path: Path, cluster: SecureCluster) -> None:
    page, http = ManualPage("docs/splits.md", tmp_path), cluster.connect_http(0)
    page.environment = cluster.page.environment
    create_products(http, 5)
    assert "Would split" in page.run_command("liveshard split products --shards 10 --dry-run")
    # A stopped node keeps the split undecided.
    cluster.stop_node(2)
    http.post("/collections/products/split", json={"shard_number": 15}).raise_for_status()
    assert "products from 5 into 15 shards: preparing" in page.run_command("liveshard status")
    page.run_command("liveshard split products --cancel")
    assert fetch_result(http, "/collections/products/split")["state"] == "cancelled"
    cluster.start_node(2)
    cluster.wait_until_ready()
    assert "from 5 into 10 shards" in page.run_command("liveshard split products --shards 10")
    assert fetch_result(http, "/collections/products/cluster")["shard_count"] == 10
    assert count_points(http, "products") == POINT_COUNT


def test_recovery(tmp_path: Path, cluster: SecureCluster) -> None:
    page, http = ManualPage("docs/recovery.md", tmp_path), cluster.connect_http(0)
    page.environment = cluster.page.environment
    page.replacements["http://127.0.0.1:6333"] = cluster.get_url(0)
    create_products(http, 1)
    wait_until(lambda: all(node["is_metadata_voter"] for node in cluster.fetch_nodes()))
    cluster.stop_node(2)
    # The majority of this write includes node 0.
    upsert_products(http)
    cluster.stop_node(1)
    wait_until(lambda: sum(node["is_reachable"] for node in cluster.fetch_nodes()) == 1)
    assert "Unavailable" in cluster.page.run_command("liveshard status", expected_status=3)
    for group in ["metadata --url", "shard products"]:
        assert "Recovered from peer 1" in page.run_command(f"liveshard recover {group}")
    assert count_points(http, "products") == POINT_COUNT


def test_configuration_lists_every_setting() -> None:
    help_text = subprocess.check_output([BINARY_PATH, "serve", "--help"], text=True)
    settings = {name.lower() for name in re.findall(r"env:\s+LIVESHARD_(\w+)", help_text)}
    text = (REPOSITORY_ROOT / "docs/configuration.md").read_text()
    key_cells = re.findall(r"^\| (`[^|]+)\|[^|\n]+\|[^|\n]+\|", text, re.MULTILINE)
    assert set(re.findall(r"\w+", " ".join(key_cells))) == settings - {"config"}


def test_links_lead_to_files_and_headings() -> None:
    for path in [*REPOSITORY_ROOT.glob("*.md"), *REPOSITORY_ROOT.glob("docs/*.md")]:
        for target, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", path.read_text()):
            target_path = path.parent / target if target else path
            assert target_path.exists(), f"{path}: {target}"
            if anchor:
                headings = re.findall("^#+ (.*)", target_path.read_text().lower(), re.MULTILINE)
                anchors = [re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in headings]
                assert anchor in anchors, f"{path}: {target}#{anchor}"
