"""A removed metadata voter confirms an old disk, and a shard without a replica on it loses writes.

The control keeps the current disk of the restarted voter.
"""

from __future__ import annotations

import time

from cluster import Cluster, run_reproduction, wait_until
from steps import (
    VECTOR_CONFIG,
    count_points,
    get_peer_id,
    partition_by_vote,
    poll_until,
    restore_image,
    save_image,
    split_network,
    stop_process,
    upsert_points,
)

POINT_COUNT = 50


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 4, ["--shutdown-delay=0s", "--rebuild-delay=1h"]) as cluster:
        (restarted, dying, removed), (lagging,) = partition_by_vote(cluster)
        removed_id = get_peer_id(removed)
        dying.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 1})

        def list_holder_ids() -> list[int]:
            overview = dying.get_result("GET", "/cluster/overview")
            return [] if overview["transfers"] else overview["shards"][0]["peer_ids"]

        if removed_id in list_holder_ids():
            (target_id,) = set(map(get_peer_id, cluster.nodes)) - set(list_holder_ids())
            move = {"shard_id": 0, "from_peer_id": removed_id, "to_peer_id": target_id}
            dying.get_result("POST", "/collections/items/cluster", {"move_shard": move})
        expected_ids = set(map(get_peer_id, (restarted, dying, lagging)))
        wait_until(lambda: set(list_holder_ids()) == expected_ids, 40, "the move completes")
        assert upsert_points(dying, "items", range(POINT_COUNT)) == 200
        time.sleep(4)

        stop_process(restarted)
        save_image(restarted)
        split_network(cluster, [restarted, dying], [removed, lagging])
        cluster.start_node(restarted)
        time.sleep(4)
        print("removal:", dying.send_request("DELETE", f"/cluster/peer/{removed_id}?force=true"))
        new_ids = range(POINT_COUNT, 2 * POINT_COUNT)
        wait_until(lambda: upsert_points(dying, "items", new_ids) == 200, 40, "an upsert gets 200")
        assert count_points(dying, "items") == 2 * POINT_COUNT

        dying.kill_process()
        restarted.kill_process()
        restarted.delete_boot_record()
        if not is_control:
            restore_image(restarted)
        cluster.set_blocked_links([])
        cluster.start_node(restarted)
        poll_until(lambda: count_points(lagging, "items") is not None, 20)
        counts = [count_points(lagging, "items")]
        print("count while one replica is down:", counts[0])
        if counts[0] is not None:
            print("upsert:", upsert_points(lagging, "items", [0]))

        cluster.start_node(dying)
        time.sleep(15)
        poll_until(lambda: count_points(lagging, "items") is not None, 30)
        for node in (restarted, dying, lagging):
            counts.append(count_points(node, "items"))
            print(f"node {node.index}:", counts[-1], node.send_request("GET", "/collections"))
        if any(count not in (None, 2 * POINT_COUNT) for count in counts):
            return f"counts are {counts} after {2 * POINT_COUNT} acknowledged points"
        if counts[-1] is None:
            raise TimeoutError("The shard is unavailable after the return of all replicas")
        return None


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
