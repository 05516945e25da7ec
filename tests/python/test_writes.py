import pytest
from qdrant_client import QdrantClient, models
from reference import POINT_COUNT, MirroredCollection, build_match_filter, expect_error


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
    for vector, text in [({"Dot": [1.0]}, "expected dim: 12, got 1"), ({"x": [1.0]}, '"x"')]:
        with expect_error(400, text):
            client.upsert(name, [*valid_points, models.PointStruct(id=1000, vector=vector)])
    with expect_error(404, "No point with id 100000"):
        client.set_payload(name, {"stock": -1}, [0, 1, 2, 3, 100_000])
    with expect_error(400, "SKU-1"):
        client.delete(name, [0, "SKU-1"])
    collection.assert_contents_equal()
