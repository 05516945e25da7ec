#!/usr/bin/env python3
"""Measure how many queries repeat or omit a point on pages that random nodes coordinate."""

import argparse
import http.client
import json
import random
import time

import numpy as np
from local_catalog import COLLECTION_NAME, Catalog, Node, run_nodes, wait_until
from vector_stream import Matrix

RESULT_COUNT = 100
LATENT_DIMENSION = 16
# Longer than the delay between a write and the training that it causes.
SETTLING_SECONDS = 3
FILTERS: dict[str, object] = {
    "none": None,
    "80%": {"must": [{"key": "in_stock", "match": {"value": True}}]},
    "30%": {"must": [{"key": "price", "range": {"lt": 300}}]},
    "6%": {"must": [{"key": "category", "match": {"value": "category-3"}}]},
    "unindexed": {"must_not": [{"key": "category", "match": {"text": "3"}}]},
}


def generate_vectors(vector_count: int, dimension: int) -> Matrix:
    generator = np.random.default_rng(1)
    latent_vectors = generator.standard_normal((vector_count, LATENT_DIMENSION))
    vectors = latent_vectors @ generator.standard_normal((LATENT_DIMENSION, dimension))
    return (vectors + generator.standard_normal(vectors.shape)).astype(np.float32)


class RandomNodeClient:
    def __init__(self, nodes: list[Node]) -> None:
        self.connections = [
            http.client.HTTPConnection("127.0.0.1", node.http_port) for node in nodes
        ]

    def query_ids(self, **request: object) -> list[int]:
        connection = random.choice(self.connections)
        connection.request(
            "POST",
            f"/collections/{COLLECTION_NAME}/points/query",
            json.dumps(request).encode(),
            {"content-type": "application/json"},
        )
        return [point["id"] for point in json.load(connection.getresponse())["result"]["points"]]


def measure_pages(
    client: RandomNodeClient, queries: Matrix, filter_name: str, page_sizes: list[int]
) -> None:
    failure_counts = dict.fromkeys(page_sizes, 0)
    found_counts = dict.fromkeys(page_sizes, 0)
    first_page_found_counts = dict.fromkeys(page_sizes, 0)
    for query in queries:
        request = {"query": query.tolist(), "filter": FILTERS[filter_name]}
        exact_ids = client.query_ids(**request, limit=RESULT_COUNT, params={"exact": True})
        for size in page_sizes:
            offsets = range(0, RESULT_COUNT, size)
            pages = [client.query_ids(**request, offset=offset, limit=size) for offset in offsets]
            ids = [point_id for page in pages for point_id in page]
            failure_counts[size] += len(set(ids)) < size * len(pages)
            found_counts[size] += len(set(ids[:RESULT_COUNT]).intersection(exact_ids))
            first_page_found_counts[size] += len(set(pages[0]).intersection(exact_ids[:size]))
    for size in page_sizes:
        print(
            f"filter {filter_name}, pages of {size}: "
            f"{failure_counts[size] / len(queries):.1%} inconsistent, "
            f"recall@{size} {first_page_found_counts[size] / size / len(queries):.3f}, "
            f"recall@{RESULT_COUNT} {found_counts[size] / RESULT_COUNT / len(queries):.3f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--shard-count", type=int, default=12)
    parser.add_argument("--replication-factor", type=int, default=2)
    parser.add_argument("--dimension", type=int, default=96)
    parser.add_argument("--vector-count", type=int, default=40_000)
    parser.add_argument("--overwrite-count", type=int, default=0)
    parser.add_argument("--query-count", type=int, default=300)
    parser.add_argument("--page-sizes", type=int, nargs="+", default=[7, 10, 24, 50])
    parser.add_argument("--filters", choices=FILTERS, nargs="+", default=list(FILTERS))
    arguments = parser.parse_args()
    queries, overwrites, vectors = np.split(
        generate_vectors(
            arguments.query_count + arguments.overwrite_count + arguments.vector_count,
            arguments.dimension,
        ),
        [arguments.query_count, arguments.query_count + arguments.overwrite_count],
    )
    with run_nodes(arguments.node_count) as nodes:
        catalog = Catalog(nodes[0])
        catalog.create_collection(
            arguments.dimension, "Cosine", arguments.shard_count, arguments.replication_factor
        )
        for batch in [vectors, overwrites]:
            catalog.upsert_vectors(0, batch)
            time.sleep(SETTLING_SECONDS)
            wait_until(catalog.is_green)
        for filter_name in arguments.filters:
            measure_pages(RandomNodeClient(nodes), queries, filter_name, arguments.page_sizes)


if __name__ == "__main__":
    main()
