"""Each of six concurrent splits passes the space check alone, and upserts then get 507.

The control splits one collection.
"""

import shutil
import time

from harness import Cluster, log_message, mount_tmpfs, poll_until, run_program, run_scenario

from .split_steps import create_collection

COLLECTION_COUNT, POINT_COUNT = 6, 1000
DISK_MIB = 512
OBSERVATION_SECONDS = 30


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(
        1, prepare_node=lambda node: mount_tmpfs(cluster, node.data_directory, DISK_MIB)
    )
    names = [f"products_{index}" for index in range(COLLECTION_COUNT)]
    for name in names:
        create_collection(node, POINT_COUNT, name=name)
    # The checkpoints release the WAL after 10 s without a write.
    time.sleep(15)
    body = {"shard_number": 4}
    plan = node.fetch_result("POST", f"/collections/{names[0]}/split?dry_run=true", body)
    peer = plan["peers"][0]
    excess_bytes = max(peer["free_bytes"] - 3 * peer["required_bytes"] // 2, 1)
    run_program("fallocate", "--length", excess_bytes, node.data_directory / "other-data")
    for name in names[: 1 if is_control else None]:
        log_message(node.send_request("POST", f"/collections/{name}/split", body).status)

    def is_upsert_refused() -> bool:
        points = {"points": [{"id": POINT_COUNT, "vector": [1, 1]}]}
        return node.send_request("PUT", f"/collections/{names[0]}/points", points).status == 507

    if poll_until(is_upsert_refused, OBSERVATION_SECONDS):
        return f"an upsert gets 507 with {shutil.disk_usage(node.data_directory).free} bytes free"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
