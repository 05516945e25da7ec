"""Queries of several stages, fusion, formulas and random samples."""

import collections

import pytest
from qdrant_client import QdrantClient, models
from reference import (
    POINT_COUNT,
    MirroredCollection,
    assert_points_equal,
    build_match_filter,
    expect_error,
    generate_vector,
)

IS_ON_SALE = build_match_filter("on_sale", True)
RANK_FUSION = models.FusionQuery(fusion="rrf")
RANDOM_SAMPLE = models.SampleQuery(sample="random")
BOOSTS = [
    {"mult": [0.5, {"key": "on_sale", "match": {"value": True}}, {"has_vector": "Dot"}]},
    {"div": {"left": "$score[1]", "right": "stock", "by_zero_default": 0.25}},
    {"max": [{"neg": {"abs": "$score[1]"}}, {"min": [{"log10": "price"}, "discount"]}]},
    {"pow": {"base": {"sqrt": "stock"}, "exponent": {"exp": -1}}},
    {"ln": {"acosh": "price"}},
    {"lin_decay": {"x": "price", "target": 40, "scale": 10, "midpoint": 0.25}},
    {
        "exp_decay": {
            "x": {"datetime_key": "released"},
            "target": {"datetime": "2024-06-01T00:00:00Z"},
            "scale": 5e6,
        }
    },
    {
        "gauss_decay": {
            "x": {"geo_distance": {"origin": {"lon": 10, "lat": 50}, "to": "location"}},
            "scale": 1e5,
        }
    },
]


def build_prefetches(collection: MirroredCollection, limit: int = 30) -> list[models.Prefetch]:
    return [
        models.Prefetch(query=generate_vector(collection.generator), using=using, limit=limit)
        for using in ("Cosine", "Dot")
    ]


