"""A node that missed one large write in each of many shards exhausts its memory at every start."""

import time

from local_cluster import Cluster, run_check, wait_until

MEMORY_BYTES = 512 << 20
POINT_COUNT = 125
START_COUNT = 3


def find_violation(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, memory_bytes=MEMORY_BYTES) as cluster:
        coordinator, _, follower = cluster.nodes
        config = {
            "vectors": {"size": 2, "distance": "Dot"},
            "shard_number": 8 if is_control else 256,
        }
        coordinator.require_result("PUT", "/collections/c", config)
        time.sleep(3)
        points = [{"id": index, "vector": [1, 2]} for index in range(2_000)]
        coordinator.require_result("PUT", "/collections/c/points", {"points": points})
        follower.kill_process()
        time.sleep(5)
        for index in range(POINT_COUNT):
            point = {"id": index, "vector": [1, 2], "payload": {"text": "x" * 4_000_000}}
            coordinator.require_result("PUT", "/collections/c/points", {"points": [point]})

        exit_statuses = []
        for _ in range(START_COUNT):
            follower.start_process()
            if not wait_until(lambda: not follower.is_running(), 15):
                print(
                    f"exit statuses {exit_statuses}, then a peak of {follower.get_memory_mib()} MiB"
                )
                break
            exit_statuses.append(follower.process.poll())
        return f"exit statuses of consecutive starts: {exit_statuses}" if exit_statuses else None


if __name__ == "__main__":
    run_check(find_violation)
