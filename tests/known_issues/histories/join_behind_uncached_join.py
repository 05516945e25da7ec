"""A node that loses its disk after its join cannot join again if no peer has cached that join.

Restoring the file `shard-map` stands for a power loss before its write. The control keeps the file.
"""

import shutil
import time

from cluster import Cluster, run_reproduction, wait_until
from steps import VECTOR_CONFIG, count_points, is_ready, poll_until, print_logs, upsert_points

POINT_COUNT = 50


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3) as cluster:
        *voters, replaced = cluster.nodes
        voters[0].get_result("PUT", "/collections/items", VECTOR_CONFIG)
        assert upsert_points(voters[0], "items", range(POINT_COUNT)) == 200
        time.sleep(4)
        cache_paths = [node.data_directory / "shard-map" for node in voters]
        cached_maps = {} if is_control else {path: path.read_bytes() for path in cache_paths}
        replaced.kill_process()
        shutil.rmtree(replaced.data_directory)
        cluster.start_node(replaced)
        wait_until(
            lambda: replaced.log_path.read_text().count("joined the cluster") == 2, 30, "the join"
        )
        for node in cluster.nodes:
            node.kill_process()
            node.delete_boot_record()
        for path, content in cached_maps.items():
            path.write_bytes(content)
        shutil.rmtree(replaced.data_directory)
        for node in cluster.nodes:
            cluster.start_node(node)
        if poll_until(
            lambda: is_ready(replaced) and count_points(replaced, "items") == POINT_COUNT, 60
        ):
            return None
        print_logs([replaced], 3)
        return "the empty node does not serve within 60 s"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
