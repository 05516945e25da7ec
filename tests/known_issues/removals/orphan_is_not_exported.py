"""`export-orphan` and a restore must return the checkpointed and the logged writes of an orphan.

One orphan is of a recovered map, with an exported log. The others are of rejoined nodes, with a
corrupt WAL; one of them is of cluster version 3. The control exports nothing.
"""

import re
import time
from pathlib import Path

from harness import (
    VECTOR_CONFIG,
    Cluster,
    JsonValue,
    Node,
    log_message,
    overwrite_bytes,
    run_scenario,
    wait_until,
)

CONFIG = VECTOR_CONFIG | {"shard_number": 2, "replication_factor": 2}
SCROLL = {"limit": 10_000, "with_payload": True, "with_vector": True}


def create_points(ids: range, value: int) -> list[JsonValue]:
    return [{"id": id_, "vector": [id_, value], "payload": {"value": value}} for id_ in ids]


def write_collection(node: Node) -> list[JsonValue]:
    node.fetch_result("PUT", "/collections/c", CONFIG)
    node.upsert_points("c", create_points(range(300), 1))
    node.fetch_result("POST", "/collections/c/snapshots")
    node.upsert_points("c", create_points(range(250, 400), 2))
    node.fetch_result("POST", "/collections/c/points/delete?wait=true", {"points": [*range(20)]})
    return list(node.fetch_result("POST", "/collections/c/points/scroll", SCROLL)["points"])


def recover_group(node: Node, *arguments: str) -> None:
    command = ["recover", *arguments, "--accept-data-loss"]
    wait_until(lambda: node.run_command(*command).exit_status == 0, 60, f"{command} succeeds")


def lose_by_recovery(cluster: Cluster, *serve_arguments: str) -> tuple[Node, list[JsonValue]]:
    founder, node = cluster.start_nodes(2, *serve_arguments)
    points = write_collection(founder)
    node.stop_process()
    founder.stop_process()
    overwrite_bytes(node.data_directory / "shard-map", 20)
    node.start_process()
    recover_group(node, "metadata")
    return node, points


def lose_by_rejoin(cluster: Cluster, *serve_arguments: str) -> tuple[Node, list[JsonValue]]:
    node, peer, survivor = cluster.start_nodes(3, *serve_arguments)
    time.sleep(3)
    survivor.stop_process()
    time.sleep(5)
    points = write_collection(node)
    node.fetch_result("PUT", "/collections/damaged", CONFIG)
    for text in ["damaged entry", "later entry"]:
        node.upsert_points("damaged", [{"id": 0, "vector": [0, 0], "payload": {"text": text}}])
    node.stop_process()
    peer.stop_process()
    for path in node.data_directory.glob("wal/*"):
        # The entry of an only replica also has a mirror.
        for match in re.finditer(b"damaged entry", path.read_bytes()):
            overwrite_bytes(path, match.start())
    survivor.start_process()
    recover_group(survivor, "metadata")
    node.start_process("--rejoin-if-wal-corrupt")
    node.wait_until_ready()
    return node, points


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def restore_orphans(cluster: Cluster, node: Node, has_origins: bool) -> str | None:
    directory = node.data_directory / "orphaned"
    wait_until(lambda: len([*directory.rglob("manifest")]) >= 2, 60, "the orphans exist")
    wait_until(lambda: not any(node.data_directory.glob("origins/*")), 60, "they have logs")
    original_files = read_files(directory)
    node.fetch_result("PUT", "/collections/restored", CONFIG)
    manifests = sorted(directory.rglob("manifest"), key=lambda path: int(path.parent.name))
    for shard_id, manifest in enumerate(manifests[:2]):
        archive = cluster.directory / f"{node.name}-{shard_id}.snapshot"
        command = ["export-orphan", str(manifest.parent), f"--output={archive}"]
        layout = ["--shard-number=2", f"--shard-id={shard_id}"]
        for arguments, expected_status, expected_text in [
            (["--shard-number=2", f"--shard-id={1 - shard_id}"], 1, "belong"),
            ([] if has_origins else layout, 0, f"Exported shard {shard_id} of 2"),
            (layout, 1, "already exists"),
        ]:
            status, output = cluster.run_command(*command, *arguments)
            log_message(output.split("Stack backtrace")[0])
            if status != expected_status or expected_text not in output:
                return f"{command + arguments} exited with {status}: {output}"
        path = f"/collections/restored/shards/{shard_id}/snapshots/upload"
        node.fetch_result("POST", path, files={"snapshot": archive.read_bytes()})
    return None if read_files(directory) == original_files else "the export modified orphaned/"


def check_exports(cluster: Cluster, is_control: bool) -> str | None:
    for lose_collection, version in [
        (lose_by_recovery, 4),
        (lose_by_rejoin, 4),
        (lose_by_rejoin, 3),
    ]:
        node, expected_points = lose_collection(cluster, f"--max-cluster-version={version}")
        if not is_control:
            if violation := restore_orphans(cluster, node, has_origins=version >= 4):
                return violation
            result = node.fetch_result("POST", "/collections/restored/points/scroll", SCROLL)
            if result["points"] != expected_points:
                return f"the restored points differ after {lose_collection.__name__}"
        cluster.stop_nodes()
    return None


if __name__ == "__main__":
    run_scenario(check_exports)
