"""One legal write under a text index ends all replicas, and again at every start."""

import random
import string
import time

from local_cluster import Cluster, run_check, wait_until

MEMORY_BYTES = 1 << 30
POINT_COUNT = 1000
WORD_COUNT = 12_000
RESTART_COUNT = 2


def find_violation(binary: str, is_control: bool) -> str | None:
    generator = random.Random(1)
    words = ("".join(generator.choices(string.ascii_lowercase, k=8)) for _ in range(WORD_COUNT))
    text = " ".join(words)
    with Cluster(binary, 3, memory_bytes=MEMORY_BYTES) as cluster:
        nodes, ids = cluster.nodes, list(range(POINT_COUNT))
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 4}
        nodes[0].require_result("PUT", "/collections/c", config)
        if not is_control:
            schema = {"type": "text", "tokenizer": "prefix"}
            index = {"field_name": "text", "field_schema": schema}
            nodes[0].require_result("PUT", "/collections/c/index", index)
        points = [{"id": id, "vector": [id, 1]} for id in ids]
        nodes[0].require_result("PUT", "/collections/c/points", {"points": points})
        time.sleep(1)

        def are_all_stopped() -> bool:
            return not any(node.is_running() for node in nodes)

        body = {"points": ids, "payload": {"text": text}}
        status, response = nodes[0].send_request("POST", "/collections/c/points/payload", body, 40)
        print(f"set_payload of {len(text)} bytes: {status} {str(response)[:200]}")
        wait_until(are_all_stopped, 40 if status in (0, 504) else 5)
        print("peak MiB:", [node.get_memory_mib() for node in nodes])
        if all(node.is_running() for node in nodes):
            return None
        exit_statuses = [[node.process.poll() for node in nodes]]
        for _ in range(RESTART_COUNT):
            for node in nodes:
                if not node.is_running():
                    node.start_process()
            wait_until(are_all_stopped, 40)
            exit_statuses.append([node.process.poll() for node in nodes])
        return f"exit statuses after the write and after each restart: {exit_statuses}"


if __name__ == "__main__":
    run_check(find_violation)
