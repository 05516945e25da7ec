"""Prints the CPU time of BM25 and hybrid searches on one server of Qdrant's protocols.

It loads real passages with their embeddings, unless the server has that collection. A query is
another passage: its embedding, and up to 6 of its terms. Results are compared with exact ones.
"""

import argparse
import math
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
from debian_passages import collect_passages
from local_catalog import BATCH_SIZE, LIMIT, TIMEOUT_SECONDS, convert_vector, wait_until
from measure_requests import connect_clients
from qdrant_client import QdrantClient, grpc, models
from server_cpu import add_server_options, read_cpu_seconds, wait_until_idle
from vector_stream import Matrix

QUERY_COUNT = 500
# The rows of each query file of `build_embeddings.py`. Their passages precede those of the points.
HELD_OUT_COUNT = 10_000
CATEGORY_COUNT = 16
PREFETCH_LIMIT = 20
CONCURRENCY = 8


def read_fbin(path: Path) -> Matrix:
    shape = tuple(np.fromfile(path, dtype="<u4", count=2).tolist())
    return np.memmap(path, dtype=np.float32, mode="r", offset=8, shape=shape)


def load_passages(
    client: QdrantClient, name: str, passages: list[str], vectors: Matrix, shard_count: int
) -> None:
    """Uses the settings with which Qdrant is fastest: 8-bit codes, and one segment per shard."""
    codes = models.ScalarQuantizationConfig(type=models.ScalarType.INT8, always_ram=True)
    client.create_collection(
        name,
        {"dense": models.VectorParams(size=vectors.shape[1], distance=models.Distance.COSINE)},
        {"words": models.SparseVectorParams(modifier=models.Modifier.IDF)},
        shard_number=shard_count,
        on_disk_payload=False,
        quantization_config=models.ScalarQuantization(scalar=codes),
        optimizers_config=models.OptimizersConfigDiff(
            default_segment_number=1, max_segment_size=10**9, indexing_threshold=0
        ),
    )
    client.create_payload_index(name, "category", models.PayloadSchemaType.INTEGER)
    options = {"avg_len": grpc.Value(double_value=10)}

    def create_point(point_id: int) -> grpc.PointStruct:
        document = grpc.Document(text=passages[point_id], model="qdrant/bm25", options=options)
        dense = grpc.Vector(dense=convert_vector(vectors[point_id]))
        named_vectors = {"dense": dense, "words": grpc.Vector(document=document)}
        return grpc.PointStruct(
            id=grpc.PointId(num=point_id),
            vectors=grpc.Vectors(vectors=grpc.NamedVectors(vectors=named_vectors)),
            payload={"category": grpc.Value(integer_value=point_id % CATEGORY_COUNT)},
        )

    for start in range(0, len(passages), BATCH_SIZE):
        points = map(create_point, range(start, min(start + BATCH_SIZE, len(passages))))
        client.grpc_points.Upsert(grpc.UpsertPoints(collection_name=name, wait=True, points=points))
    threshold = models.OptimizersConfigDiff(indexing_threshold=1000)
    client.update_collection(name, optimizers_config=threshold)


def iterate_sparse_vectors(client: QdrantClient, name: str) -> Iterator[grpc.SparseVector]:
    selector = grpc.WithVectorsSelector(include=grpc.VectorsSelector(names=["words"]))
    request = grpc.ScrollPoints(collection_name=name, limit=10_000, with_vectors=selector)
    while True:
        page = client.grpc_points.Scroll(request, timeout=TIMEOUT_SECONDS)
        yield from (point.vectors.vectors.vectors["words"].sparse for point in page.result)
        if not page.HasField("next_page_offset"):
            return
        request.offset.CopyFrom(page.next_page_offset)


def iterate_exact_scores(
    vectors: Iterator[grpc.SparseVector], queries: list[list[int]]
) -> Iterator[npt.NDArray[np.float64]]:
    """Yields the scores of all points for each query."""
    postings: dict[int, list[tuple[int, float]]] = {i: [] for query in queries for i in query}
    point_count = 0
    for point_count, vector in enumerate(vectors, 1):
        for index, value in zip(vector.indices, vector.values, strict=True):
            if index in postings:
                postings[index].append((point_count - 1, value))
    for indexes in queries:
        scores = np.zeros(point_count)
        for index in filter(postings.get, indexes):
            point_ids, values = np.array(postings[index]).T
            idf = math.log1p((point_count - len(values) + 0.5) / (len(values) + 0.5))
            scores[point_ids.astype(int)] += idf * values
        yield scores


def select_best_scores(scores: npt.NDArray[Any], limit: int) -> list[float]:
    return sorted(np.partition(scores[scores > 0], -min(limit, (scores > 0).sum()))[-limit:])[::-1]


