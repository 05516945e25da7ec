#!/usr/bin/env python3
"""Measure faiss's HNSW graphs on the output of `measure_scaling --export`, as rows of its CSV.

Each shard has one graph over full vectors. `efSearch` is the lowest that reaches the target recall.
"""

import argparse
import time

import faiss
import numpy as np
from vector_stream import Matrix, read_vectors

LIMIT = 10
NEIGHBOR_COUNT = 16
EF_CONSTRUCTION = 100
EF_SEARCH_VALUES = sorted({round(1.2**exponent) for exponent in range(46)})
REPETITION_COUNT = 3


def build_graph(vectors: Matrix) -> faiss.IndexHNSWFlat:
    graph = faiss.IndexHNSWFlat(vectors.shape[1], NEIGHBOR_COUNT, faiss.METRIC_INNER_PRODUCT)
    graph.hnsw.efConstruction = EF_CONSTRUCTION
    graph.add(vectors)
    return graph


def measure_searches(
    graphs: list[faiss.IndexHNSWFlat], queries: Matrix, thresholds: Matrix
) -> tuple[float, float]:
    """Returns the recall, and the CPU microseconds per search without the merge."""
    start_time = time.thread_time()
    scores = [graph.search(queries, LIMIT)[0] for graph in graphs]
    cpu_us = 1e6 * (time.thread_time() - start_time) / len(queries)
    found_counts = np.sum(np.hstack(scores) >= thresholds, axis=1)
    return float(np.minimum(found_counts, LIMIT).mean()) / LIMIT, cpu_us


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dimension", type=int, default=384)
    parser.add_argument("--vector-count", type=int, default=1_000_000)
    parser.add_argument("--query-count", type=int, default=1000)
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[1, 64])
    parser.add_argument("--target-recall", type=float, default=0.95)
    arguments = parser.parse_args()
    vectors = read_vectors(arguments.vector_count, arguments.dimension)
    queries = read_vectors(arguments.query_count, arguments.dimension)
    exact_scores, _ = faiss.knn(queries, vectors, LIMIT, faiss.METRIC_INNER_PRODUCT)
    # The margin covers the rounding differences between two kernels.
    thresholds = exact_scores[:, -1:] - np.float32(1e-6)
    # Vectors and the 4-byte links of the base layer. The upper layers are negligible.
    index_bytes = vectors.nbytes + 4 * 2 * NEIGHBOR_COUNT * len(vectors)
    thread_count = faiss.omp_get_max_threads()
    for shard_count in arguments.shard_counts:
        faiss.omp_set_num_threads(thread_count)
        graphs = [build_graph(vectors[shard::shard_count]) for shard in range(shard_count)]
        faiss.omp_set_num_threads(1)
        for ef_search in EF_SEARCH_VALUES:
            for index in range(shard_count):
                graphs[index].hnsw.efSearch = ef_search
            if measure_searches(graphs, queries, thresholds)[0] >= arguments.target_recall:
                break
        for _ in range(REPETITION_COUNT):
            recall, cpu_us = measure_searches(graphs, queries, thresholds)
            print(
                f"hnsw,{arguments.dimension},{len(vectors)},{shard_count},{recall:.3f},,"
                f"{cpu_us:.0f},{index_bytes}",
                flush=True,
            )
        graphs.clear()


if __name__ == "__main__":
    main()
