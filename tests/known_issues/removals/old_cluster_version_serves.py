"""A cluster at version 1 is killed under load and upgraded, while one of its members is dead.

An earlier attempt to upgrade a single node must be refused. The survivors must wait until the operator
confirms the end of the dead member. That returns first with release 0.3.0, and then with the new one.
The control has no dead member and no such attempt.
"""

import itertools
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from harness import Cluster, Node, get_release_binary, poll_until, run_scenario

REFUSAL_TEXT = "Stop all nodes of the cluster"


@contextmanager
def write_points(node: Node, acknowledged_ids: set[int]) -> Iterator[None]:
    def run_writer() -> None:
        for point_id in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(1)):
            if node.try_upsert_ids("c", [point_id], 5):
                acknowledged_ids.add(point_id)

    is_stopped, thread = threading.Event(), threading.Thread(target=run_writer)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def check_single_upgrade(node: Node) -> str | None:
    previous_binary = node.binary
    node.stop_process(signal.SIGTERM)
    node.start_process(binary=node.cluster.binary)
    has_exited = poll_until(lambda: not node.is_running(), 20)
    if not has_exited or REFUSAL_TEXT not in node.read_log():
        return f"{node.name} runs beside the old cluster\n{node.read_log_tail()}"
    node.start_process(binary=previous_binary)
    node.wait_until_ready()
    return None


def confirm_stopped_peer(survivors: Sequence[Node], peer_id: int) -> str | None:
    """Restarts one survivor with the flag that all of them have proposed."""
    advice = f"`--stopped-peers {peer_id}`"
    if not poll_until(lambda: all(advice in node.read_log() for node in survivors), 30):
        return f"the survivors do not wait for peer {peer_id}\n{survivors[0].read_log_tail()}"
    if any("upgraded the data directory" in node.read_log() for node in survivors):
        return f"a data directory has changed while peer {peer_id} may run its previous release"
    survivors[0].stop_process(signal.SIGTERM)
    survivors[0].start_process(f"--stopped-peers={peer_id}")
    return None


def check_nodes(nodes: Sequence[Node], version: int, acknowledged_ids: set[int]) -> str | None:
    def list_states() -> list[tuple[bool, int | None]]:
        return [(node.is_ready(), node.get_cluster_version()) for node in nodes]

    if not poll_until(lambda: set(list_states()) == {(True, version)}, 60):
        return f"readiness and cluster versions are {list_states()}, expected version {version}"
    for node in nodes:
        body = {"filter": {"must": {"has_id": sorted(acknowledged_ids)}}}
        count = node.fetch_result("POST", "/collections/c/points/count", body)["count"]
        if count != len(acknowledged_ids):
            return f"{node.name} has {count} of {len(acknowledged_ids)} acknowledged points"
        if not node.try_upsert_ids("c", [0], 5):
            return f"{node.name} refuses a write at cluster version {version}"
    return None


def check_upgrade(cluster: Cluster, is_control: bool) -> str | None:
    previous_binary = get_release_binary("0.3.0")
    nodes = cluster.start_nodes(3, "--max-cluster-version=1", binary=previous_binary)
    cluster.serve_arguments = ()
    nodes[0].create_collection("c", shard_number=3)
    *survivors, dead_node = nodes
    acknowledged_ids: set[int] = set()
    with write_points(nodes[0], acknowledged_ids):
        if is_control:
            survivors = nodes
        elif violation := check_single_upgrade(nodes[1]):
            return violation
        else:
            dead_node.stop_process()
        time.sleep(4)
        for node in survivors:
            node.stop_process()

    for node in survivors:
        node.start_process(binary=cluster.binary)
    if not is_control:
        if violation := confirm_stopped_peer(survivors, 3):
            return violation
        if violation := check_nodes(survivors, 3, acknowledged_ids):
            return violation
        dead_node.start_process()
        # Release 0.3.0 can adopt version 3 from the response to a probe.
        if (
            poll_until(lambda: dead_node.try_upsert_ids("c", [0], 5), 5)
            and dead_node.get_cluster_version() != 3
        ):
            return "the dead member accepts a write below cluster version 3"
        dead_node.stop_process()
        dead_node.start_process(binary=cluster.binary)
    return check_nodes(nodes, 5, acknowledged_ids)


if __name__ == "__main__":
    run_scenario(check_upgrade)