def build_requests(name: str, indexes: list[int], vector: Matrix, ef: int | None) -> dict[str, Any]:
    terms = grpc.SparseVector(indices=indexes, values=[1.0] * len(indexes))
    sparse = {"query": grpc.Query(nearest=grpc.VectorInput(sparse=terms)), "using": "words"}
    dense = {
        "query": grpc.Query(nearest=grpc.VectorInput(dense=convert_vector(vector))),
        "using": "dense",
        "params": grpc.SearchParams(
            hnsw_ef=ef, quantization=grpc.QuantizationSearchParams(rescore=True)
        ),
        "limit": PREFETCH_LIMIT,
    }
    condition = grpc.FieldCondition(key="category", match=grpc.Match(integer=0))
    prefetches = [sparse | {"limit": PREFETCH_LIMIT}, dense]
    arguments_by_kind: dict[str, dict[str, Any]] = {
        "sparse": sparse | {"limit": LIMIT},
        "filtered": sparse | {"limit": LIMIT, "filter": {"must": [{"field": condition}]}},
        "dense": dense,
        "hybrid": {"prefetch": prefetches, "query": {"fusion": "RRF"}, "limit": LIMIT},
    }
    return {
        kind: grpc.QueryPoints(collection_name=name, **arguments)
        for kind, arguments in arguments_by_kind.items()
    }


def describe_results(kind: str, results: list[list[float]], expected: list[list[float]]) -> str:
    pairs = list(zip(results, expected, strict=True))
    if kind == "dense":
        hit_count = sum(score > best[-1] - 1e-5 for scores, best in pairs for score in scores)
        return f"recall {hit_count / sum(map(len, expected)):.3f}"
    exact_count = sum(len(left) == len(right) and np.allclose(left, right) for left, right in pairs)
    return f"{exact_count} of {len(pairs)} exact"


def prepare_queries(
    client: QdrantClient, name: str, arguments: argparse.Namespace
) -> tuple[list[tuple[list[int], Matrix]], dict[str, list[list[float]]]]:
    """Loads what the server lacks. Returns the queries, and their best scores by kind."""
    vectors = read_fbin(arguments.dataset / "points.fbin")[: arguments.points]
    query_vectors = read_fbin(arguments.dataset / "queries-reporting.fbin")[:QUERY_COUNT]
    if len(vectors) < arguments.points:
        raise ValueError(f"--points is {arguments.points}, but --dataset has {len(vectors)}")
    if not client.collection_exists(name):
        passages = collect_passages()[HELD_OUT_COUNT:]
        client.delete_collection("queries")
        load_passages(client, "queries", passages[:QUERY_COUNT], query_vectors, 1)
        passages = passages[HELD_OUT_COUNT:][: arguments.points]
        load_passages(client, name, passages, vectors, arguments.shards)
    generator = random.Random(1)
    index_lists = [
        sorted(generator.sample(sorted(vector.indices), min(6, len(vector.indices))))
        for vector in iterate_sparse_vectors(client, "queries")
    ]
    expected: dict[str, list[list[float]]] = {"sparse": [], "filtered": [], "dense": []}
    for scores in iterate_exact_scores(iterate_sparse_vectors(client, name), index_lists):
        expected["sparse"].append(select_best_scores(scores, LIMIT))
        expected["filtered"].append(select_best_scores(scores[::CATEGORY_COUNT], LIMIT))
    for batch in np.array_split(query_vectors, 5):
        expected["dense"] += [select_best_scores(row, PREFETCH_LIMIT) for row in batch @ vectors.T]
    wait_until(lambda: client.get_collection(name).status == models.CollectionStatus.GREEN)
    return list(zip(index_lists, query_vectors, strict=True)), expected


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_server_options(parser)
    parser.add_argument("dataset", type=Path, help="the output directory of build_embeddings.py")
    parser.add_argument("--points", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--hnsw-ef", type=int, nargs="+", default=[None] * 3, help="one per run")
    parser.add_argument("--repeats", type=int, default=4, help="requests per query in a run")
    arguments = parser.parse_args()
    name = f"passages_{arguments.points}_{arguments.shards}"
    _, client = connect_clients(arguments.url, arguments.grpc_port)
    queries, expected = prepare_queries(client, name, arguments)
    wait_until_idle(arguments.pid)
    for ef in arguments.hnsw_ef:
        requests = [build_requests(name, *query, ef) for query in queries] * arguments.repeats
        for kind in requests[0]:
            start_seconds = read_cpu_seconds(arguments.pid)
            with ThreadPoolExecutor(CONCURRENCY) as executor:
                messages = [request[kind] for request in requests]
                responses = list(executor.map(client.grpc_points.Query, messages))
            cpu_ms = 1e3 * (read_cpu_seconds(arguments.pid) - start_seconds) / len(requests)
            results = [[hit.score for hit in reply.result] for reply in responses[-len(queries) :]]
            check = describe_results(kind, results, expected[kind]) if kind in expected else ""
            print(f"| {name} | {kind} | ef {ef} | {cpu_ms:.3f} ms | {check} |", flush=True)


if __name__ == "__main__":
    main()
