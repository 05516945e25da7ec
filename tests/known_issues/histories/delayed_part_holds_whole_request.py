"""A delayed part holds its whole multi-shard request, so writes to another collection get 429.

Small disks, a transfer rate and a memory limit scale the case down. All writers wait for their
responses. The control moves no replica.
"""

import os
import threading
import time
from collections import Counter

from harness import Cluster, JsonValue, Node, limit_memory, mount_tmpfs, run_scenario

POINT_COUNT = 2400
BATCH_POINT_COUNT = 40
SHARD_COUNT = 4
WRITER_COUNT = 140
WRITE_INTERVAL_SECONDS = 4
CLIENT_TIMEOUT_SECONDS = 900
MEMORY_LIMIT_BYTES = 1 << 30
DURATION_SECONDS = 130
FLAGS = ["--max-transfer-rate=500000"]


def limit_resources(node: Node) -> None:
    mount_tmpfs(node.cluster, node.data_directory, 256)
    limit_memory(node, MEMORY_LIMIT_BYTES)


def build_points(first_id: int, count: int) -> JsonValue:
    return {
        "points": [
            {"id": point_id, "vector": [1, 1], "payload": {"text": os.urandom(5000).hex()}}
            for point_id in range(first_id, first_id + count)
        ]
    }


def reproduce_refusals(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(4, *FLAGS, prepare_node=limit_resources)
    coordinator = cluster.nodes[0]
    for name, shard_count in (("items", SHARD_COUNT), ("other", 1)):
        coordinator.create_collection(name, shard_number=shard_count)
    for first_id in range(0, POINT_COUNT, BATCH_POINT_COUNT):
        body = build_points(first_id, BATCH_POINT_COUNT)
        coordinator.fetch_result("PUT", "/collections/items/points", body)
    coordinator.fetch_result("PUT", "/collections/other/points", build_points(0, 100))
    shards = coordinator.fetch_result("GET", "/cluster/overview")["shards"]
    shard = next(shard for shard in shards if shard["collection_name"] == "items")
    (target_id,) = {1, 2, 3, 4} - set(shard["peer_ids"])
    move = {
        "shard_id": shard["shard_id"],
        "from_peer_id": shard["peer_ids"][-1],
        "to_peer_id": target_id,
    }
    if not is_control:
        coordinator.fetch_result("POST", "/collections/items/cluster", {"move_shard": move})

    finished = threading.Event()
    writer_statuses: Counter[int] = Counter()

    def run_writer(index: int) -> None:
        delay_seconds = index * WRITE_INTERVAL_SECONDS / WRITER_COUNT
        while not finished.wait(delay_seconds):
            start_time = time.monotonic()
            body = build_points(index * BATCH_POINT_COUNT % POINT_COUNT, BATCH_POINT_COUNT)
            path = "/collections/items/points"
            writer_statuses[
                coordinator.send_request("PUT", path, body, CLIENT_TIMEOUT_SECONDS).status
            ] += 1
            delay_seconds = max(0, start_time + WRITE_INTERVAL_SECONDS - time.monotonic())

    for index in range(WRITER_COUNT):
        threading.Thread(target=run_writer, args=(index,), daemon=True).start()
    requests = [
        ("PUT", "/collections/other/points", build_points(0, 25)),
        ("POST", "/collections/other/points/query", {"query": [1, 1], "with_payload": True}),
        ("POST", "/collections/other/points/scroll", {"limit": 50}),
    ]
    failures: Counter[str] = Counter()
    start_time = time.monotonic()
    try:
        while (elapsed_seconds := time.monotonic() - start_time) < DURATION_SECONDS:
            for method, path, body in requests:
                status, response = coordinator.send_request(method, path, body, 5)
                if status == 429 and "memory budget" in str(response):
                    print(f"{elapsed_seconds:.0f} s: {path}: {status} {response}")
                    failures[f"{path}: {status}"] += 1
            status, overview = coordinator.send_request("GET", "/cluster/overview")
            has_ended = not is_control and status == 200 and not overview["result"]["transfers"]
            if failures.total() >= 6 or (elapsed_seconds > 20 and has_ended):
                break
            time.sleep(0.5)
    finally:
        finished.set()
    print(f"After {elapsed_seconds:.0f} s, the writers have got {dict(writer_statuses)}")
    print("Exit codes:", [node.get_exit_status() for node in cluster.nodes])
    return f"Requests to another collection failed: {dict(failures)}" if failures else None


if __name__ == "__main__":
    run_scenario(reproduce_refusals)
