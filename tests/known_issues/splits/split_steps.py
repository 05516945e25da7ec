"""Creates and splits a collection of incompressible payloads."""

import random

from harness import Node, wait_until

COLLECTION = "/collections/products"
PAYLOAD_BYTES = 20_000
BATCH_SIZE = 50


def create_collection(
    node: Node,
    point_count: int,
    shard_count: int = 1,
    replica_count: int = 1,
    name: str = "products",
) -> None:
    node.create_collection(name, shard_number=shard_count, replication_factor=replica_count)
    generator = random.Random(0)
    for first_id in range(0, point_count, BATCH_SIZE):
        payload = {"text": generator.randbytes(PAYLOAD_BYTES // 2).hex()}
        point_ids = range(first_id, min(first_id + BATCH_SIZE, point_count))
        points = [{"id": point_id, "vector": [1, 1], "payload": payload} for point_id in point_ids]
        node.upsert_points(name, points)


def start_split(node: Node, shard_count: int) -> None:
    node.fetch_result("POST", f"{COLLECTION}/split", {"shard_number": shard_count})


def wait_for_split(node: Node) -> None:
    def is_finished() -> bool:
        status, response = node.send_request("GET", f"{COLLECTION}/split")
        return status == 200 and response["result"] is None

    wait_until(is_finished, 90, "the end of the split")
