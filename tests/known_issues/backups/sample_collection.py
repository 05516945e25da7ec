"""A collection of random vectors, whose points belong to four tenants."""

import numpy
from harness import Node


def create_collection(
    node: Node, name: str, dimension: int, shard_count: int, replica_count: int = 3
) -> None:
    vectors = {"size": dimension, "distance": "Euclid"}
    node.create_collection(
        name, vectors=vectors, shard_number=shard_count, replication_factor=replica_count
    )


def upsert_points(node: Node, name: str, point_count: int, dimension: int) -> None:
    vectors = numpy.random.default_rng(0).integers(-99, 99, (point_count, dimension)).tolist()
    points = [
        {"id": point_id, "vector": vector, "payload": {"tenant": point_id % 4}}
        for point_id, vector in enumerate(vectors)
    ]
    node.upsert_points(name, points)
