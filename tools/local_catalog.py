"""Runs local nodes with one collection, and accesses it through the official gRPC client."""

import contextlib
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import httpx
from google.protobuf.wrappers_pb2 import BytesValue  # type: ignore[import-untyped]
from qdrant_client import QdrantClient, grpc, models
from qdrant_client.conversions.conversion import payload_to_grpc
from vector_stream import Matrix

RELEASE_BINARY_PATH = Path(__file__).resolve().parent.parent / "target/release/liveshard"
BINARY_PATH = os.environ.get("LIVESHARD_BINARY", str(RELEASE_BINARY_PATH))
COLLECTION_NAME = "catalog"
INDEXED_FIELDS = {
    "category": "keyword",
    "brand_id": "integer",
    "price": "float",
    "in_stock": "bool",
}
BATCH_SIZE = 1000
LIMIT = 10
TIMEOUT_SECONDS = 1200


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{is_done.__name__} is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def find_free_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        servers = [socket.create_server(("127.0.0.1", 0)) for _ in range(port_count)]
        return [stack.enter_context(server).getsockname()[1] for server in servers]


class Node:
    def __init__(self, data_directory: Path, first_node: "Node | None") -> None:
        self.data_directory = data_directory
        self.http_port, self.grpc_port, self.peer_port = find_free_ports(3)
        self.join_argument: str = (
            f"--join=127.0.0.1:{first_node.peer_port}" if first_node else "--bootstrap"
        )

    def start_process(self) -> None:
        command = [
            BINARY_PATH,
            "serve",
            f"--data-dir={self.data_directory}",
            f"--http-addr=127.0.0.1:{self.http_port}",
            f"--grpc-addr=127.0.0.1:{self.grpc_port}",
            f"--peer-addr=127.0.0.1:{self.peer_port}",
            self.join_argument,
        ]
        environment = {"RUST_LOG": "error", **os.environ}
        self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, env=environment)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def is_ready(self) -> bool:
        if self.process.poll() is not None:
            raise RuntimeError(f"the node exited with status {self.process.returncode}")
        try:
            url = f"http://127.0.0.1:{self.http_port}/readyz"
            # Loading the certificate store would take longer than the request.
            return httpx.get(url, trust_env=False, verify=False).is_success
        except httpx.TransportError:
            return False


@contextlib.contextmanager
def run_nodes(node_count: int) -> Iterator[list[Node]]:
    """Starts a cluster under `TMPDIR`, and deletes it afterwards."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        nodes: list[Node] = []
        for index in range(node_count):
            node = Node(Path(directory, str(index)), nodes[0] if nodes else None)
            node.start_process()
            stack.callback(node.kill_process)
            wait_until(node.is_ready)
            nodes.append(node)
        yield nodes


def convert_vector(vector: Matrix) -> grpc.DenseVector:
    # Packed floats have the wire format of bytes, which avoids a Python object per value.
    dense = grpc.DenseVector()
    dense.ParseFromString(BytesValue(value=vector.tobytes()).SerializeToString())
    return dense


def create_point(point_id: int, vector: Matrix) -> grpc.PointStruct:
    payload = {
        "category": f"category-{random.randrange(16)}",
        "brand_id": random.randrange(100),
        "price": random.randint(1, 100_000) / 100,
        "in_stock": random.random() < 0.8,
    }
    return grpc.PointStruct(
        id=grpc.PointId(num=point_id),
        vectors=grpc.Vectors(vector=grpc.Vector(dense=convert_vector(vector))),
        payload=payload_to_grpc(payload),
    )


class Catalog:
    def __init__(self, node: Node) -> None:
        self.client = QdrantClient(
            host="127.0.0.1",
            port=node.http_port,
            grpc_port=node.grpc_port,
            prefer_grpc=True,
            timeout=TIMEOUT_SECONDS,
            check_compatibility=False,
            grpc_options={"grpc.use_local_subchannel_pool": 1, "grpc.enable_http_proxy": 0},
        )

    def create_collection(
        self, dimension: int, distance: str, shard_count: int, replication_factor: int = 1
    ) -> None:
        self.client.create_collection(
            COLLECTION_NAME,
            models.VectorParams(size=dimension, distance=models.Distance(distance)),
            shard_number=shard_count,
            replication_factor=replication_factor,
        )
        for name, schema in INDEXED_FIELDS.items():
            self.client.create_payload_index(
                COLLECTION_NAME, name, models.PayloadSchemaType(schema)
            )

    def upsert_vectors(self, first_id: int, vectors: Matrix) -> None:
        for start in range(0, len(vectors), BATCH_SIZE):
            rows = enumerate(vectors[start : start + BATCH_SIZE], first_id + start)
            self.client.upsert(COLLECTION_NAME, [create_point(*row) for row in rows])

    def is_green(self) -> bool:
        return self.client.get_collection(COLLECTION_NAME).status == models.CollectionStatus.GREEN

    def search_ids(self, query: Matrix) -> list[int]:
        """Searches with default parameters, which include the payloads."""
        response = self.client.query_points(COLLECTION_NAME, query.tolist(), limit=LIMIT)
        return [int(point.id) for point in response.points]
