import pytest
from qdrant_client import QdrantClient, models
from reference import (
    NAMED_VECTORS,
    POINT_COUNT,
    MirroredCollection,
    assert_points_equal,
    build_filter,
    generate_vector,
)

IS_ACME = {"key": "brand", "match": {"value": "acme"}}
IS_CHEAP = {"key": "price", "range": {"gte": 10, "lt": 40.5}}
IS_ON_SALE = {"key": "on_sale", "match": {"value": True}}
IS_AVAILABLE_IN_M = [
    {"key": "size", "match": {"value": "M"}},
    {"key": "count", "range": {"gt": 0}},
]
CORNERS = [{"lon": 9, "lat": 51}, {"lon": 11.1, "lat": 48.9}, {"lon": 8.6, "lat": 48.2}]
CONDITIONS = [
    IS_ACME,
    IS_CHEAP,
    IS_ON_SALE,
    {"key": "colors", "match": {"any": ["red", "blue"]}},
    {"key": "colors", "match": {"except": ["red", "blue"]}},
    {"key": "colors", "values_count": {"gte": 2}},
    {"key": "stock", "match": {"value": 3}},
    {"key": "seller.rating", "range": {"gt": 3}},
    {"key": "released", "range": {"gte": "2024-07-01T00:00:00Z"}},
    {"key": "offers[].size", "match": {"value": "S"}},
    {"key": "note", "match": {"text": "refurbished"}},
    {"key": "note", "match": {"phrase": "Refurbished"}},
    {"key": "colors", "match": {"text_any": "Red, blue"}},
    {"key": "colors", "match": {"prefix": "bl"}},
    {"key": "brand", "match": {"substring": "al"}},
    {"key": "location", "geo_radius": {"center": CORNERS[0], "radius": 100_000}},
    {"key": "location", "geo_bounding_box": {"top_left": CORNERS[0], "bottom_right": CORNERS[1]}},
    {"key": "location", "geo_polygon": {"exterior": {"points": [*CORNERS, CORNERS[0]]}}},
    {"nested": {"key": "offers", "filter": {"must": IS_AVAILABLE_IN_M}}},
    {"is_empty": {"key": "colors"}},
    {"is_null": {"key": "note"}},
    {"slice": {"total": 3, "index": 1}},
    {"has_id": [1, 2, 3, 100_000]},
    {"must": [IS_CHEAP], "should": [IS_ACME, IS_ON_SALE]},
    {"must_not": [IS_ACME, IS_CHEAP]},
    {"min_should": {"conditions": [IS_ACME, IS_CHEAP, IS_ON_SALE], "min_count": 2}},
]


@pytest.mark.parametrize("has_indexes", [False, True])
def test_filters_match_reference(client: QdrantClient, name: str, has_indexes: bool) -> None:
    collection = MirroredCollection(client, name)
    if has_indexes:
        collection.create_payload_indexes()
    for condition in CONDITIONS:
        point_filter = build_filter(must=[condition])
        assert 0 < collection.assert_contents_equal(point_filter) < POINT_COUNT, condition
        query = generate_vector(collection.generator)
        collection.assert_query_equal(query=query, using="Cosine", query_filter=point_filter)


@pytest.mark.parametrize("using", NAMED_VECTORS)
def test_search_matches_reference(client: QdrantClient, name: str, using: str) -> None:
    collection = MirroredCollection(client, name)
    query = generate_vector(collection.generator)
    points = collection.assert_query_equal(query=query, using=using, with_vectors=True)
    threshold = (points[4].score + points[5].score) / 2
    assert (
        len(collection.assert_query_equal(query=query, using=using, score_threshold=threshold)) == 5
    )
    collection.assert_query_equal(query=query, using=using, offset=7, limit=30)
    collection.assert_query_equal(query=points[0].id, using=using, with_vectors=[using])
    requests = [models.QueryRequest(query=target, using=using, limit=5) for target in (query, 7)]
    for actual, expected in zip(*collection.call_both("query_batch_points", requests), strict=True):
        assert_points_equal(actual.points, expected.points)


def test_retrieve_keeps_order_and_applies_selectors(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    ids = [8, collection.generate_points(range(4, 5))[0].id, 100_000, 2]
    exclusion = models.PayloadSelectorExclude(exclude=["offers", "price"])
    for selector in (True, False, ["brand", "seller.rating"], exclusion):
        actual, expected = collection.call_both("retrieve", ids, selector, with_vectors=["Dot"])
        assert len(actual) == 3
        assert_points_equal(actual, expected)
