"""With all disks full, no replica can be dropped to free space, although every replica has every write."""

from __future__ import annotations

import os
import time

from cluster_harness import Cluster, log_message, poll_until, run_script


def check_drop(binary: str, is_control: bool) -> str | None:
    with Cluster(binary) as cluster:
        nodes = [cluster.add_node(disk_mib=400) for _ in range(3)]
        cluster.wait_for_voters()
        coordinator = nodes[0]
        coordinator.create_collection("products", shard_count=3, replication_factor=3)
        coordinator.load_points("products", 3000, payload_bytes=20_000)
        time.sleep(2)
        # The control is below the reserve, but above a quarter of it.
        free_bytes = (30 if is_control else 7) << 20
        # A node frees its WAL after the first round.
        for round_index in range(4):
            for node in nodes:
                usage = os.statvfs(node.data_directory)
                byte_count = max(1, usage.f_bavail * usage.f_frsize - free_bytes)
                with (node.data_directory.parent / f"filler{round_index}").open("wb") as filler:
                    os.posix_fallocate(filler.fileno(), 0, byte_count)
            time.sleep(3)
        log_message(coordinator.run_command("shards")[1])
        log_message(coordinator.change_shard("products", "drop_replica", 0, peer_id=3))
        body = {"params": {"replication_factor": 2}}
        coordinator.get_result("PATCH", "/collections/products", body)
        if poll_until(lambda: max(map(len, coordinator.get_placement("products"))) == 2, 25):
            return None
        log_message(coordinator.run_command("status")[1])
        return "replication_factor 2 was accepted, but no replica was dropped in 25 s"


if __name__ == "__main__":
    run_script(check_drop)
