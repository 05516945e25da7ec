"""A two-word phrase in `update_filter` on one large text ends all replicas, and again at every start."""

import time

from local_cluster import Cluster, run_check, wait_until

MEMORY_BYTES = 672 << 20
WORD_COUNT = 15_000_000
RESTART_COUNT = 2


def find_violation(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, memory_bytes=MEMORY_BYTES) as cluster:
        nodes = cluster.nodes
        config = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}
        nodes[0].require_result("PUT", "/collections/c", config)
        schema = {"type": "text", "phrase_matching": True}
        index = {"field_name": "text", "field_schema": schema}
        nodes[0].require_result("PUT", "/collections/c/index", index)
        point = {"id": 1, "vector": [1, 1]}
        body = {"points": [{**point, "payload": {"text": "a b " * (WORD_COUNT // 2)}}]}
        nodes[0].require_result("PUT", "/collections/c/points", body)
        time.sleep(3)
        print("peak MiB after the upsert:", [node.get_memory_mib() for node in nodes])

        def are_all_stopped() -> bool:
            return not any(node.is_running() for node in nodes)

        condition = {"key": "text", "match": {"text" if is_control else "phrase": "a b"}}
        body = {"points": [point], "update_filter": {"must": [condition]}}
        status, response = nodes[0].send_request("PUT", "/collections/c/points", body, 40)
        print(f"conditional upsert: {status} {str(response)[:200]}")
        wait_until(are_all_stopped, 20 if status in (0, 504) else 5)
        print("peak MiB:", [node.get_memory_mib() for node in nodes])
        if all(node.is_running() for node in nodes):
            return None
        exit_statuses = [[node.process.poll() for node in nodes]]
        for _ in range(RESTART_COUNT):
            for node in nodes:
                if not node.is_running():
                    node.start_process()
            wait_until(are_all_stopped, 25)
            exit_statuses.append([node.process.poll() for node in nodes])
        return f"exit statuses after the write and after each restart: {exit_statuses}"


if __name__ == "__main__":
    run_check(find_violation)
