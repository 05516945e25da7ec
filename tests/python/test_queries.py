import pytest
from qdrant_client import QdrantClient, models
from reference import (
    NAMED_VECTORS,
    MirroredCollection,
    assert_points_equal,
    build_match_filter,
    expect_error,
    generate_vector,
)

IS_ON_SALE = build_match_filter("on_sale", True)


@pytest.mark.parametrize("using", NAMED_VECTORS)
def test_examples_and_mmr_match_reference(client: QdrantClient, name: str, using: str) -> None:
    collection = MirroredCollection(client, name)
    vector = generate_vector(collection.generator)
    examples = {"positive": [1, vector], "negative": [3, 5, 6]}
    # No point satisfies all pairs of a cycle, so there are no ties at the score 0.
    pairs = [{"positive": index, "negative": index % 3 + 1} for index in (1, 2, 3)]
    for query in [
        models.RecommendQuery(recommend={"positive": [1, 2]}),
        models.RecommendQuery(recommend=examples),
        models.RecommendQuery(recommend={**examples, "strategy": "best_score"}),
        models.RecommendQuery(recommend={**examples, "strategy": "sum_scores"}),
        models.RecommendQuery(recommend={"negative": [3], "strategy": "best_score"}),
        models.DiscoverQuery(discover={"target": vector, "context": pairs[:2]}),
        models.ContextQuery(context=pairs),
        models.NearestQuery(nearest=vector, mmr={"diversity": 0.7, "candidates_limit": 50}),
        models.NearestQuery(nearest=7, mmr={}),
    ]:
        for with_vectors in (False, ["Dot"]):
            collection.assert_query_equal(query=query, using=using, with_vectors=with_vectors)
    lookup = models.LookupLocation(collection=name, vector="Dot")
    collection.assert_query_equal(query=7, using=using, lookup_from=lookup)


def test_lookup_through_an_alias_excludes_its_example(client: QdrantClient, name: str) -> None:
    MirroredCollection(client, name)
    alias = models.CreateAlias(collection_name=name, alias_name=f"{name}_alias")
    client.update_collection_aliases([models.CreateAliasOperation(create_alias=alias)])
    lookup = models.LookupLocation(collection=name, vector="Cosine")
    result = client.query_points(alias.alias_name, query=7, using="Cosine", lookup_from=lookup)
    assert result.points
    assert 7 not in [point.id for point in result.points]


def test_order_by_matches_reference(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    with expect_error(400, "payload index of `price`"):
        client.scroll(name, order_by="price")
    collection.create_payload_indexes()
    for order_by in [
        "price",
        models.OrderBy(key="price", direction="desc", start_from=50),
        models.OrderBy(key="released", start_from="2024-06-01T00:00:00Z"),
    ]:
        for point_filter in (None, IS_ON_SALE):
            (actual, offset), (expected, _) = collection.call_both(
                "scroll", point_filter, order_by=order_by
            )
            assert_points_equal(actual, expected)
            assert [point.order_value for point in actual] == [
                point.order_value for point in expected
            ]
            assert offset is None
            query = models.OrderByQuery(order_by=order_by)
            response = client.query_points(
                name, query, query_filter=point_filter, offset=4, limit=6
            )
            assert_points_equal(response.points, expected[4:])


def test_facets_match_reference(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    with expect_error(400, "payload index of `brand`"):
        client.facet(name, "brand")
    collection.create_payload_indexes()
    for key in ("seller.rating", "brand", "colors", "stock", "on_sale"):
        for point_filter in (None, IS_ON_SALE):
            actual, expected = collection.call_both("facet", key, point_filter, limit=4)
            assert actual == expected


@pytest.mark.parametrize("key", ["brand", "colors", "stock", "note"])
def test_groups_partition_the_ranking(client: QdrantClient, name: str, key: str) -> None:
    collection = MirroredCollection(client, name)
    query = {"query": generate_vector(collection.generator), "using": "Euclid"}
    # One value has all the best hits, so the first round cannot complete the groups.
    best_ids = [point.id for point in collection.assert_query_equal(**query, limit=100)]
    collection.call_both("set_payload", {key: "frequent"}, best_ids)
    expected_ids: dict[object, list[object]] = {}
    for point in collection.assert_query_equal(**query, limit=1000):
        values = point.payload.get(key)
        for value in sorted(values) if isinstance(values, list) else {values} - {None}:
            expected_ids.setdefault(value, []).append(point.id)
    groups = client.query_points_groups(
        name, key, **query, limit=4, group_size=3, with_payload=["price"], with_lookup=name
    ).groups
    assert [(group.id, [hit.id for hit in group.hits]) for group in groups] == [
        (value, ids[:3]) for value, ids in list(expected_ids.items())[:4]
    ]
    for group in groups:
        assert all(hit.payload.keys() == {"price"} for hit in group.hits)
        lookup_ids = [group.id] if isinstance(group.id, int) else []
        assert_points_equal(
            [group.lookup] if group.lookup else [], collection.reference.retrieve(name, lookup_ids)
        )
