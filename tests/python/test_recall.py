"""Recall and its estimate while the vectors of a collection are replaced."""

from collections.abc import Iterator

import numpy as np
import pytest
from dev_cluster import NODE_COUNT, DevCluster, fetch_result, wait_until
from qdrant_client import QdrantClient, models

COLLECTION_NAME = "replaced-products"
POINT_COUNT = 6000
DIMENSION = 64
VECTORS, QUERIES = np.split(
    np.random.default_rng(1).standard_normal((POINT_COUNT + 20, DIMENSION)), [POINT_COUNT]
)


def upsert_vectors(client: QdrantClient, vectors: np.ndarray) -> None:
    batch = models.Batch(ids=list(range(POINT_COUNT)), vectors=vectors.tolist())
    client.upsert(COLLECTION_NAME, batch)


def fetch_estimate(cluster: DevCluster) -> float | None:
    """Returns `estimated_recall` if all nodes report a green status and the same value."""
    estimates = set()
    for node_index in range(NODE_COUNT):
        with cluster.connect_http(node_index) as http:
            info = fetch_result(http, f"/collections/{COLLECTION_NAME}")
        is_green = info["status"] == "green"
        estimates.add(info.get("estimated_recall", {}).get("") if is_green else None)
    return estimates.pop() if len(estimates) == 1 else None


@pytest.fixture(name="client", params=[1, 6], ids="{} shards".format)
def create_collection(
    cluster: DevCluster, request: pytest.FixtureRequest
) -> Iterator[QdrantClient]:
    client = cluster.connect_client(0, "grpc")
    client.create_collection(
        COLLECTION_NAME,
        models.VectorParams(size=DIMENSION, distance=models.Distance.EUCLID),
        shard_number=request.param,
        replication_factor=2,
    )
    yield client
    client.delete_collection(COLLECTION_NAME)
    client.close()


def test_recall_holds_directly_after_a_change_of_scale(
    cluster: DevCluster, client: QdrantClient
) -> None:
    upsert_vectors(client, 10_000 * VECTORS)
    wait_until(lambda: fetch_estimate(cluster) is not None)
    upsert_vectors(client, VECTORS / 100)
    found_count = 0
    for query in QUERIES:
        expected_ids = np.argsort(np.linalg.norm(VECTORS - query, axis=1))[:10]
        hits = client.query_points(COLLECTION_NAME, (query / 100).tolist(), limit=10).points
        found_count += sum(hit.id in expected_ids for hit in hits)
    assert found_count >= 0.95 * 10 * len(QUERIES)
    wait_until(lambda: (fetch_estimate(cluster) or 0) >= 0.95)
