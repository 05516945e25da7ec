"""A rebuild cycles through the full nodes of its rack, although another rack has an empty node.

The control gives all nodes enough memory.
"""

import time

from harness import (
    Cluster,
    JsonValue,
    Node,
    SetupError,
    limit_memory,
    log_message,
    poll_until,
    run_scenario,
    wait_until,
)

LARGE_BYTES, SMALL_BYTES = 2048 << 20, 256 << 20
# An attempt takes about 6 s, and the backoff of a target at most 64 s.
SMALL_NODE_COUNT = 14
POINT_COUNT, VALUE_COUNT = 400_000, 30
REBUILD_TIMEOUT_SECONDS = 180
OBSERVATION_SECONDS = 30
# The planner assumes that a node has memory if its report is late.
MAX_TRANSFER_COUNT = 3


def create_point(point_id: int) -> JsonValue:
    values = list(range(point_id * VALUE_COUNT, (point_id + 1) * VALUE_COUNT))
    return {"id": point_id, "vector": [point_id % 97, point_id % 89], "payload": {"v": values}}


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    def set_memory_limit(node: Node) -> None:
        is_small = node.rack == "c" and node.number > 3 and not is_control
        limit_memory(node, SMALL_BYTES if is_small else LARGE_BYTES)

    racks = "abc" + "c" * SMALL_NODE_COUNT + "a"
    founder, _, failed_node, *_ = cluster.start_nodes(
        len(racks), "--rebuild-delay=15s", racks=racks, prepare_node=set_memory_limit
    )
    founder.create_collection("products", shard_number=1)
    index = {"field_name": "v", "field_schema": "integer"}
    founder.fetch_result("PUT", "/collections/products/index", index)
    for first_id in range(0, POINT_COUNT, 1000):
        founder.upsert_points("products", list(map(create_point, range(first_id, first_id + 1000))))
    # An idle replica writes a checkpoint after 10 s, and its estimate comes from those files.
    time.sleep(15)
    wait_until(founder.is_cluster_healthy, 60, "a healthy cluster")
    peer_ids = founder.fetch_result("GET", "/cluster/overview")["shards"][0]["peer_ids"]
    if sorted(peer_ids) != [1, 2, 3]:
        raise SetupError(f"the replicas are on peers {peer_ids}, expected 1, 2 and 3")
    failed_node.stop_process()
    transfer_ids: set[int] = set()

    def is_rebuilt() -> bool:
        """The shard stays `degraded` on the large node, because rack a then has its majority."""
        if (overview := founder.try_fetch_overview()) is None:
            return False
        transfer_ids.update(transfer["transfer_id"] for transfer in overview["transfers"])
        shard = overview["shards"][0]
        return (
            len(shard["peer_ids"]) == 3
            and failed_node.number not in shard["peer_ids"]
            and not shard["impaired_replicas"]
            and not overview["transfers"]
        )

    if not poll_until(is_rebuilt, REBUILD_TIMEOUT_SECONDS):
        return f"{len(transfer_ids)} transfers in {REBUILD_TIMEOUT_SECONDS} s rebuilt no replica"
    # A repair of the racks must not cycle through the small nodes either.
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        is_rebuilt()
        time.sleep(0.2)
    log_message(f"the transfers were {sorted(transfer_ids)}")
    if len(transfer_ids) > MAX_TRANSFER_COUNT:
        return f"{len(transfer_ids)} transfers started, expected at most {MAX_TRANSFER_COUNT}"
    point_count = founder.count_points("products")
    return None if point_count == POINT_COUNT else f"{point_count} of {POINT_COUNT} points remain"


if __name__ == "__main__":
    run_scenario(check_promise)
