"""Steps with large indexed payloads run one at a time, so searches of their collection fail."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, run_check


def find_violation(binary: str, is_control: bool) -> str | None:
    memory_bytes = (12 if is_control else 2) << 30
    with ThreadPoolExecutor() as pool, Cluster(binary, 1, memory_bytes=memory_bytes) as cluster:
        node = cluster.nodes[0]
        node.require_result(
            "PUT", "/collections/c", {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 64}
        )
        index = {"field_name": "text", "field_schema": {"type": "text", "tokenizer": "prefix"}}
        node.require_result("PUT", "/collections/c/index", index)
        points = [{"id": point_id, "vector": [1, 2]} for point_id in range(128)]
        node.require_result("PUT", "/collections/c/points", {"points": points})
        time.sleep(2)
        generator = random.Random(1)
        words = ["".join(generator.choices("abcdefghijklmnop", k=9)) for _ in range(2_000)]
        body = {"filter": {}, "payload": {"text": " ".join(generator.choices(words, k=300_000))}}
        write = pool.submit(node.send_request, "POST", "/collections/c/points/payload", body)
        while not write.done():
            status, response = node.send_request(
                "POST", "/collections/c/points/query", {"query": [1, 1]}
            )
            if status != 200:
                return f"search {status} {response}; peak {node.get_memory_mib()} MiB"
            time.sleep(0.3)
        return None


if __name__ == "__main__":
    run_check(find_violation)
