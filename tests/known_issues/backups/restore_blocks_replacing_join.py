"""A restore that began during a drain keeps a node that has lost its disk from joining.

The control has no drain.
"""

import random
import shutil
import time

from harness import Cluster, poll_until, run_scenario


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    store_argument = f"--backup-store={cluster.directory / 'store'}"
    first, drained, emptied = cluster.start_nodes(3, store_argument)

    def throttle_transfers(bytes_per_second: int | None) -> None:
        body = {"throttle_transfers": {"bytes_per_second": bytes_per_second}}
        first.fetch_result("POST", "/cluster/operations", body)

    first.create_collection("products", shard_number=3, replication_factor=3)
    points = [
        {"id": point_id, "vector": [1, 2], "payload": {"text": random.randbytes(4000).hex()}}
        for point_id in range(1500)
    ]
    first.upsert_points("products", points)
    backup_name = first.fetch_result("POST", "/collections/products/backups")["name"]
    drain_path = f"/cluster/peer/{drained.fetch_result('GET', '/cluster')['peer_id']}/drain"
    throttle_transfers(300_000)
    if not is_control:
        first.send_request("PUT", drain_path)
    restore_path = f"/backups/{backup_name}/restore?wait=false"
    first.fetch_result("POST", restore_path, {"collection_name": "restored"})
    if not is_control:
        first.fetch_result("DELETE", drain_path)
    time.sleep(4)
    emptied.stop_process()
    shutil.rmtree(emptied.data_directory)
    emptied.clear_boot_record()
    throttle_transfers(None)
    emptied.start_process()
    if not poll_until(emptied.is_ready, 30):
        return f"the emptied node has not joined: {emptied.read_log_tail(1)}"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
