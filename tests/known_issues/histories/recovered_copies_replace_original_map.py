"""The original cluster adopts the map that `recover metadata` has created on copies of two of its nodes.

The control runs the same steps, but keeps the copies isolated.
"""

import time

from harness import Cluster, heal_network, poll_until, run_scenario, split_network

from .metadata_recovery import copy_running_node, recover_metadata

NODE_COUNT = 4
POINT_COUNT = 50


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    originals = cluster.start_nodes_concurrently(NODE_COUNT, "--rebuild-delay=1h")
    for node in originals:
        node.join_nodes = originals
    (first, second, third), (non_voter,) = cluster.partition_by_vote()
    first.create_collection("items", shard_number=4)
    assert first.try_upsert_ids("items", range(POINT_COUNT))
    time.sleep(4)
    copies = [copy_running_node(third), copy_running_node(non_voter)]
    split_network(originals, copies)
    time.sleep(2)
    for copy in copies:
        # The copies find each other through `--join`.
        copy.start_process()
    time.sleep(8)
    recover_metadata(copies[0])
    time.sleep(8)
    print("peers of the copies:", list(copies[0].fetch_result("GET", "/cluster")["peers"]))
    first.create_collection("later", shard_number=4)
    assert first.try_upsert_ids("later", range(POINT_COUNT))

    copies[1].stop_process()
    if not is_control:
        heal_network()
    time.sleep(5)
    third.stop_process()
    time.sleep(15)
    third.start_process()
    time.sleep(10)
    poll_until(lambda: first.try_count_points("later") == POINT_COUNT, 20)
    exit_codes = [node.get_exit_status() for node in originals]
    counts = [node.try_count_points("later") for node in originals]
    if counts == [POINT_COUNT] * NODE_COUNT:
        return None
    for node in [first, second, third, non_voter]:
        print(node.read_log_tail(5))
    for node in originals:
        print(f"{node.name}:", node.send_request("GET", "/collections"))
    return f"the originals have exit codes {exit_codes} and counts {counts} of {POINT_COUNT}"


if __name__ == "__main__":
    run_scenario(reproduce_bug)
