"""During a rolling upgrade, a written shard refuses to seed a replica from its own snapshot.

All its replicas run release 0.3.0, and have purged the snapshot's last write. The control
upgrades no node.
"""

import signal
import time

from harness import Cluster, get_release_binary, run_scenario, wait_until


def check_seeding(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(4, binary=get_release_binary("0.3.0"))
    path = "/collections/c/shards/0/snapshots"
    nodes[0].create_collection("c", shard_number=1, replication_factor=3)
    target, holder, *_ = sorted(nodes, key=lambda node: len(node.list_local_shards("c")))
    # The coordinator has no replica, so only a comparison of records can prove the snapshot.
    target.upsert_ids("c", range(100))
    snapshot_name = holder.fetch_result("POST", path)["name"]
    if not is_control:
        target.stop_process(signal.SIGTERM)
        target.start_process(binary=cluster.binary)
        target.wait_until_ready()
    wait_until(target.is_cluster_healthy, 30, "the cluster is healthy")
    target.upsert_ids("c", range(100, 200))
    for node in nodes:
        # A snapshot forces the checkpoint that otherwise follows within 80 s.
        node.fetch_result("POST", path)
    time.sleep(4)

    body = {"location": f"{target.url}{path}/{snapshot_name}"}
    response = target.send_request("PUT", f"{path}/recover", body)
    if response.status != 200:
        return f"the restore got {response}"
    point_counts = [shard["points_count"] for shard in target.list_local_shards("c")]
    return None if point_counts == [200] else f"the local replicas have {point_counts} points"


if __name__ == "__main__":
    run_scenario(check_seeding)
