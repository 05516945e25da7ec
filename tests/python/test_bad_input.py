"""Seeded mutations of valid requests: none may cause a 5xx, and a 4xx must change nothing."""

import copy
import os
import random
from collections.abc import Iterator
from typing import Any

import httpx
import pytest
from dev_cluster import TIMEOUT_SECONDS, DevCluster
from reference import DIMENSION, MirroredCollection
from test_prefetch import BOOSTS
from test_reads import CONDITIONS

MUTATION_COUNT = int(os.environ.get("MUTATION_COUNT", "150"))
VECTOR = [0.5] * DIMENSION
PAIR = {"positive": 1, "negative": VECTOR}
PREFETCH = {"query": 2, "using": "Dot", "limit": 20, "params": {"hnsw_ef": 50}}
PAGE = {"limit": 3, "offset": 1, "with_payload": ["offers[].size"], "with_vector": ["Dot"]}
POINTS = [{"id": index, "vector": {"Dot": VECTOR}, "payload": {"stock": 1}} for index in (1, 2)]
VECTOR_QUERIES = [
    {"nearest": VECTOR, "mmr": {"diversity": 0.5, "candidates_limit": 9}},
    {"recommend": {"positive": [1], "negative": [VECTOR]}},
    {"recommend": {"positive": [1], "negative": [VECTOR], "strategy": "sum_scores"}},
    {"discover": {"target": 3, "context": [PAIR]}},
    {"context": PAIR},
]
OTHER_QUERIES = [
    {"order_by": {"key": "price", "direction": "desc", "start_from": 50}},
    {"sample": "random"},
    {"rrf": {"k": 2, "weights": [1]}},
    {"dbsf": {"weights": [1]}},
    {"formula": {"sum": BOOSTS}, "defaults": {"discount": 1}},
]
QUERIES = [
    *({"query": query, "using": "Euclid", "score_threshold": 3} for query in VECTOR_QUERIES),
    *({"query": query, "prefetch": [PREFETCH]} for query in OTHER_QUERIES),
]
OPERATIONS = [
    {"upsert": {"points": POINTS, "update_filter": {"should": CONDITIONS[:3]}}},
    {"upsert": {"batch": {"ids": [3], "vectors": {"Dot": [VECTOR]}, "payloads": [{}]}}},
    {"update_vectors": {"points": POINTS}},
    {"set_payload": {"points": [1, 5], "payload": {"count": 9}, "key": "offers[0]"}},
    {"delete_payload": {"filter": {"must": CONDITIONS[0]}, "keys": ["note"]}},
    {"delete_vectors": {"points": [2], "vector": ["Dot"]}},
]
BODIES_BY_PATH = {
    "points/query": [query | PAGE for query in QUERIES],
    "points/query/groups": [query | {"group_by": "colors", "group_size": 2} for query in QUERIES],
    "points/scroll": [PAGE | {"filter": {"must": [condition]}} for condition in CONDITIONS],
    "facet": [{"key": "colors", "limit": 2, "filter": {"should": CONDITIONS}}],
    "points/batch": [{"operations": OPERATIONS}],
}
REPLACEMENTS = [
    *(None, True, [], [[]], {}, {"": {}}, PAIR, PREFETCH, *VECTOR_QUERIES, *OTHER_QUERIES[:4]),
    *(0, 1, -1, 2**32, 2**63, 2**64 - 1, 0.5, 1e-45, 1e17, -3e38, 1e308),
    *("", "é", "offers[]", "colors[99999999999]", "$score[7]", "9999-12-31", "Cosine"),
]


def iterate_slots(value: object) -> Iterator[tuple[Any, int | str]]:
    """Yields each container in `value` with each of its keys."""
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            yield value, key
            yield from iterate_slots(value[key])


def mutate_body(body: object, generator: random.Random) -> object:
    body = copy.deepcopy(body)
    for _ in range(generator.randint(1, 2)):
        if not body:
            break
        container, key = generator.choice(list(iterate_slots(body)))
        if generator.random() < 0.2:
            del container[key]
        else:
            container[key] = copy.deepcopy(generator.choice(REPLACEMENTS))
    return body


@pytest.fixture(autouse=True)
def create_collection(cluster: DevCluster) -> Iterator[None]:
    client = cluster.connect_client(0, "rest")
    MirroredCollection(client, "mutated").create_payload_indexes()
    yield
    client.delete_collection("mutated")


@pytest.mark.parametrize("path", BODIES_BY_PATH)
def test_mutated_requests_are_served_or_refused(cluster: DevCluster, path: str) -> None:
    generator = random.Random(path)
    base_url = f"{cluster.get_url(1)}/collections/mutated"
    with httpx.Client(base_url=base_url, timeout=TIMEOUT_SECONDS) as http:

        def read_point_versions() -> object:
            return http.post("points/query", json={"limit": 1000}).json()["result"]

        statuses = set()
        for _ in range(MUTATION_COUNT):
            body = mutate_body(generator.choice(BODIES_BY_PATH[path]), generator)
            versions = read_point_versions()
            response = http.post(path, json=body)
            assert response.status_code in (200, 400, 404, 422), (body, response.text)
            assert '"score":null' not in response.text, body
            if response.is_client_error:
                assert response.json()["status"]["error"], body
                assert read_point_versions() == versions, (body, response.text)
            statuses.add(response.status_code)
    assert statuses >= {200, 400}
