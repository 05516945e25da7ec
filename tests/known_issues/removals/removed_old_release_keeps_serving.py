"""Two nodes of release 0.3.0 return after a recovery that removed them during an upgrade.

They reach the survivor at its former address. The control holds the cluster version.
"""

import signal
import time

from harness import Cluster, SetupError, get_release_binary, poll_until, run_scenario, wait_until


def check_removed_nodes(cluster: Cluster, is_control: bool) -> str | None:
    *lost_nodes, survivor = cluster.start_nodes(3, binary=get_release_binary("0.3.0"))
    survivor.create_collection("c", shard_number=1)
    survivor.upsert_points("c", [{"id": 1, "vector": [1, 1]}])
    survivor.stop_process(signal.SIGTERM)
    arguments = ["--max-cluster-version=3"] if is_control else []
    survivor.start_process(*arguments, binary=cluster.binary)
    survivor.wait_until_ready()
    time.sleep(2)

    for node in lost_nodes:
        node.stop_process()
    time.sleep(5)
    for group in (["metadata"], ["shard", "c", "0"]):
        status, output = survivor.run_command("recover", *group, "--accept-data-loss")
        if status != 0:
            raise SetupError(f"recover {group} exited with {status}: {output}")
    if not is_control:
        wait_until(lambda: survivor.get_cluster_version() == 5, 10, "the cluster version is 5")
    survivor.fetch_result("POST", "/collections/c/points/delete", {"points": [1]})
    time.sleep(3)

    for node in lost_nodes:
        node.start_process()
    if poll_until(lambda: not any(node.is_running() for node in lost_nodes), 20):
        return None
    node = lost_nodes[0]
    read = node.send_request("GET", "/collections/c/points/1", timeout_seconds=5)
    body = {"points": [{"id": 2, "vector": [2, 2]}]}
    write = node.send_request("PUT", "/collections/c/points", body, 5)
    return (
        f"the removed nodes run 20 s after their return. On {node.name}, is_ready is "
        f"{node.is_ready()}, a read of the deleted point gets {read.status}, and a write gets "
        f"{write.status}. The survivor has {survivor.count_points('c')} points\n{node.read_log_tail(4)}"
    )


if __name__ == "__main__":
    run_scenario(check_removed_nodes)
