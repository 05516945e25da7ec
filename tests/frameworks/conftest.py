"""Fixtures. The frameworks read their telemetry settings when they are imported."""

import os
import tempfile
import uuid
from collections.abc import Iterator

import pytest
from dev_cluster import DevCluster

MEM0_DIRECTORY = tempfile.TemporaryDirectory()
os.environ |= {
    "HAYSTACK_TELEMETRY_ENABLED": "False",
    "LANGSMITH_TRACING": "false",
    "MEM0_DIR": MEM0_DIRECTORY.name,
    "MEM0_TELEMETRY": "False",
}


@pytest.fixture(name="cluster", scope="session")
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    cluster = DevCluster(tmp_path_factory.mktemp("cluster"))
    cluster.start_nodes()
    yield cluster
    cluster.stop_nodes()


@pytest.fixture(name="connection", params=["rest", "grpc"])
def get_connection_arguments(cluster: DevCluster, request: pytest.FixtureRequest) -> dict:
    return {
        "host": "127.0.0.1",
        "port": cluster.base_port,
        "grpc_port": cluster.base_port + 1,
        "prefer_grpc": request.param == "grpc",
        "timeout": 120,
    }


@pytest.fixture(name="name")
def generate_collection_name() -> str:
    return f"products-{uuid.uuid4().hex}"
