"""A node that loses its disk after its join cannot join again if no peer has cached that join.

Restoring the file `shard-map` stands for a power loss before its write. The control keeps the file.
"""

import shutil
import time

from harness import Cluster, poll_until, run_scenario, wait_until

POINT_COUNT = 50


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    *voters, replaced = cluster.start_nodes_concurrently(3)
    voters[0].create_collection("items")
    assert voters[0].try_upsert_ids("items", range(POINT_COUNT))
    time.sleep(4)
    cache_paths = [node.data_directory / "shard-map" for node in voters]
    cached_maps = {} if is_control else {path: path.read_bytes() for path in cache_paths}
    replaced.stop_process()
    shutil.rmtree(replaced.data_directory)
    replaced.start_process()
    wait_until(lambda: replaced.read_log().count("joined the cluster") == 2, 30, "the join")
    for node in cluster.nodes:
        node.stop_process()
        node.clear_boot_record()
    for path, content in cached_maps.items():
        path.write_bytes(content)
    shutil.rmtree(replaced.data_directory)
    for node in cluster.nodes:
        node.start_process()
    if poll_until(
        lambda: replaced.is_ready() and replaced.try_count_points("items") == POINT_COUNT, 60
    ):
        return None
    print(replaced.read_log_tail(3))
    return "the empty node does not serve within 60 s"


if __name__ == "__main__":
    run_scenario(reproduce_bug)
