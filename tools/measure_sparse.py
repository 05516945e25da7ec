"""Prints the cost of BM25 searches on one node, and the number of results that are not exact.

The passages are those of `debian_passages.py`. A query has up to 6 terms of a passage that is not
stored. LIVESHARD_BINARY selects another binary than target/release/liveshard.
"""

import argparse
import math
import os
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpx
import numpy as np
from debian_passages import collect_passages
from local_catalog import BATCH_SIZE, LIMIT, TIMEOUT_SECONDS, Node, run_nodes, wait_until
from qdrant_client import QdrantClient, models

QUERY_COUNT = 500
DIMENSION = 32
CATEGORY_COUNT = 16
# The key of each kind of query in the result of `compute_best_scores`.
REFERENCE_STEPS = {"sparse": 1, "filtered": CATEGORY_COUNT, "dense": None, "hybrid": None}


def read_cpu_seconds(node: Node) -> float:
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def generate_dense_vector() -> list[float]:
    return [round(random.gauss(), 2) for _ in range(DIMENSION)]


def load_passages(http: httpx.Client, name: str, passages: list[str], shard_count: int) -> None:
    config = {
        "vectors": {"size": DIMENSION, "distance": "Dot"},
        "sparse_vectors": {"words": {"modifier": "idf"}},
        "shard_number": shard_count,
    }
    http.put(name, json=config).raise_for_status()
    index = {"field_name": "category", "field_schema": "integer"}
    http.put(f"{name}/index", json=index).raise_for_status()
    for start in range(0, len(passages), BATCH_SIZE):
        points = [
            {
                "id": point_id,
                "vector": {
                    "": generate_dense_vector(),
                    "words": {"text": text, "model": "qdrant/bm25", "options": {"avg_len": 10}},
                },
                "payload": {"category": point_id % CATEGORY_COUNT},
            }
            for point_id, text in enumerate(passages[start : start + BATCH_SIZE], start)
        ]
        http.put(f"{name}/points", json={"points": points}).raise_for_status()
    wait_until(lambda: http.get(name).json()["result"]["status"] == "green")


def iterate_vectors(http: httpx.Client, name: str) -> Iterator[dict[str, Any]]:
    offset = 0
    while offset is not None:
        body = {"offset": offset, "limit": 10_000, "with_vector": ["words"], "with_payload": False}
        page = http.post(f"{name}/points/scroll", json=body).json()["result"]
        yield from (point["vector"]["words"] for point in page["points"])
        offset = page["next_page_offset"]


def compute_best_scores(
    vectors: list[dict[str, Any]], queries: list[list[int]]
) -> dict[int, list[list[float]]]:
    """Returns the best scores of each query, among all points and among those of category 0."""
    postings = defaultdict(list)
    for point_id, vector in enumerate(vectors):
        for index, value in zip(vector["indices"], vector["values"], strict=True):
            postings[index].append((point_id, value))
    best_scores = defaultdict(list)
    for indexes in queries:
        scores = np.zeros(len(vectors))
        for index in set(indexes) & postings.keys():
            point_ids, values = np.array(postings[index]).T
            idf = math.log1p((len(vectors) - len(values) + 0.5) / (len(values) + 0.5))
            scores[point_ids.astype(int)] += idf * values
        for step in [1, CATEGORY_COUNT]:
            matches = scores[::step]
            best_scores[step].append(sorted(matches[matches > 0], reverse=True)[:LIMIT])
    return best_scores


def build_arguments(kind: str, indexes: list[int]) -> dict[str, Any]:
    vector = models.SparseVector(indices=indexes, values=[1.0] * len(indexes))
    if kind == "dense":
        return {"query": generate_dense_vector(), "limit": 20}
    if kind == "hybrid":
        prefetches = [
            models.Prefetch(query=vector, using="words", limit=20),
            models.Prefetch(query=generate_dense_vector(), limit=20),
        ]
        return {"prefetch": prefetches, "query": models.FusionQuery(fusion=models.Fusion.RRF)}
    condition = models.FieldCondition(key="category", match=models.MatchValue(value=0))
    query_filter = models.Filter(must=[condition]) if kind == "filtered" else None
    return {"query": vector, "using": "words", "query_filter": query_filter}


def measure_collection(node: Node, passages: list[str], point_count: int, shard_count: int) -> None:
    url = f"http://127.0.0.1:{node.http_port}/collections/"
    with httpx.Client(base_url=url, timeout=TIMEOUT_SECONDS, trust_env=False) as http:
        load_passages(http, "queries", passages[-QUERY_COUNT:], 1)
        index_lists = [vector["indices"] for vector in iterate_vectors(http, "queries")]
        queries = [random.sample(indexes, min(6, len(indexes))) for indexes in index_lists]
        load_passages(http, "passages", passages[:point_count], shard_count)
        best_scores = compute_best_scores(list(iterate_vectors(http, "passages")), queries)
    for protocol in ["REST", "gRPC"]:
        client = QdrantClient(
            host="127.0.0.1",
            port=node.http_port,
            grpc_port=node.grpc_port,
            prefer_grpc=protocol == "gRPC",
        )
        for kind, step in REFERENCE_STEPS.items():
            start_cpu_seconds, latencies_ms, wrong_count = read_cpu_seconds(node), [], 0
            for query_index, indexes in enumerate(queries):
                arguments, start_time = build_arguments(kind, indexes), time.perf_counter()
                hits = client.query_points("passages", with_payload=False, **arguments).points
                latencies_ms.append(1e3 * (time.perf_counter() - start_time))
                if step:
                    scores, expected = [hit.score for hit in hits], best_scores[step][query_index]
                    wrong_count += len(scores) != len(expected) or not np.allclose(scores, expected)
            cpu_ms = 1e3 * (read_cpu_seconds(node) - start_cpu_seconds) / len(queries)
            print(
                f"{point_count} points, {shard_count} shards, {protocol}, {kind}: "
                f"{cpu_ms:.2f} ms of server CPU, median {statistics.median(latencies_ms):.1f} ms, "
                + (f"{wrong_count} wrong" if step else "not checked"),
                flush=True,
            )
        client.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--points", type=int, nargs="+", default=[50_000, 500_000])
    parser.add_argument("--shards", type=int, nargs="+", default=[1, 64])
    arguments, passages = parser.parse_args(), collect_passages()
    if max(arguments.points) + QUERY_COUNT > len(passages):
        parser.error(f"--points must be at most {len(passages) - QUERY_COUNT}")
    for point_count in arguments.points:
        for shard_count in arguments.shards:
            with run_nodes(1) as (node,):
                measure_collection(node, passages, point_count, shard_count)


if __name__ == "__main__":
    main()
