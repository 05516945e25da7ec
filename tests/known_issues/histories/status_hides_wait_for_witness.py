"""`status` reports 0 unavailable shards while none serves, because a replica waits for its witness.

The control ends release 0.2.0 by SIGKILL, which stores no stop.
"""

import os
import subprocess
import time

from cluster import Cluster, run_reproduction
from steps import VECTOR_CONFIG, count_points, stop_process, upsert_points


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    old_binary = os.environ["LIVESHARD_0_2_0_BINARY"]
    with Cluster(old_binary, 3, ["--shutdown-delay=0s", "--rebuild-delay=3s"]) as cluster:
        upgraded, returning, witness = cluster.nodes
        upgraded.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 3})
        assert upsert_points(upgraded, "items", range(50)) == 200
        time.sleep(4)
        returning.kill_process()
        time.sleep(8)
        if is_control:
            upgraded.kill_process()
        else:
            stop_process(upgraded)
        witness.kill_process()
        cluster.binary = os.path.abspath(binary)
        cluster.start_node(upgraded)
        cluster.start_node(returning)
        time.sleep(15)
        point_count = count_points(upgraded, "items")
        command = [binary, "status", "--url", f"http://127.0.0.1:{upgraded.http_port}"]
        output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        print(f"count: {point_count}\n{output}")
        is_hidden = point_count is None and " 0 unavailable" in output
        return "no shard serves, but status reports 0 unavailable" if is_hidden else None


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
