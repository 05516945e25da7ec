"""The original cluster adopts the recovered map of a copy, through a node that has joined that copy.

The control runs the same steps, but stops the added node before the isolation ends, and keeps the copy running.
"""

import shutil
import time

from harness import VECTOR_CONFIG, Cluster, heal_network, run_scenario, split_network, wait_until

from .metadata_recovery import copy_running_node, recover_metadata

NODE_COUNT = 4
POINT_COUNT = 50


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    originals = cluster.start_nodes_concurrently(NODE_COUNT, "--rebuild-delay=1h")
    for node in originals:
        node.join_nodes = originals
    first = originals[0]
    first.create_collection("items", shard_number=4)
    assert first.try_upsert_ids("items", range(POINT_COUNT))
    time.sleep(4)
    copy, added = copy_running_node(first), copy_running_node(first)
    shutil.rmtree(added.data_directory)
    split_network(originals, [copy, added])
    time.sleep(2)
    copy.start_process()
    time.sleep(8)
    recover_metadata(copy)
    time.sleep(3)
    # Its `--join` has the addresses of the originals and of the copy.
    added.start_process()
    wait_until(added.is_ready, 40, "the added node is ready")
    time.sleep(4)
    config = VECTOR_CONFIG | {"shard_number": 4, "replication_factor": 1}
    first.fetch_result("PUT", "/collections/later", config)
    assert first.try_upsert_ids("later", range(POINT_COUNT))

    (added if is_control else copy).stop_process()
    heal_network()
    time.sleep(25)
    exit_codes = [node.get_exit_status() for node in originals]
    counts = [node.try_count_points("later") for node in originals]
    if counts == [POINT_COUNT] * NODE_COUNT:
        return None
    for node in originals:
        print(node.read_log_tail(4))
    for node in cluster.nodes:
        node.stop_process()
    for node in originals:
        node.start_process()
    time.sleep(15)
    for node in originals:
        print(
            f"{node.name} after a restart without the copies:",
            node.get_exit_status(),
            node.try_count_points("later"),
            sorted(path.name for path in node.data_directory.iterdir()),
        )
    return f"the originals have exit codes {exit_codes} and counts {counts} of {POINT_COUNT}"


if __name__ == "__main__":
    run_scenario(reproduce_bug)
