"""Prints the cost of datatypes, multi-vectors and vector name changes, for a server of Qdrant's protocols.

The server must run on this machine and have no other load. Each query is compared with NumPy.
"""

import argparse
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from local_catalog import LIMIT, wait_until
from measure_requests import connect_clients
from numpy.typing import NDArray
from qdrant_client import QdrantClient, models

NAME = "vector_kinds"
DIMENSION = 768
MEAN_DIMENSION = 64
TOKEN_DIMENSION = 128
TOKEN_COUNT = 64
QUERY_TOKEN_COUNT = 32
PREFETCH_LIMIT = 100
QUERY_COUNT = 100
SCAN_COUNT = 5
BATCH_SIZE = 100
SETTLING_SECONDS = 15

Array = NDArray[Any]
Query = tuple[dict[str, Any], Array]


class Server:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.process_directory = Path(f"/proc/{arguments.pid}")
        self.data_directory: Path = arguments.data_directory
        self.clients = connect_clients(arguments.url, arguments.grpc_port)

    def read_cpu_ms(self) -> float:
        paths = self.process_directory.glob("task/*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e6

    def load_collection(self, config: dict[str, Any], vectors: dict[str, Array]) -> str:
        """Returns the size of the collection's files, without the log."""
        client = self.clients[1]
        client.delete_collection(NAME)
        client.create_collection(NAME, config)
        point_count = len(next(iter(vectors.values())))
        for start in range(0, point_count, BATCH_SIZE):
            ids = list(range(start, min(start + BATCH_SIZE, point_count)))
            batch = {name: matrix[ids].tolist() for name, matrix in vectors.items()}
            client.upsert(NAME, models.Batch.model_construct(ids=ids, vectors=batch))
        wait_until(lambda: client.get_collection(NAME).status == models.CollectionStatus.GREEN)
        time.sleep(SETTLING_SECONDS)
        paths = (path for path in self.data_directory.rglob("*") if "wal" not in path.parts)
        return f"{sum(path.stat().st_blocks for path in paths) * 512 / 1e6:.0f} MB"

    def measure_queries(self, label: str, queries: list[Query]) -> None:
        """Each query has its arguments and the ids that it should return."""
        cells = []
        for client in self.clients:
            start_cpu_ms, latencies_ms, found_count = self.read_cpu_ms(), [], 0
            for arguments, expected_ids in queries:
                start_time = time.perf_counter()
                hits = client.query_points(NAME, with_payload=False, **arguments).points
                latencies_ms.append(1e3 * (time.perf_counter() - start_time))
                found_count += len({hit.id for hit in hits} & set(expected_ids))
            cpu_ms = (self.read_cpu_ms() - start_cpu_ms) / len(queries)
            cells.append(f"{cpu_ms:.2f} ({statistics.median(latencies_ms):.1f})")
        print(f"| {label} | {' | '.join(cells)} | {found_count / len(queries) / LIMIT:.3f} |")

    def measure_call(self, label: str, call: Callable[[QdrantClient, str], object]) -> None:
        cells = []
        for index, client in enumerate(self.clients):
            start_time = time.perf_counter()
            call(client, f"added{index}")
            cells.append(f"({1e3 * (time.perf_counter() - start_time):.1f})")
        print(f"| {label} | {' | '.join(cells)} | |")


def generate_vectors(rng: np.random.Generator, count: int, dimension: int) -> Array:
    """Returns clustered vectors with integer components, which every datatype represents."""
    centers = rng.normal(size=(200, 32))
    latents = rng.choice(centers, count) + rng.normal(size=(count, 32))
    vectors: Array = 128 + 4 * latents @ rng.normal(size=(32, dimension))
    return vectors.round().clip(0, 255).astype(np.float32)


def measure_datatypes(server: Server, point_count: int) -> None:
    vectors = generate_vectors(np.random.default_rng(1), point_count + QUERY_COUNT, DIMENSION)
    stored, norms = vectors[:point_count], np.square(vectors[:point_count]).sum(axis=1)
    queries = [
        ({"query": query.tolist(), "using": "v"}, np.argsort(norms / 2 - stored @ query)[:LIMIT])
        for query in vectors[point_count:]
    ]
    exact = {"search_params": models.SearchParams(exact=True)}
    for datatype in map(models.Datatype, ["float32", "float16", "uint8"]):
        params = models.VectorParams(
            size=DIMENSION, distance=models.Distance.EUCLID, datatype=datatype
        )
        size = server.load_collection({"v": params}, {"v": stored})
        server.measure_queries(f"{point_count} x {datatype.value}, {size}: search", queries)
        scans = [(arguments | exact, ids) for arguments, ids in queries[:SCAN_COUNT]]
        server.measure_queries(f"{point_count} x {datatype.value}: exact search", scans)
    dense = models.DenseVectorConfig(size=DIMENSION, distance=models.Distance.DOT)
    config = models.DenseVectorNameConfig(dense=dense)
    server.measure_call(
        "Add a name", lambda client, name: client.create_vector_name(NAME, name, config)
    )
    server.measure_call("Remove a name", lambda client, name: client.delete_vector_name(NAME, name))


def rank_by_max_sim(tokens: Array, query: Array, ids: Array) -> Array:
    scores = (tokens[ids] @ query.T).max(axis=1).sum(axis=1)
    return ids[np.argsort(-scores)[:LIMIT]]


def measure_multi_vectors(server: Server, point_count: int) -> None:
    rng = np.random.default_rng(2)

    def generate_tokens(shape: tuple[int, ...]) -> Array:
        return rng.standard_normal(shape, dtype=np.float32)

    means = generate_vectors(rng, point_count + QUERY_COUNT, MEAN_DIMENSION) - 128
    means, mean_queries = means[:point_count], means[point_count:]
    tokens = generate_tokens((point_count, TOKEN_COUNT, TOKEN_DIMENSION))
    for datatype in map(models.Datatype, ["float32", "float16"]):
        token_params = models.VectorParams(
            size=TOKEN_DIMENSION,
            distance=models.Distance.DOT,
            datatype=datatype,
            multivector_config=models.MultiVectorConfig(
                comparator=models.MultiVectorComparator.MAX_SIM
            ),
            hnsw_config=models.HnswConfigDiff(m=0),
        )
        mean_params = models.VectorParams(size=MEAN_DIMENSION, distance=models.Distance.DOT)
        config = {"mean": mean_params, "tokens": token_params}
        size = server.load_collection(config, {"mean": means, "tokens": tokens})
        prefetches, rescorings, scans = [], [], []
        for index, mean in enumerate(mean_queries):
            query = generate_tokens((QUERY_TOKEN_COUNT, TOKEN_DIMENSION))
            prefetch = {"query": mean.tolist(), "using": "mean", "limit": PREFETCH_LIMIT}
            hits = server.clients[1].query_points(NAME, with_payload=False, **prefetch).points
            prefetches.append((prefetch, np.argsort(-means @ mean)[:LIMIT]))
            arguments = {"query": query.tolist(), "using": "tokens"}
            expected_ids = rank_by_max_sim(tokens, query, np.array([hit.id for hit in hits]))
            rescorings.append((arguments | {"prefetch": models.Prefetch(**prefetch)}, expected_ids))
            if index < SCAN_COUNT:
                scans.append((arguments, rank_by_max_sim(tokens, query, np.arange(point_count))))
        label = f"{point_count} multi-vectors of {datatype.value}"
        server.measure_queries(f"{label}, {size}: prefetch alone", prefetches)
        server.measure_queries(f"{label}: prefetch and rescoring", rescorings)
        server.measure_queries(f"{label}: scan", scans)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:6333")
    parser.add_argument("--grpc-port", type=int, default=6334)
    parser.add_argument("--pid", type=int, required=True)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--points", type=int, nargs="*", default=[10_000, 100_000])
    parser.add_argument("--multi-points", type=int, nargs="*", default=[1_000, 10_000])
    arguments = parser.parse_args()
    server = Server(arguments)
    print("| Request | REST: server CPU (median latency) in ms | gRPC | Recall |")
    print("| --- | --- | --- | --- |")
    for point_count in arguments.multi_points:
        measure_multi_vectors(server, point_count)
    for point_count in arguments.points:
        measure_datatypes(server, point_count)


if __name__ == "__main__":
    main()
