"""With light writes, each new shard keeps the size of its parent, so a further split requires
several times the disk space. The control does not write.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Node, poll_until, run_scenario

from .split_steps import (
    COLLECTION,
    PAYLOAD_BYTES,
    create_collection,
    start_split,
    wait_for_split,
)

POINT_COUNT = 2000
MAX_REQUIRED_BYTES = 2 * POINT_COUNT * PAYLOAD_BYTES
RELEASE_TIMEOUT_SECONDS = 60


def get_required_bytes(node: Node) -> int:
    plan = node.fetch_result("POST", f"{COLLECTION}/split?dry_run=true", {"shard_number": 8})
    return int(plan["peers"][0]["required_bytes"])


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1)
    create_collection(node, POINT_COUNT)

    def write_points() -> None:
        if not is_control:
            node.try_upsert_ids("products", range(POINT_COUNT, POINT_COUNT + 40))
        time.sleep(1)

    def is_space_released() -> bool:
        write_points()
        return get_required_bytes(node) < MAX_REQUIRED_BYTES

    start_split(node, 4)
    with ThreadPoolExecutor(1) as executor:
        split = executor.submit(wait_for_split, node)
        while not split.done():
            write_points()
        split.result()
    if poll_until(is_space_released, RELEASE_TIMEOUT_SECONDS):
        return None
    return (
        f"{RELEASE_TIMEOUT_SECONDS} s after the split, another requires "
        f"{get_required_bytes(node)} bytes, expected under {MAX_REQUIRED_BYTES}"
    )


if __name__ == "__main__":
    run_scenario(check_promise)
