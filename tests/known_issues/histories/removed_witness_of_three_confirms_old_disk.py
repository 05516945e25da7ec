"""The removed witness of a former cluster of three confirms an old disk, and writes are lost.

The control takes the image after a crash instead of an orderly stop, so it has no witnessed stop.
"""

import signal
import time

from harness import Cluster, Node, heal_network, poll_until, run_scenario, split_network, wait_until

POINT_COUNT = 50


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    restarted, returning, witness = cluster.start_nodes_concurrently(3, "--rebuild-delay=3s")
    witness_id = witness.get_peer_id()
    replacement = cluster.create_node()
    members = [restarted, returning, replacement]
    restarted.create_collection("items", shard_number=1)
    assert restarted.try_upsert_ids("items", range(POINT_COUNT))
    time.sleep(4)

    returning.stop_process()
    time.sleep(8)
    if is_control:
        restarted.stop_process()
    else:
        restarted.stop_process(signal.SIGTERM)
    restarted.save_image()

    split_network(members, [witness])
    time.sleep(2)
    returning.start_process()
    restarted.start_process()
    time.sleep(6)
    returning.fetch_result("DELETE", f"/cluster/peer/{witness_id}?force=true")
    replacement.start_process()
    wait_until(replacement.is_ready, 40, "the replacement is ready")

    def is_rebuilt() -> bool:
        overview = returning.fetch_result("GET", "/cluster/overview")
        holder_ids = set(overview["shards"][0]["peer_ids"])
        return not overview["transfers"] and holder_ids == set(map(Node.get_peer_id, members))

    wait_until(is_rebuilt, 60, "the rebuild completes")
    new_ids = range(POINT_COUNT, 2 * POINT_COUNT)
    wait_until(lambda: returning.try_upsert_ids("items", new_ids), 30, "an upsert gets 200")
    time.sleep(4)

    restarted.stop_process()
    restarted.clear_boot_record()
    restarted.restore_image()
    split_network([restarted, witness], [returning, replacement])
    time.sleep(2)
    restarted.start_process()
    poll_until(lambda: restarted.try_count_points("items") is not None, 20)
    minority_count = restarted.try_count_points("items")
    is_acknowledged = restarted.try_upsert_ids("items", range(2 * POINT_COUNT, 3 * POINT_COUNT))

    heal_network()
    time.sleep(15)
    final_count = returning.try_count_points("items")
    print("exit codes:", [node.get_exit_status() for node in cluster.nodes])
    if minority_count is None and not is_acknowledged:
        assert final_count == 2 * POINT_COUNT
        return None
    print(restarted.read_log_tail(8))
    return (
        f"the minority counts {minority_count} of {2 * POINT_COUNT} points, an upsert of "
        f"{POINT_COUNT} more is {'acknowledged' if is_acknowledged else 'refused'} there, and the final count is {final_count}"
    )


if __name__ == "__main__":
    run_scenario(reproduce_bug)
