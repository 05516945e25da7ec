"""Fixtures: one cluster per session, and a client for each protocol."""

import itertools
import uuid
from collections.abc import Iterator

import pytest
from dev_cluster import NODE_COUNT, DevCluster
from qdrant_client import QdrantClient


class RoundRobinClient:
    """Sends each call to the next node, so a read never uses the node of the preceding write."""

    def __init__(self, clients: list[QdrantClient]) -> None:
        self.clients = itertools.cycle(clients)

    def __getattr__(self, name: str) -> object:
        return getattr(next(self.clients), name)


@pytest.fixture(name="cluster", scope="session")
def run_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    cluster = DevCluster(tmp_path_factory.mktemp("cluster"))
    cluster.start_nodes()
    yield cluster
    cluster.stop_nodes()


@pytest.fixture(name="client", scope="session", params=["rest", "grpc"])
def connect_clients(cluster: DevCluster, request: pytest.FixtureRequest) -> Iterator[QdrantClient]:
    clients = [cluster.connect_client(index, request.param) for index in range(NODE_COUNT)]
    yield RoundRobinClient(clients)
    for client in clients:
        client.close()


@pytest.fixture(name="name")
def reserve_collection_name(client: QdrantClient) -> Iterator[str]:
    name = f"products-{uuid.uuid4().hex}"
    yield name
    client.delete_collection(name)


@pytest.fixture(name="local")
def open_local_client() -> Iterator[QdrantClient]:
    client = QdrantClient(":memory:")
    yield client
    client.close()
