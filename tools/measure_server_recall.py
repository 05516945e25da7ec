#!/usr/bin/env python3
"""Measure the default recall@10 of a 3-node cluster on the output of `measure_search --export`."""

import argparse
import time

import httpx
import numpy as np
from local_catalog import COLLECTION_NAME, LIMIT, Catalog, run_nodes, wait_until
from vector_stream import Matrix, read_vectors

# The trainer checks for drift every 60 s. The rest is for the training.
DRIFT_DETECTION_SECONDS = 90


def compute_similarities(queries: Matrix, vectors: Matrix, distance: str) -> Matrix:
    """Higher is better. Cosine vectors are exported with unit length."""
    similarities = queries @ vectors.T
    if distance == "Euclid":
        similarities -= 0.5 * np.einsum("ij,ij->i", vectors, vectors)
    return similarities


def measure_recall(catalog: Catalog, queries: Matrix, similarities: Matrix) -> float:
    """Counts ties with the last exact neighbor as correct."""
    found_count = 0
    for query, row in zip(queries, similarities, strict=True):
        threshold = np.partition(row, -LIMIT)[-LIMIT]
        found_count += int(np.sum(row[catalog.search_ids(query)] >= threshold))
    return found_count / (LIMIT * len(queries))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dimension", type=int, default=384)
    parser.add_argument("--distance", choices=["Cosine", "Dot", "Euclid"], default="Cosine")
    parser.add_argument("--vector-count", type=int, default=1_000_000)
    parser.add_argument("--query-count", type=int, default=1000)
    parser.add_argument(
        "--trained-count", type=int, help="wait for the index after this many vectors"
    )
    arguments = parser.parse_args()
    vectors = read_vectors(arguments.vector_count, arguments.dimension)
    queries = read_vectors(arguments.query_count, arguments.dimension)
    similarities = compute_similarities(queries, vectors, arguments.distance)
    trained_count = arguments.trained_count or len(vectors)
    with run_nodes(3) as nodes:
        catalog = Catalog(nodes[0])

        def report_recall(stage: str) -> None:
            url = f"http://127.0.0.1:{nodes[0].http_port}/collections/{COLLECTION_NAME}"
            estimate = httpx.get(url, trust_env=False).json()["result"]["estimated_recall"]
            recall = measure_recall(catalog, queries, similarities)
            print(f"{stage}: recall {recall:.3f}, estimated_recall {estimate}", flush=True)

        catalog.create_collection(arguments.dimension, arguments.distance, shard_count=64)
        catalog.upsert_vectors(0, vectors[:trained_count])
        wait_until(catalog.is_green)
        if trained_count < len(vectors):
            catalog.upsert_vectors(trained_count, vectors[trained_count:])
            report_recall("after the last write")
            time.sleep(DRIFT_DETECTION_SECONDS)
            wait_until(catalog.is_green)
        report_recall("green")


if __name__ == "__main__":
    main()
