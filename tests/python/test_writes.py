import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import DevCluster
from qdrant_client import QdrantClient, models
from reference import (
    POINT_COUNT,
    MirroredCollection,
    build_filter,
    build_match_filter,
    expect_error,
)


def test_upsert_replaces_points(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    collection.call_both("upsert", collection.generate_points(range(150, 250)), wait=False)
    points = collection.generate_points(range(10))
    batch = models.Batch(
        ids=[point.id for point in points],
        vectors={"Dot": [point.vector["Dot"] for point in points]},
        payloads=[{"index": index} for index in range(10)],
    )
    collection.call_both("upsert", batch)
    assert collection.assert_contents_equal() == 250


@pytest.mark.parametrize(
    "selector", [[0, 1, 2, 3, 5], build_match_filter("brand", "acme")], ids=["ids", "filter"]
)
def test_payload_updates_match_reference(client: QdrantClient, name: str, selector: object) -> None:
    collection = MirroredCollection(client, name)
    for method, arguments, options in [
        ("set_payload", [{"stock": 77, "tags": ["new"]}], {}),
        ("set_payload", [{"country": "NL"}], {"key": "seller"}),
        ("delete_payload", [["price", "seller.rating"]], {}),
        ("overwrite_payload", [{"brand": "acme", "weight": 2.0}], {}),
        ("clear_payload", [], {}),
    ]:
        collection.call_both(method, *arguments, selector, **options)
        collection.assert_contents_equal()


def test_delete_removes_points_from_indexes(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    collection.create_payload_indexes()
    collection.call_both("delete", [0, 1, 2, 100_000])
    assert collection.assert_contents_equal() == POINT_COUNT - 3
    collection.call_both("delete", build_match_filter("brand", "dune"))
    assert collection.assert_contents_equal(build_match_filter("brand", "dune")) == 0
    collection.assert_query_equal(query=[1.0] * 12, using="Euclid", limit=POINT_COUNT)
    collection.call_both("delete", models.Filter())
    assert collection.assert_contents_equal() == 0


def test_rejected_writes_change_nothing(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    valid_points = collection.generate_points(range(20))
    for vector, text in [
        ({"Dot": [1.0]}, "expected dim: 12, got 1"),
        ({"x": [1.0]}, "name error: x"),
    ]:
        with expect_error(400, text):
            client.upsert(name, [*valid_points, models.PointStruct(id=1000, vector=vector)])
    with expect_error(404, "No point with id 100000"):
        client.set_payload(name, {"stock": -1}, [0, 1, 2, 3, 100_000])
    with expect_error(400, "SKU-1"):
        client.delete(name, [0, "SKU-1"])
    collection.assert_contents_equal()


@pytest.mark.parametrize("mode", models.UpdateMode)
def test_conditional_upsert_matches_reference(client: QdrantClient, name: str, mode: str) -> None:
    collection = MirroredCollection(client, name)
    for end, condition in [(220, build_match_filter("on_sale", True)), (240, None)]:
        points = collection.generate_points(range(150, end))
        collection.call_both("upsert", points, update_mode=mode, update_filter=condition)
        assert collection.assert_contents_equal() == (POINT_COUNT if mode == "update_only" else end)


def test_concurrent_conditional_upserts_keep_latest_version(
    client: QdrantClient, name: str
) -> None:
    def upsert_version(version: int) -> None:
        points = [
            models.PointStruct(id=index, vector={}, payload={"version": version})
            for index in range(8)
        ]
        is_older = build_filter(must=[{"key": "version", "range": {"lt": version}}])
        client.upsert(name, points, update_filter=is_older)

    client.create_collection(name, {})
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(upsert_version, random.Random(1).sample(range(60), 60)))
    assert [point.payload for point in client.scroll(name)[0]] == [{"version": 59}] * 8


def test_vector_changes_keep_other_parts(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    collection.call_both("delete_vectors", ["Cosine", "Dot"], [0, 1, 2])
    collection.call_both("delete_vectors", ["Euclid"], build_match_filter("brand", "acme"))
    for condition in (build_match_filter("on_sale", True), None):
        updates = [
            models.PointVectors(id=point.id, vector={"Cosine": point.vector["Cosine"]})
            for point in collection.generate_points(range(30))
        ]
        collection.call_both("update_vectors", updates, update_filter=condition)
        collection.assert_contents_equal()
    for using in ("Cosine", "Dot", "Euclid"):
        collection.assert_query_equal(query=[1.0] * 12, using=using, limit=POINT_COUNT)


def build_price_update(**selector: object) -> models.SetPayloadOperation:
    return models.SetPayloadOperation(set_payload={"payload": {"price": 0}, **selector})


def test_batch_applies_operations_in_order(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    operations = [
        models.UpsertOperation(upsert={"points": collection.generate_points(range(190, 220))}),
        build_price_update(points=[1, 210, 211]),
        models.DeleteVectorsOperation(delete_vectors={"points": [2, 210], "vector": ["Dot"]}),
        models.DeleteOperation(delete={"points": [3, 211]}),
        models.ClearPayloadOperation(clear_payload={"filter": build_match_filter("price", 0)}),
        models.UpdateVectorsOperation(
            update_vectors={"points": [{"id": 2, "vector": {"Dot": [1.0] * 12}}]}
        ),
        models.DeletePayloadOperation(delete_payload={"points": [2, 5], "keys": ["brand"]}),
        models.OverwritePayloadOperation(overwrite_payload={"points": [1], "payload": {"a": 1}}),
    ]
    results, _ = collection.call_both("batch_update_points", operations)
    assert [result.status for result in results] == ["completed"] * len(operations)
    assert collection.assert_contents_equal() == 218


def test_rejected_batch_changes_nothing(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    deletion = models.DeleteOperation(delete={"points": [0, 1, 2, 3]})
    short_point = {"id": 7, "vector": {"Dot": [1.0]}}
    for operation, status, text in [
        (models.UpdateVectorsOperation(update_vectors={"points": [short_point]}), 400, "dim"),
        (build_price_update(points=[5, 100_000]), 404, "No point with id 100000"),
        (build_price_update(points=[5, 2]), 404, "No point with id 2"),
    ]:
        with expect_error(status, text):
            client.batch_update_points(name, [deletion, operation])
    collection.assert_contents_equal()


def test_empty_should_is_false_only_inside_nested(cluster: DevCluster, name: str) -> None:
    """gRPC cannot tell an empty list from an absent one."""

    def build_nested_filter(inner: dict) -> models.Filter:
        return models.Filter(must=[{"nested": {"key": "offers", "filter": inner}}])

    client = cluster.connect_client(0, "rest")
    client.create_collection(name, {})
    client.upsert(name, [models.PointStruct(id=1, vector={}, payload={"offers": [{"size": 1}]})])
    empty = {"should": []}
    for inner in [
        empty,
        {"must": [empty]},
        {"min_should": {"conditions": [empty], "min_count": 1}},
    ]:
        client.delete(name, build_nested_filter(inner))
    for matching_filter in [
        models.Filter(**empty),
        models.Filter(must=[empty]),
        *map(build_nested_filter, [{}, {"must": []}, {"should": [{}]}, {"must_not": [empty]}]),
    ]:
        assert client.count(name, matching_filter).count == 1, matching_filter
