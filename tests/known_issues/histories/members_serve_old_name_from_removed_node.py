"""After one forced removal across a split, members on the other side serve a rebound alias."""

import time

from harness import VECTOR_CONFIG, Cluster, Node, SetupError, run_scenario, split_network

NODE_COUNT = 7


def find_holder_id(node: Node, name: str) -> int:
    placement = node.fetch_result("GET", f"/collections/{name}/cluster")
    holder = placement if placement["local_shards"] else placement["remote_shards"][0]
    return int(holder["peer_id"])


def bind_alias(node: Node, name: str) -> None:
    action = {"create_alias": {"collection_name": name, "alias_name": "current"}}
    node.fetch_result("POST", "/collections/aliases?force=true", {"actions": [action]})


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_nodes_concurrently(NODE_COUNT)
    nodes = {node.get_peer_id(): node for node in cluster.nodes}
    quorum_ids = cluster.nodes[0].list_voter_ids()[:3]
    operator = nodes[quorum_ids[0]]
    config = VECTOR_CONFIG | {"shard_number": 1}
    operator.fetch_result("PUT", "/collections/new", config | {"replication_factor": NODE_COUNT})
    names = [f"old{index}" for index in range(NODE_COUNT)]
    for name in names:
        operator.fetch_result("PUT", f"/collections/{name}", config | {"replication_factor": 1})
    name = next(name for name in names if find_holder_id(operator, name) not in quorum_ids)
    holder_id = find_holder_id(operator, name)
    points = [{"id": 1, "vector": [1, 1]}]
    operator.fetch_result("PUT", f"/collections/{name}/points", {"points": points})
    bind_alias(operator, name)
    time.sleep(3)
    # In the control, the holder is alone, and so lacks the node majority.
    separated_ids = {holder_id} if is_control else set(nodes) - set(quorum_ids)
    separated_nodes = {nodes[peer_id] for peer_id in separated_ids}
    split_network(separated_nodes, set(cluster.nodes) - separated_nodes)
    time.sleep(4)
    recovery_path = f"/cluster/peer/{holder_id}/recover-without?accept_data_loss=true"
    operator.fetch_result("POST", recovery_path)
    try:
        bind_alias(operator, "new")
    except SetupError as error:
        if is_control or "have not stored it either" not in str(error):
            raise
        print(error)
        [alias] = operator.fetch_result("GET", "/aliases")["aliases"]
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
    run_scenario(reproduce_bug)
