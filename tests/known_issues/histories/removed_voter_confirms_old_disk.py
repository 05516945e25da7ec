"""A removed metadata voter confirms an old disk, and a shard without a replica on it loses writes.

The control keeps the current disk of the restarted voter.

The removal leaves two metadata voters. If the dying one has stored a newer stamp of the restarted
one, it rejects the old disk, and the group has lost its majority. That needs `recover metadata`.
"""

import signal
import time

from harness import (
    Cluster,
    Node,
    heal_network,
    poll_until,
    run_scenario,
    split_network,
    wait_until,
)

POINT_COUNT = 50


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(4, "--rebuild-delay=1h")
    (restarted, dying, removed), (lagging,) = cluster.partition_by_vote()
    removed_id = removed.get_peer_id()
    dying.create_collection("items", shard_number=1)

    def list_holder_ids() -> list[int]:
        overview = dying.fetch_result("GET", "/cluster/overview")
        return [] if overview["transfers"] else overview["shards"][0]["peer_ids"]

    if removed_id in list_holder_ids():
        (target_id,) = set(map(Node.get_peer_id, cluster.nodes)) - set(list_holder_ids())
        move = {"shard_id": 0, "from_peer_id": removed_id, "to_peer_id": target_id}
        dying.fetch_result("POST", "/collections/items/cluster", {"move_shard": move})
    expected_ids = set(map(Node.get_peer_id, (restarted, dying, lagging)))
    wait_until(lambda: set(list_holder_ids()) == expected_ids, 40, "the move completes")
    assert dying.try_upsert_ids("items", range(POINT_COUNT))
    time.sleep(4)

    restarted.stop_process(signal.SIGTERM)
    restarted.save_image()
    split_network([restarted, dying], [removed, lagging])
    time.sleep(2)
    restarted.start_process()
    time.sleep(4)
    print("removal:", dying.send_request("DELETE", f"/cluster/peer/{removed_id}?force=true"))
    new_ids = range(POINT_COUNT, 2 * POINT_COUNT)
    wait_until(lambda: dying.try_upsert_ids("items", new_ids), 40, "an upsert gets 200")
    assert dying.try_count_points("items") == 2 * POINT_COUNT

    dying.stop_process()
    restarted.stop_process()
    restarted.clear_boot_record()
    if not is_control:
        restarted.restore_image()
    heal_network()
    restarted.start_process()
    poll_until(lambda: lagging.try_count_points("items") is not None, 20)
    counts = [lagging.try_count_points("items")]
    print("count while one replica is down:", counts[0])
    if counts[0] is not None:
        print("upsert:", lagging.try_upsert_ids("items", [0]))

    dying.start_process()
    time.sleep(15)
    poll_until(lambda: lagging.try_count_points("items") is not None, 30)
    if "rejoining as a new node" in restarted.read_log():
        counts.append(lagging.try_count_points("items"))
        print("recovery:", dying.run_command("recover", "metadata", "--accept-data-loss"))
        poll_until(lambda: restarted.try_count_points("items") is not None, 60)
    for node in (restarted, dying, lagging):
        counts.append(node.try_count_points("items"))
        print(f"{node.name}:", counts[-1], node.send_request("GET", "/collections"))
    if any(count not in (None, 2 * POINT_COUNT) for count in counts):
        return f"counts are {counts} after {2 * POINT_COUNT} acknowledged points"
    if counts[-1] is None:
        return "the shard is unavailable after the return of all replicas"
    return None


if __name__ == "__main__":
    run_scenario(reproduce_bug)
