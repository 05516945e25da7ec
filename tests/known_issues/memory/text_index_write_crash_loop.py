"""One legal write under a text index ends all replicas, and again at every start."""

import random
import string
import time
from functools import partial

from harness import Cluster, get_memory_mib, limit_memory, poll_until, run_scenario

MEMORY_BYTES = 1 << 30
POINT_COUNT = 1000
WORD_COUNT = 12_000
RESTART_COUNT = 2


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    generator = random.Random(1)
    words = ("".join(generator.choices(string.ascii_lowercase, k=8)) for _ in range(WORD_COUNT))
    text = " ".join(words)
    nodes = cluster.start_nodes(3, prepare_node=partial(limit_memory, limit_bytes=MEMORY_BYTES))
    ids = list(range(POINT_COUNT))
    nodes[0].create_collection("c", shard_number=4)
    if not is_control:
        schema = {"type": "text", "tokenizer": "prefix"}
        index = {"field_name": "text", "field_schema": schema}
        nodes[0].fetch_result("PUT", "/collections/c/index", index)
    points = [{"id": point_id, "vector": [point_id, 1]} for point_id in ids]
    nodes[0].fetch_result("PUT", "/collections/c/points", {"points": points})
    time.sleep(1)

    def are_all_stopped() -> bool:
        return not any(node.is_running() for node in nodes)

    body = {"points": ids, "payload": {"text": text}}
    status, response = nodes[0].send_request("POST", "/collections/c/points/payload", body, 40)
    print(f"set_payload of {len(text)} bytes: {status} {str(response)[:200]}")
    poll_until(are_all_stopped, 40 if status in (0, 504) else 5)
    print("peak MiB:", [get_memory_mib(node) for node in nodes])
    if all(node.is_running() for node in nodes):
        return None
    exit_statuses = [[node.get_exit_status() for node in nodes]]
    for _ in range(RESTART_COUNT):
        for node in nodes:
            if not node.is_running():
                node.start_process()
        poll_until(are_all_stopped, 40)
        exit_statuses.append([node.get_exit_status() for node in nodes])
    return f"exit statuses after the write and after each restart: {exit_statuses}"


if __name__ == "__main__":
    run_scenario(find_violation)
