"""The creation of a collection must be refused before its replicas end the node.

The control has eight times the memory.
"""

from functools import partial

from harness import VECTOR_CONFIG, Cluster, limit_memory, poll_until, run_scenario

MEMORY_BYTES = 256 << 20
COLLECTION_COUNT, SHARD_COUNT = 120, 64


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(
        1, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES * (8 if is_control else 1))
    )
    config = {"vectors": VECTOR_CONFIG, "shard_number": SHARD_COUNT}
    for index in range(COLLECTION_COUNT):
        if node.send_request("PUT", f"/collections/tenant{index}", config, 60).status != 200:
            break
    if poll_until(lambda: not node.is_running(), 5):
        return f"the node exited with {node.get_exit_status()} at collection {index}"
    return None


if __name__ == "__main__":
    run_scenario(find_violation)
