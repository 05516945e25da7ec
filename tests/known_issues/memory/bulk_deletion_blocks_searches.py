"""A search waits for the deletions by id of 16 workers, instead of only for the running one.

The control deletes the same batches with one worker.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, log_message, run_scenario

BATCH_COUNT, BATCH_SIZE, WORDS_PER_POINT = 16, 2000, 40
COLLECTION = "/collections/products"


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1)
    node.create_collection("products", shard_number=1)
    index = {"field_name": "text", "field_schema": "text"}
    node.fetch_result("PUT", f"{COLLECTION}/index?wait=true", index)
    generator, words = random.Random(0), [f"word{index}" for index in range(50_000)]
    points = [
        {
            "id": point_id,
            "vector": [1, 1],
            "payload": {"text": " ".join(generator.choices(words, k=WORDS_PER_POINT))},
        }
        for point_id in range(BATCH_COUNT * BATCH_SIZE)
    ]
    node.upsert_points("products", points)

    def delete_batch(batch_index: int) -> None:
        point_ids = list(range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE))
        node.send_request("POST", f"{COLLECTION}/points/delete?wait=true", {"points": point_ids})

    start_time, max_latency = time.monotonic(), 0.0
    with ThreadPoolExecutor(1 if is_control else BATCH_COUNT) as executor:
        deletions = [executor.submit(delete_batch, index) for index in range(BATCH_COUNT)]
        while not all(deletion.done() for deletion in deletions):
            search_start_time = time.monotonic()
            node.send_request("POST", f"{COLLECTION}/points/query", {"query": [1, 1], "limit": 1})
            max_latency = max(max_latency, time.monotonic() - search_start_time)
            time.sleep(0.02)
    duration = time.monotonic() - start_time
    message = f"a search took {max_latency:.2f} s of the {duration:.2f} s of all deletions"
    log_message(message)
    return message if max_latency > duration / 2 else None


if __name__ == "__main__":
    run_scenario(check_promise)
