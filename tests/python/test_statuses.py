"""The official client gets the documented status, whatever the size of the request."""

import os
import signal
from collections.abc import Iterator

import pytest
from dev_cluster import DevCluster, wait_until
from qdrant_client import QdrantClient, models
from reference import expect_error

DIMENSION = 1536
VECTORS = models.VectorParams(size=DIMENSION, distance="Dot")

# A request with 512 points is expensive, so its response takes another path.
pytestmark = pytest.mark.parametrize("point_count", [2, 512])


def build_batch(point_count: int, dimension: int = DIMENSION) -> models.Batch:
    return models.Batch(ids=list(range(point_count)), vectors=[[0.5] * dimension] * point_count)


def test_missing_collection(client: QdrantClient, name: str, point_count: int) -> None:
    with expect_error(404, name):
        client.upsert(name, build_batch(point_count))


def test_wrong_dimension(client: QdrantClient, name: str, point_count: int) -> None:
    client.create_collection(name, VECTORS)
    with expect_error(400, str(DIMENSION + 1)):
        client.upsert(name, build_batch(point_count, DIMENSION + 1))


@pytest.fixture(name="minority", scope="module")
def run_minority(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    cluster = DevCluster(tmp_path_factory.mktemp("minority"))
    cluster.start_nodes()
    cluster.connect_client(0, "rest").create_collection("products", VECTORS)
    for pid in cluster.node_pids[1:]:
        os.kill(pid, signal.SIGKILL)
    http = cluster.connect_http(0)
    # Until the node notices the loss of its peers, the outcome of a write is unknown.
    wait_until(
        lambda: (
            "majority"
            in http.post("/collections/products/points/delete", json={"points": [0]}).text
        )
    )
    yield cluster
    cluster.stop_nodes()


@pytest.mark.parametrize("protocol", ["rest", "grpc"])
def test_missing_majority(minority: DevCluster, protocol: str, point_count: int) -> None:
    with expect_error(503, "majority"):
        minority.connect_client(0, protocol).upsert("products", build_batch(point_count))
