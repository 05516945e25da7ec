"""Prints the cost of each kind of read over REST and gRPC, for a server of Qdrant's protocols.

It creates a catalog of clustered vectors, unless the server has one of that size. A cell has the
server's mean CPU time, and in parentheses the median latency, which includes the client's overhead.
"""

import argparse
import functools
import statistics
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from local_catalog import BATCH_SIZE, LIMIT, TIMEOUT_SECONDS, wait_until
from qdrant_client import QdrantClient, models
from server_cpu import add_server_options, read_cpu_seconds, wait_until_idle

DIMENSION = 384
CLUSTER_COUNT = 200
LATENT_DIMENSION = 32
WORD_COUNT = 2000
REPEAT_COUNT = 15
FIELD_SCHEMAS: dict[str, Any] = {
    "brand": "keyword",
    "model": "keyword",
    "price": "float",
    "location": "geo",
    "title": models.TextIndexParams(type=models.TextIndexType.TEXT, phrase_matching=True),
}


def load_catalog(client: QdrantClient, name: str, point_count: int, shard_count: int) -> None:
    config = models.VectorParams(size=DIMENSION, distance=models.Distance.COSINE)
    client.create_collection(name, config, shard_number=shard_count)
    for field_name, schema in FIELD_SCHEMAS.items():
        client.create_payload_index(name, field_name, schema)
    random = np.random.default_rng(1)
    centers = random.normal(size=(CLUSTER_COUNT, LATENT_DIMENSION))
    axes = random.normal(size=(LATENT_DIMENSION, DIMENSION))
    for start in range(0, point_count, BATCH_SIZE):
        ids = range(start, min(start + BATCH_SIZE, point_count))
        latents = random.choice(centers, len(ids)) + random.normal(
            size=(len(ids), LATENT_DIMENSION)
        )
        vectors = latents @ axes + random.normal(size=(len(ids), DIMENSION))
        payloads: list[dict[str, Any] | None] = [
            {
                "brand": f"brand{random.zipf(1.3) % 500}",
                "model": f"model{random.integers(60_000)}",
                "price": random.uniform(1, 1000),
                "location": {"lat": random.uniform(36, 60), "lon": random.uniform(-10, 25)},
                "title": " ".join(f"word{rank % WORD_COUNT}" for rank in random.zipf(1.2, 8)),
            }
            for _ in ids
        ]
        client.upsert(
            name, models.Batch(ids=list(ids), vectors=vectors.tolist(), payloads=payloads)
        )
    wait_until(lambda: client.get_collection(name).status == models.CollectionStatus.GREEN)


def list_requests(client: QdrantClient, name: str) -> dict[str, Callable[[int], object]]:
    """The argument of each request is the id of the first point that it refers to."""

    def create_filter(condition: models.FieldCondition) -> models.Filter:
        return models.Filter(must=[condition])

    def create_circle_filter(radius_meters: float) -> models.Filter:
        center = models.GeoPoint(lat=48, lon=8)
        circle = models.GeoRadius(center=center, radius=radius_meters)
        return create_filter(models.FieldCondition(key="location", geo_radius=circle))

    def count_phrase(phrase: str) -> object:
        condition = models.FieldCondition(key="title", match=models.MatchPhrase(phrase=phrase))
        return client.count(name, create_filter(condition))

    def create_pairs(first_id: int) -> list[models.ContextPair]:
        ids = [first_id + 1, first_id + 3]
        return [models.ContextPair(positive=point_id, negative=point_id + 1) for point_id in ids]

    def recommend_points(first_id: int, strategy: models.RecommendStrategy) -> object:
        examples = models.RecommendInput(
            positive=[first_id, first_id + 1], negative=[first_id + 2], strategy=strategy
        )
        return query_points(models.RecommendQuery(recommend=examples))

    query_points = functools.partial(client.query_points, name, limit=LIMIT)
    price_filter = create_filter(models.FieldCondition(key="price", range=models.Range(lt=300)))
    return {
        "retrieve": lambda first_id: client.retrieve(name, [first_id]),
        "nearest": query_points,
        "nearest within 500 km": lambda first_id: query_points(
            first_id, query_filter=create_circle_filter(500e3)
        ),
        "exact search": lambda first_id: query_points(
            first_id, search_params=models.SearchParams(exact=True)
        ),
        "count within 500 km": lambda _: client.count(name, create_circle_filter(500e3)),
        "count within 30 km": lambda _: client.count(name, create_circle_filter(30e3)),
        "count by phrase": lambda _: count_phrase("word2 word3"),
        "count by phrase of three words": lambda _: count_phrase("word1 word2 word3"),
        "count by range": lambda _: client.count(name, price_filter),
        "facet of 60,000 values": lambda _: client.facet(name, "model"),
        "facet of brands": lambda _: client.facet(name, "brand"),
        "facet of brands, filtered": lambda _: client.facet(name, "brand", price_filter),
        "discover": lambda first_id: query_points(
            models.DiscoverQuery(
                discover=models.DiscoverInput(target=first_id, context=create_pairs(first_id))
            )
        ),
        "context": lambda first_id: query_points(
            models.ContextQuery(context=create_pairs(first_id))
        ),
        "best_score": lambda first_id: recommend_points(
            first_id, models.RecommendStrategy.BEST_SCORE
        ),
        "sum_scores": lambda first_id: recommend_points(
            first_id, models.RecommendStrategy.SUM_SCORES
        ),
        "groups": lambda first_id: client.query_points_groups(name, "brand", first_id),
        "order_by": lambda _: client.scroll(name, order_by="price"),
        "filtered scroll": lambda first_id: client.scroll(name, price_filter, offset=first_id),
    }


def measure_request(pid: int, send_request: Callable[[int], object]) -> str:
    send_request(0)
    durations_ms, start_cpu_seconds = [], read_cpu_seconds(pid)
    for index in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        send_request(10 * index)
        durations_ms.append(1000 * (time.perf_counter() - start_time))
    cpu_ms = 1000 * (read_cpu_seconds(pid) - start_cpu_seconds) / REPEAT_COUNT
    return f"{cpu_ms:.2f} ({statistics.median(durations_ms):.1f})"


def connect_clients(url: str, grpc_port: int) -> list[QdrantClient]:
    """Returns a REST client and a gRPC client."""
    return [
        QdrantClient(
            url,
            grpc_port=grpc_port,
            prefer_grpc=prefers_grpc,
            timeout=TIMEOUT_SECONDS,
            check_compatibility=False,
        )
        for prefers_grpc in [False, True]
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_server_options(parser)
    parser.add_argument("--points", type=int, default=300_000)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--match", default="", help="a substring of the names of the requests")
    arguments = parser.parse_args()
    name = f"requests_{arguments.points}_{arguments.shards}"
    clients = connect_clients(arguments.url, arguments.grpc_port)
    if not clients[0].collection_exists(name):
        load_catalog(clients[1], name, arguments.points, arguments.shards)
    wait_until_idle(arguments.pid)
    requests = [list_requests(client, name) for client in clients]
    print("| Request | REST, ms of CPU (of latency) | gRPC |\n| --- | --- | --- |")
    for request_name in requests[0]:
        if arguments.match in request_name:
            cells = [measure_request(arguments.pid, by_name[request_name]) for by_name in requests]
            print(f"| {request_name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
