"""After one forced removal across a split, members on the other side serve a rebound alias."""

from __future__ import annotations

import time

from cluster import Cluster, Node, run_reproduction

NODE_COUNT = 7


def find_holder_id(node: Node, name: str) -> int:
    placement = node.get_result("GET", f"/collections/{name}/cluster")
    holder = placement if placement["local_shards"] else placement["remote_shards"][0]
    return holder["peer_id"]


def bind_alias(node: Node, name: str) -> None:
    action = {"create_alias": {"collection_name": name, "alias_name": "current"}}
    node.get_result("POST", "/collections/aliases?force=true", {"actions": [action]})


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, NODE_COUNT) as cluster:
        nodes = {node.get_result("GET", "/cluster")["peer_id"]: node for node in cluster.nodes}
        members = cluster.nodes[0].get_result("GET", "/cluster/overview")["nodes"]
        quorum_ids = [member["peer_id"] for member in members if member["is_metadata_voter"]][:3]
        operator = nodes[quorum_ids[0]]
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}
        operator.get_result("PUT", "/collections/new", config | {"replication_factor": NODE_COUNT})
        names = [f"old{index}" for index in range(NODE_COUNT)]
        for name in names:
            operator.get_result("PUT", f"/collections/{name}", config | {"replication_factor": 1})
        name = next(name for name in names if find_holder_id(operator, name) not in quorum_ids)
        holder_id = find_holder_id(operator, name)
        points = [{"id": 1, "vector": [1, 1]}]
        operator.get_result("PUT", f"/collections/{name}/points", {"points": points})
        bind_alias(operator, name)
        time.sleep(3)
        # In the control, the holder is alone, and so lacks the node majority.
        separated_ids = {holder_id} if is_control else set(nodes) - set(quorum_ids)
        links = [
            (nodes[source_id].index, nodes[target_id].index)
            for source_id in nodes
            for target_id in nodes
            if (source_id in separated_ids) != (target_id in separated_ids)
        ]
        cluster.set_blocked_links(links)
        time.sleep(4)
        recovery_path = f"/cluster/peer/{holder_id}/recover-without?accept_data_loss=true"
        operator.get_result("POST", recovery_path)
        try:
            bind_alias(operator, "new")
        except RuntimeError as error:
            if is_control or "have not stored it either" not in str(error):
                raise
            print(error)
            [alias] = operator.get_result("GET", "/aliases")["aliases"]
            return None if alias["collection_name"] == name else "a refused rebind took effect"
        time.sleep(5)
        stale_ids = []
        for peer_id in sorted(separated_ids):
            path = "/collections/current/points/count"
            status, response = nodes[peer_id].send_request("POST", path, {})
            print(peer_id, status, response)
            if status == 200 and response["result"]["count"] != 0:
                stale_ids.append(peer_id)
        if stale_ids:
            return f"peers {stale_ids} read the former collection; only {holder_id} was removed"
        return None


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
