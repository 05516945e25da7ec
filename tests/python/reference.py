"""A collection that exists on the server and in the client library's in-memory implementation."""

import contextlib
import random
import uuid
from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from qdrant_client import QdrantClient, models
from qdrant_client.http.exceptions import UnexpectedResponse

DIMENSION = 12
POINT_COUNT = 200
BRANDS = ["acme", "borealis", "cobalt", "dune", "ember"]
COLORS = ["red", "green", "blue", "black"]
NAMED_VECTORS = {
    distance.value: models.VectorParams(size=DIMENSION, distance=distance)
    for distance in models.Distance
}
PAYLOAD_SCHEMA = {
    "brand": "keyword",
    "colors": "keyword",
    "stock": "integer",
    "price": "float",
    "on_sale": "bool",
    "released": "datetime",
    "seller.rating": "integer",
    "location": "geo",
}
GRPC_CODES = {
    401: {grpc.StatusCode.UNAUTHENTICATED},
    403: {grpc.StatusCode.PERMISSION_DENIED},
    400: {grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.UNIMPLEMENTED},
    404: {grpc.StatusCode.NOT_FOUND},
    409: {grpc.StatusCode.ALREADY_EXISTS},
    422: {grpc.StatusCode.INVALID_ARGUMENT},
    503: {grpc.StatusCode.UNAVAILABLE},
    507: {grpc.StatusCode.RESOURCE_EXHAUSTED},
}


def generate_vector(generator: random.Random) -> list[float]:
    return [generator.uniform(-1, 1) for _ in range(DIMENSION)]


def generate_point(generator: random.Random, index: int) -> models.PointStruct:
    """Every fifth id is a UUID. `price` and `released` are unique."""
    payload = {
        "brand": generator.choice(BRANDS),
        "colors": generator.sample(COLORS, generator.randrange(3)),
        "stock": generator.randrange(10),
        "price": generator.uniform(1, 100),
        "on_sale": generator.random() < 0.3,
        "released": f"2024-{generator.randint(1, 12):02}-10T{index // 60:02}:{index % 60:02}:00Z",
        "seller": {"rating": generator.randint(1, 5)},
        "location": {"lon": 8 + index % 17 / 4, "lat": 48 + index % 13 / 3},
        "offers": [
            {"size": generator.choice("SML"), "count": generator.randrange(3)} for _ in range(2)
        ],
    }
    if index % 3 == 0:
        payload["note"] = generator.choice([None, "refurbished"])
    return models.PointStruct(
        id=str(uuid.UUID(int=index << 100)) if index % 5 == 4 else index,
        vector={name: generate_vector(generator) for name in NAMED_VECTORS},
        payload=payload,
    )


def build_filter(**clauses: object) -> models.Filter:
    return models.Filter.model_validate(clauses)


def build_match_filter(key: str, value: object) -> models.Filter:
    return build_filter(must=[{"key": key, "match": {"value": value}}])


def assert_points_equal(actual_points: list[Any], expected_points: list[Any]) -> None:
    assert [point.id for point in actual_points] == [point.id for point in expected_points]
    for actual, expected in zip(actual_points, expected_points, strict=True):
        assert (actual.payload or {}) == (expected.payload or {})
        if isinstance(expected, models.ScoredPoint):
            assert actual.score == pytest.approx(expected.score, abs=1e-4)
        expected_vectors = (expected.vector or {}).items()
        assert (actual.vector or {}) == {
            name: pytest.approx(vector, abs=1e-5) for name, vector in expected_vectors
        }


@contextlib.contextmanager
def expect_error(http_status: int, text: str) -> Iterator[None]:
    with pytest.raises((UnexpectedResponse, grpc.RpcError)) as raised:
        yield
    if isinstance(raised.value, UnexpectedResponse):
        assert raised.value.status_code == http_status
        assert text in raised.value.structured()["status"]["error"]
    else:
        assert raised.value.code() in GRPC_CODES[http_status]
        assert text in raised.value.details()


class MirroredCollection:
    def __init__(self, client: QdrantClient, name: str, shard_count: int = 4) -> None:
        self.client = client
        self.reference = QdrantClient(":memory:")
        self.name = name
        self.generator = random.Random(1)
        self.call_both("create_collection", NAMED_VECTORS, shard_number=shard_count)
        self.call_both("upsert", self.generate_points(range(POINT_COUNT)))

    def generate_points(self, indexes: range) -> list[models.PointStruct]:
        return [generate_point(self.generator, index) for index in indexes]

    def call_both(self, method: str, *arguments: object, **options: object) -> tuple[Any, Any]:
        """Returns the server's result and the expected result."""
        return tuple(
            getattr(client, method)(self.name, *arguments, **options)
            for client in (self.client, self.reference)
        )

    def create_payload_indexes(self) -> None:
        for key, field_type in PAYLOAD_SCHEMA.items():
            self.client.create_payload_index(self.name, key, field_type)

    def assert_query_equal(self, **options: object) -> list[models.ScoredPoint]:
        actual, expected = self.call_both("query_points", **options)
        assert_points_equal(actual.points, expected.points)
        return actual.points

    def assert_contents_equal(self, point_filter: models.Filter | None = None) -> int:
        """Compares the count and every scroll page. Returns the count."""
        actual_count, expected_count = self.call_both("count", point_filter)
        assert actual_count == expected_count
        offset = None
        while True:
            (actual, actual_offset), (expected, offset) = self.call_both(
                "scroll", point_filter, limit=90, offset=offset, with_vectors=True
            )
            assert_points_equal(actual, expected)
            assert actual_offset == offset
            if offset is None:
                return actual_count.count


def assert_hits_equal(actual: list[models.ScoredPoint], expected: list[models.ScoredPoint]) -> None:
    assert [hit.id for hit in actual] == [hit.id for hit in expected]
    assert [hit.score for hit in actual] == pytest.approx(
        [hit.score for hit in expected], rel=1e-5, abs=1e-4
    )
