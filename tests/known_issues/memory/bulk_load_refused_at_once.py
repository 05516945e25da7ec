"""Of 16 concurrent upserts of 8 MB on an empty node of 1 GiB, some get 429 without waiting.

The control sends 4.
"""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import httpx
from harness import Cluster, limit_memory, run_scenario
from harness.client import HTTP_CLIENT

POINT_COUNT, PAYLOAD_BYTES = 80, 100_000
# The documented wait for memory is 30 s.
MIN_WAIT_SECONDS = 20
LAST_BYTE_DELAY_SECONDS = 5


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, prepare_node=lambda node: limit_memory(node, 1 << 30))
    node.create_collection("products", shard_number=1)
    fields = {"vector": [1, 1], "payload": {"text": "x" * PAYLOAD_BYTES}}
    points = [{"id": point_id} | fields for point_id in range(POINT_COUNT)]
    body = json.dumps({"points": points}).encode()
    headers = {"content-type": "application/json", "content-length": str(len(body))}

    def generate_chunks() -> Iterator[bytes]:
        """The delay makes the uploads overlap."""
        yield body[:-1]
        time.sleep(LAST_BYTE_DELAY_SECONDS)
        yield body[-1:]

    def is_refused_early(_worker_index: int) -> bool:
        url, start_time = f"{node.url}/collections/products/points", time.monotonic()
        try:
            response = HTTP_CLIENT.put(url, content=generate_chunks(), headers=headers, timeout=60)
        except httpx.TransportError:
            return False
        return response.status_code == 429 and time.monotonic() - start_time < MIN_WAIT_SECONDS

    worker_count = 4 if is_control else 16
    with ThreadPoolExecutor(worker_count) as executor:
        refusal_count = sum(executor.map(is_refused_early, range(worker_count)))
    if refusal_count:
        return f"{refusal_count} of {worker_count} upserts got 429 within {MIN_WAIT_SECONDS} s"
    return None


if __name__ == "__main__":
    run_scenario(check_promise)
