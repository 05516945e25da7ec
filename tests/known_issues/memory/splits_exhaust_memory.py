"""Splits of empty collections into many shards end a node, instead of being refused or cancelled.

The control creates the collections with that shard count.
"""

from functools import partial

from harness import VECTOR_CONFIG, Cluster, limit_memory, poll_until, run_scenario

MEMORY_BYTES = 384 << 20
COLLECTION_COUNT, SHARD_COUNT = 4, 4096


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES))
    paths = [f"/collections/tenant{index}" for index in range(COLLECTION_COUNT)]
    config = {"vectors": VECTOR_CONFIG, "shard_number": SHARD_COUNT if is_control else 1}
    for path in paths:
        node.send_request("PUT", path, config, 30)
    for path in [] if is_control else paths:
        node.send_request("POST", f"{path}/split", {"shard_number": SHARD_COUNT}, 30)
    if poll_until(lambda: not node.is_running(), 20):
        return f"the node exited with {node.get_exit_status()}"
    return None


if __name__ == "__main__":
    run_scenario(find_violation)