def test_rescoring_and_fusion_match_reference(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    prefetches = build_prefetches(collection)
    prefetches[0] = models.Prefetch(prefetch=prefetches[0], query=7, using="Dot", limit=15)
    for options in [
        {"query": generate_vector(collection.generator), "using": "Euclid"},
        # The weights prevent ties, whose order differs.
        {"query": models.RrfQuery(rrf={"k": 60, "weights": [1.003, 2]})},
        {"query": models.FusionQuery(fusion="dbsf"), "score_threshold": 0.6},
        {"query": models.DbsfQuery(dbsf={"weights": [3, 1]}), "with_vectors": ["Dot"]},
    ]:
        for point_filter in (None, IS_ON_SALE):
            assert collection.assert_query_equal(
                prefetch=prefetches, query_filter=point_filter, offset=2, **options
            )


def test_score_fusion_prefers_short_distances(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    query = {"query": generate_vector(collection.generator), "using": "Euclid"}
    fused = client.query_points(
        name, models.FusionQuery(fusion="dbsf"), prefetch=models.Prefetch(**query)
    )
    expected_points = collection.assert_query_equal(**query)
    assert [point.id for point in fused.points] == [point.id for point in expected_points]


def test_formulas_match_reference(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    prefetches = build_prefetches(collection)
    for boost in BOOSTS:
        formula = {"sum": ["$score", {"mult": [0.001, "price"]}, boost]}
        query = models.FormulaQuery(formula=formula, defaults={"discount": 1.5, "$score[1]": -1})
        collection.assert_query_equal(prefetch=prefetches, query=query, with_payload=["brand"])


def test_fused_hits_are_grouped_in_order(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    prefetches = build_prefetches(collection, limit=10)
    groups = client.query_points_groups(
        name, "brand", RANK_FUSION, prefetch=prefetches, limit=3, group_size=2
    ).groups
    for prefetch in prefetches:
        prefetch.limit = 20
    expected_ids = collections.defaultdict(list)
    for point in client.query_points(name, RANK_FUSION, prefetch=prefetches, limit=40).points:
        expected_ids[point.payload["brand"]].append(point.id)
    assert [(group.id, [hit.id for hit in group.hits]) for group in groups] == [
        (brand, ids[:2]) for brand, ids in list(expected_ids.items())[:3]
    ]


def test_fusion_adds_all_positions_of_a_point(client: QdrantClient, name: str) -> None:
    client.create_collection(name, {})
    client.create_payload_index(name, "price", "integer")
    prices = [[10, 95], [20, 85], [30, 75], [40, 65], [50]]
    payloads = [{"price": values} for values in prices]
    client.upsert(name, models.Batch(ids=list(range(5)), vectors={}, payloads=payloads))
    prefetch = models.Prefetch(query=models.OrderByQuery(order_by="price"), limit=20)
    for query, expected_scores in [
        (RANK_FUSION, [1 / 2 + 1 / 10, 1 / 3 + 1 / 9, 1 / 4 + 1 / 8, 1 / 5 + 1 / 7, 1 / 6]),
        (models.FusionQuery(fusion="dbsf"), [1, 1, 1, 1, 0.5]),
        (models.FormulaQuery(formula="$score"), [1] * 5),
    ]:
        points = client.query_points(name, query, prefetch=prefetch).points
        assert [point.id for point in points] == list(range(5))
        assert [point.score for point in points] == pytest.approx(expected_scores)


def test_grouped_prefetch_skips_points_without_the_key(client: QdrantClient, name: str) -> None:
    client.create_collection(name, models.VectorParams(size=1, distance="Euclid"))
    ids = list(range(100))
    payloads = [{}, {"brand": None}, {"brand": []}, {"other": 1}] * 10
    payloads += [{"brand": point_id % 5} for point_id in ids[40:]]
    vectors = [[point_id] for point_id in ids]
    client.upsert(name, models.Batch(ids=ids, vectors=vectors, payloads=payloads))
    inner = models.Prefetch(query=[0.0], limit=10)
    for prefetch in (inner, models.Prefetch(prefetch=inner, query=[0.0], limit=10)):
        for query in ([0.0], RANK_FUSION, models.FormulaQuery(formula={"neg": "$score"})):
            groups = client.query_points_groups(
                name, "brand", query, prefetch=prefetch, limit=5, group_size=2
            ).groups
            assert [[hit.id for hit in group.hits] for group in groups] == [
                [40 + index, 45 + index] for index in range(5)
            ]


def test_large_group_does_not_displace_other_groups(client: QdrantClient, name: str) -> None:
    client.create_collection(name, models.VectorParams(size=1, distance="Dot"))
    ids = list(range(161))
    payloads = [{"brand": point_id // 40, "price": point_id} for point_id in ids]
    vectors = [[1000 - point_id] for point_id in ids]
    client.upsert(name, models.Batch(ids=ids, vectors=vectors, payloads=payloads))
    inner = models.Prefetch(query=[1.0], limit=3)
    fused = models.Prefetch(prefetch=inner, query=RANK_FUSION, limit=3)
    formula = models.FormulaQuery(formula="$score")
    all_groups = [[0, 1], [40, 41], [80, 81], [120, 121], [160]]
    for query, prefetch, score_threshold, expected_ids in [
        ([1.0], inner, None, all_groups),
        ([1.0], fused, None, all_groups),
        (RANK_FUSION, inner, None, all_groups),
        (models.FusionQuery(fusion="dbsf"), inner, None, all_groups),
        (formula, inner, None, all_groups),
        (formula, fused, None, all_groups),
        ([1.0], inner, 959.5, [[0, 1], [40]]),
        (formula, inner, 959.5, [[0, 1], [40]]),
        (RANK_FUSION, inner, 0.4, [[0]]),
    ]:
        groups = client.query_points_groups(
            name,
            "brand",
            query,
            prefetch=prefetch,
            limit=6,
            group_size=2,
            score_threshold=score_threshold,
            with_payload=["price"],
        ).groups
        assert [[hit.id for hit in group.hits] for group in groups] == expected_ids
        hits = [hit for group in groups for hit in group.hits]
        assert [hit.score for hit in hits] == sorted((hit.score for hit in hits), reverse=True)
        assert [hit.payload for hit in hits] == [{"price": hit.id} for hit in hits]


@pytest.mark.parametrize("outer_formula_count", [0, 1, 2])
def test_grouped_formula_of_a_fusion_keeps_its_value(
    client: QdrantClient, name: str, outer_formula_count: int
) -> None:
    client.create_collection(name, models.VectorParams(size=1, distance="Dot"))
    ids = list(range(120))
    payloads = [{"brand": point_id // 40, "boost": point_id // 40 * 10} for point_id in ids]
    vectors = [[1000 - point_id] for point_id in ids]
    client.upsert(name, models.Batch(ids=ids, vectors=vectors, payloads=payloads))
    inner = models.Prefetch(query=[1.0], limit=3)
    prefetch = models.Prefetch(prefetch=inner, query=RANK_FUSION, limit=3)
    formula = models.FormulaQuery(formula=models.SumExpression(sum=["$score", "boost"]))
    for _ in range(outer_formula_count):
        prefetch = models.Prefetch(prefetch=prefetch, query=formula, limit=3)
        formula = models.FormulaQuery(formula="$score")
    groups = client.query_points_groups(
        name, "brand", formula, prefetch=prefetch, limit=3, group_size=2, with_payload=True
    ).groups
    assert [group.id for group in groups] == [2, 1, 0]
    for group in groups:
        assert all(0 < hit.score - hit.payload["boost"] <= 0.5 for hit in group.hits), group
    # The fused scores of later passes stay below those of the first.
    assert groups[0].hits[0].score - 20 < groups[2].hits[0].score


def test_samples_vary_and_cover_all_matches(client: QdrantClient, name: str) -> None:
    collection = MirroredCollection(client, name)
    expected, _ = collection.reference.scroll(name, IS_ON_SALE, limit=POINT_COUNT)
    sampled_points = {}
    # A given point is in none of the samples with a probability below 1e-12.
    for _ in range(45):
        points = client.query_points(
            name, RANDOM_SAMPLE, query_filter=IS_ON_SALE, limit=len(expected) // 2
        ).points
        assert len({point.id for point in points}) == len(expected) // 2
        sampled_points |= {point.id: point for point in points}
    assert_points_equal([sampled_points.pop(point.id) for point in expected], expected)
    assert sampled_points == {}


def test_invalid_stages_name_their_cause(client: QdrantClient, name: str) -> None:
    prefetches = build_prefetches(MirroredCollection(client, name))
    for status, text, query, prefetch in [
        (400, "needs a `query`", None, prefetches),
        (400, "at least 1 `prefetch`", RANK_FUSION, []),
        (400, "fusion weights", models.RrfQuery(rrf={"weights": [1]}), prefetches),
        (400, "`discount`", models.FormulaQuery(formula="discount"), prefetches),
        (400, "non-finite", models.FormulaQuery(formula={"ln": 0}), prefetches),
        (400, "prefetches in a query must be 64 or smaller", RANK_FUSION, prefetches * 33),
    ]:
        with expect_error(status, text):
            client.query_points(name, query, prefetch=prefetch)
