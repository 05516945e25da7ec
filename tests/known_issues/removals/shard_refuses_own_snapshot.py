"""A shard that has lost no write refuses the restore of its own snapshot with status 400.

The triggers are an orderly restart of an only replica, one move, and one `drop_replica`.
The control leaves them out.
"""

import signal
import time

from harness import Cluster, run_scenario, wait_until


def check_restores(cluster: Cluster, is_control: bool) -> str | None:
    nodes = cluster.start_nodes(3)
    refused_names = []
    for name, replica_count in [("restart", 1), ("move_shard", 2), ("drop_replica", 2)]:
        path = f"/collections/{name}"
        nodes[0].create_collection(name, shard_number=1, replication_factor=replica_count)
        nodes[0].upsert_points(name, [{"id": 1, "vector": [1, 1]}])
        snapshot = nodes[0].fetch_result("POST", f"{path}/shards/0/snapshots")["name"]
        target, _, holder = sorted(nodes, key=lambda node: len(node.list_local_shards(name)))
        if not is_control and name == "restart":
            holder.stop_process(signal.SIGTERM)
            holder.start_process()
            holder.wait_until_ready()
        elif not is_control:
            peer_ids = {"from_peer_id": holder.number, "to_peer_id": target.number}
            if name == "drop_replica":
                peer_ids = {"peer_id": holder.number}
            holder.fetch_result("POST", f"{path}/cluster", {name: {"shard_id": 0, **peer_ids}})
            target = holder
        time.sleep(1)
        wait_until(nodes[0].is_cluster_healthy, 30, "the cluster is healthy")
        nodes[0].upsert_points(name, [{"id": 2, "vector": [1, 1]}])
        # A snapshot forces the checkpoint that otherwise follows within 80 s.
        nodes[0].fetch_result("POST", f"{path}/shards/0/snapshots")
        time.sleep(4)
        body = {"location": f"{target.url}{path}/shards/0/snapshots/{snapshot}"}
        if target.send_request("PUT", f"{path}/shards/0/snapshots/recover", body).status != 200:
            refused_names.append(name)
    return f"the restore was refused after {refused_names}" if refused_names else None


if __name__ == "__main__":
    run_scenario(check_restores)
