"""A shard whose replicas are corrupt, lagging, and intact but stopped."""

import os
import signal
import time
from pathlib import Path

from harness import Cluster, Node, overwrite_bytes, poll_until, wait_until

POINT_COUNT = 200
MARKER = "corruptible-payload-"
FLAGS = ["--rebuild-delay=1h"]


def count_readable_points(node: Node) -> int | None:
    body = {"ids": list(range(POINT_COUNT)), "with_payload": True, "with_vector": True}
    status, response = node.send_request("POST", "/collections/items/points", body, 8)
    if status != 200:
        print(status, str(response)[:250])
        time.sleep(3)
    return len(response["result"]) if status == 200 else None


def list_record_files(directory: Path) -> list[Path]:
    paths = directory.rglob("*")
    return [path for path in paths if path.is_file() and MARKER.encode() in path.read_bytes()]


def damage_other_replicas(cluster: Cluster, is_reboot: bool) -> int:
    """Makes the first node corrupt and the second lag. Returns the peer id of the stopped third."""
    corrupt, lagging, intact = cluster.start_nodes_concurrently(3, *FLAGS)
    corrupt.create_collection("items", shard_number=1)
    intact_id = intact.get_peer_id()
    time.sleep(3)
    lagging.stop_process()
    time.sleep(7)
    points = [
        {"id": index, "vector": [index, 1], "payload": {"text": MARKER + os.urandom(500).hex()}}
        for index in range(POINT_COUNT)
    ]
    corrupt.fetch_result("PUT", "/collections/items/points?wait=true", {"points": points})
    # These writes exceed the log that is retained for the lagging replica.
    filler = [{"id": 10**6, "vector": [0, 1], "payload": {"text": os.urandom(2**19).hex()}}]
    for _ in range(300):
        corrupt.fetch_result("PUT", "/collections/items/points?wait=true", {"points": filler})
    time.sleep(4)
    corrupt.stop_process(signal.SIGTERM)
    intact.stop_process()
    record_paths = list_record_files(corrupt.data_directory / "replicas")
    assert record_paths
    for path in record_paths:
        overwrite_bytes(path, path.read_bytes().find(MARKER.encode()) + 100, b"\xff" * 16)
    cluster.serve_arguments = [*FLAGS, "--scrub-interval=2s"]
    for node in (corrupt, lagging):
        if is_reboot:
            node.clear_boot_record()
        node.start_process()
    wait_until(lambda: list(corrupt.data_directory.rglob("*.suspect")), 40, "the scrub")
    time.sleep(3)
    print(corrupt.fetch_result("GET", "/cluster/overview")["shards"])

    return intact_id


def check_intact_copy_returns(cluster: Cluster, intact_id: int) -> str | None:
    corrupt, _, intact = cluster.nodes
    intact.log_path.write_text("")
    intact.start_process()
    if poll_until(lambda: count_readable_points(corrupt) == POINT_COUNT, 30):
        return None
    print(corrupt.fetch_result("GET", "/cluster/overview")["shards"])
    print("intact files:", list_record_files(intact.data_directory))
    print(f"exit code of peer {intact_id}: {intact.get_exit_status()}")
    print(intact.read_log_tail(20))
    return f"acknowledged points are unreadable, and peer {intact_id} cannot return with them"
