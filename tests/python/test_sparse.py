"""Sparse vectors and hybrid queries, compared with the client's local mode."""

import math
import random

import pytest
from qdrant_client import QdrantClient, models
from reference import assert_hits_equal, build_match_filter, expect_error

POINT_COUNT = 600
EXAMPLE_IDS = [1, 2]
DENSE_CONFIG = {"image": models.VectorParams(size=4, distance="Dot")}
SPARSE_CONFIG = {
    "terms": models.SparseVectorParams(index=models.SparseIndexParams(on_disk=True)),
    "words": models.SparseVectorParams(modifier="idf"),
}
IS_RED = build_match_filter("color", "red")


def generate_sparse_vector(rng: random.Random) -> models.SparseVector:
    indexes = list({2**32 - int(300 ** rng.random()) for _ in range(rng.randint(1, 12))})
    return models.SparseVector(indices=indexes, values=[rng.uniform(-0.3, 1) for _ in indexes])


def generate_point(rng: random.Random, point_id: int) -> models.PointStruct:
    names = [name for name in SPARSE_CONFIG if point_id in EXAMPLE_IDS or rng.random() < 0.9]
    vectors = {name: generate_sparse_vector(rng) for name in names}
    vectors["image"] = [rng.random() for _ in range(4)]
    payload = {"color": rng.choice(["red", "green", "blue"]), "brand": rng.randrange(40)}
    return models.PointStruct(id=point_id, vector=vectors, payload=payload)


def fill_collection(client: QdrantClient, name: str, shard_count: int) -> None:
    rng = random.Random(1)
    client.create_collection(
        name,
        DENSE_CONFIG,
        sparse_vectors_config=SPARSE_CONFIG,
        shard_number=shard_count,
        replication_factor=1,
    )
    for point_ids in [range(POINT_COUNT), range(0, POINT_COUNT, 7)]:
        client.upsert(name, [generate_point(rng, point_id) for point_id in point_ids])
    updates = [
        models.PointVectors(id=point_id, vector={"terms": generate_sparse_vector(rng)})
        for point_id in range(0, POINT_COUNT, 11)
    ]
    client.update_vectors(name, updates)
    client.delete_vectors(name, ["words"], list(range(0, POINT_COUNT, 13)))
    client.delete(name, list(range(5, POINT_COUNT, 17)))


@pytest.mark.parametrize("shard_count", [1, 5])
def test_queries_match_local_mode(
    client: QdrantClient, local: QdrantClient, name: str, shard_count: int
) -> None:
    for each_client in [client, local]:
        fill_collection(each_client, name, shard_count)
    client.create_payload_index(name, "brand", "integer")
    rng = random.Random(2)
    corpus = models.SearchParams(idf=models.IdfCorpusParams(corpus=IS_RED))
    for using in [*SPARSE_CONFIG] * 3:
        vector = generate_sparse_vector(rng)
        prefetches = [
            models.Prefetch(query=vector, using=using, limit=30),
            models.Prefetch(query=[rng.random() for _ in range(4)], using="image", limit=30),
        ]
        examples = models.RecommendInput(positive=[1, vector], negative=[2])
        for arguments in [
            {"limit": 1000},
            {"offset": 7},
            {"query_filter": IS_RED},
            {"query_filter": build_match_filter("brand", 3)},
            {"score_threshold": 0.4, "limit": 1000},
            {"search_params": corpus if using == "words" else None},
            {"query": 1},
            {"query": models.RecommendQuery(recommend=examples)},
            {"prefetch": prefetches[1]},
            {"prefetch": prefetches, "query": models.FusionQuery(fusion="dbsf"), "using": None},
        ]:
            arguments = {"query": vector, "using": using} | arguments
            assert_hits_equal(*(c.query_points(name, **arguments).points for c in [client, local]))
        # Equal ranks tie, and local mode does not order ties by id.
        fusion = {"prefetch": prefetches, "query": models.FusionQuery(fusion="rrf"), "limit": 60}
        actual, expected = (
            {hit.id: hit.score for hit in c.query_points(name, **fusion).points}
            for c in [client, local]
        )
        assert actual == pytest.approx(expected)
        actual, expected = (
            c.query_points_groups(name, "brand", vector, using=using, limit=3, group_size=2).groups
            for c in [client, local]
        )
        for actual_group, expected_group in zip(actual, expected, strict=True):
            assert_hits_equal(actual_group.hits, expected_group.hits)
    has_words = models.Filter(must=[models.HasVectorCondition(has_vector="words")])
    assert client.count(name, has_words) == local.count(name, has_words)


def test_examples_and_matrices_match_local_mode(
    client: QdrantClient, local: QdrantClient, name: str
) -> None:
    for each_client in [client, local]:
        fill_collection(each_client, name, 3)
    rng = random.Random(3)
    target, positive, negative = (generate_sparse_vector(rng) for _ in range(3))
    pair = models.ContextPair(positive=positive, negative=negative)
    examples = {"positive": [positive, 1], "negative": [negative]}
    for query in [
        models.RecommendQuery(recommend={**examples, "strategy": "best_score"}),
        models.RecommendQuery(recommend={**examples, "strategy": "sum_scores"}),
        models.DiscoverQuery(discover={"target": target, "context": [pair]}),
        models.NearestQuery(nearest=target, mmr=models.Mmr(candidates_limit=30)),
    ]:
        actual, expected = (
            c.query_points(name, query, using="terms", limit=5).points for c in [client, local]
        )
        assert_hits_equal(actual, expected)
    sample = {"query_filter": IS_RED, "sample": POINT_COUNT, "limit": 2, "using": "image"}
    actual, expected = (c.search_matrix_offsets(name, **sample) for c in [client, local])
    assert actual.scores == pytest.approx(expected.scores)
    assert (actual.ids, actual.offsets_row) == (expected.ids, expected.offsets_row)
    pairs = [(pair.a, pair.b) for pair in client.search_matrix_pairs(name, **sample).pairs]
    offsets = zip(expected.offsets_row, expected.offsets_col, strict=True)
    assert pairs == [(expected.ids[row], expected.ids[column]) for row, column in offsets]


def test_vectors_and_parameters_are_returned(client: QdrantClient, name: str) -> None:
    client.create_collection(name, {}, sparse_vectors_config=SPARSE_CONFIG)
    assert client.get_collection(name).config.params.sparse_vectors == SPARSE_CONFIG
    empty = models.SparseVector(indices=[], values=[])
    unsorted = models.SparseVector(indices=[9, 0], values=[0.5, 0.0])
    client.upsert(name, models.Batch(ids=[1, 2], vectors={"terms": [empty, unsorted]}))
    expected = [{"terms": empty}, {"terms": models.SparseVector(indices=[0, 9], values=[0.0, 0.5])}]
    assert [point.vector for point in client.retrieve(name, [1, 2], with_vectors=True)] == expected
    assert [point.vector for point in client.scroll(name, with_vectors=["terms"])[0]] == expected
    assert client.query_points(name, empty, using="terms").points == []

    tuning = models.SparseVectorParams(index=models.SparseIndexParams(full_scan_threshold=7))
    client.update_collection(name, sparse_vectors_config={"words": tuning})
    params = client.get_collection(name).config.params.sparse_vectors["words"]
    assert (params.index.full_scan_threshold, params.modifier) == (7, "idf")


def test_errors_name_their_cause(client: QdrantClient, name: str) -> None:
    with expect_error(400, "must be unique"):
        client.create_collection(
            name, DENSE_CONFIG, sparse_vectors_config={"image": models.SparseVectorParams()}
        )
    client.create_collection(name, DENSE_CONFIG, sparse_vectors_config=SPARSE_CONFIG)
    valid = models.SparseVector(indices=[1], values=[1.0])
    too_many = list(range(65_537))
    for vectors, text in [
        ({"terms": models.SparseVector(indices=[1, 1], values=[1, 2])}, "got 1 twice"),
        ({"terms": models.SparseVector(indices=[1, 2], values=[1])}, "as many `values`"),
        ({"terms": models.SparseVector(indices=too_many, values=too_many)}, "65536 or smaller"),
        ({"terms": models.SparseVector(indices=[1], values=[1e30])}, "Euclidean norm"),
        ({"terms": [1.0]}, "must be sparse"),
        ({"image": valid}, "must be dense"),
    ]:
        points = [models.PointStruct(id=1, vector={"terms": valid})]
        with expect_error(400, text):
            client.upsert(name, [*points, models.PointStruct(id=2, vector=vectors)])
    assert client.count(name).count == 0
    examples = models.RecommendInput(positive=[valid], strategy="best_score")
    with expect_error(400, "`best_score`"):
        client.query_points(name, models.RecommendQuery(recommend=examples), using="words")
    with expect_error(400, "must be sparse"):
        client.query_points(name, [1.0], using="terms")
    corpus = models.SearchParams(idf=models.IdfCorpusParams(corpus=IS_RED))
    with expect_error(400, "`idf` modifier"):
        client.query_points(name, valid, using="terms", search_params=corpus)
    with expect_error(400, "changing the `modifier`"):
        client.update_collection(name, sparse_vectors_config={"terms": SPARSE_CONFIG["words"]})


def test_mean_of_too_many_indices_is_refused(client: QdrantClient, name: str) -> None:
    client.create_collection(name, DENSE_CONFIG, sparse_vectors_config=SPARSE_CONFIG)
    for point_id in range(5):
        indices = list(range(point_id << 16, (point_id + 1) << 16))
        vector = models.SparseVector(indices=indices, values=[1.0] * len(indices))
        client.upsert(name, [models.PointStruct(id=point_id, vector={"terms": vector})])

    def recommend_points(example_count: int) -> None:
        examples = models.RecommendInput(positive=list(range(example_count)))
        client.query_points(name, models.RecommendQuery(recommend=examples), using="terms")

    recommend_points(4)
    with expect_error(422, "distinct `indices`"):
        recommend_points(5)


def test_bm25_documents_are_ranked(client: QdrantClient, name: str) -> None:
    def build_document(text: str, **options: object) -> models.Document:
        return models.Document(text=text, model="Qdrant/bm25", options={"avg_len": 3} | options)

    client.create_collection(name, {}, sparse_vectors_config=SPARSE_CONFIG, shard_number=3)
    texts = ["Running shoes for the trail", "A shoe, another shoe", "Red socks", "The"]
    points = [
        models.PointStruct(id=point_id, vector={"words": build_document(text)})
        for point_id, text in enumerate(texts)
    ]
    client.upsert(name, points)
    # Of the 3 points with a token, 2 have "shoe" and 1 has "run". Both hits have the average length.
    expected = {0: math.log(1.6) + math.log(8 / 3), 1: 1.375 * math.log(1.6)}
    query = build_document("she runs in SHOES, shoes")
    for arguments in [{"query": query}, {"query": models.NearestQuery(nearest=query)}]:
        hits = client.query_points(name, using="words", **arguments).points
        assert {hit.id: hit.score for hit in hits} == pytest.approx(expected)
    with expect_error(400, "`b` must be from 0 to 1"):
        client.query_points(name, build_document("shoe", b=2), using="words")


def test_idf_counts_no_empty_vector(client: QdrantClient, name: str) -> None:
    def upsert_vectors(point_ids: range, indexes: list[int], color: str = "red") -> None:
        vector = {"words": models.SparseVector(indices=indexes, values=[1.0] * len(indexes))}
        points = [
            models.PointStruct(id=point_id, vector=vector, payload={"color": color})
            for point_id in point_ids
        ]
        client.upsert(name, points)

    def assert_vector_counts(total_count: int, red_count: int) -> None:
        query = models.SparseVector(indices=[1], values=[1.0])
        corpus = models.SearchParams(idf=models.IdfCorpusParams(corpus=IS_RED))
        for params, count in [(None, total_count), (corpus, red_count)]:
            [hit] = client.query_points(name, query, using="words", search_params=params).points
            assert hit.score == pytest.approx(math.log(1 + (count - 0.5) / 1.5))

    client.create_collection(name, {}, sparse_vectors_config=SPARSE_CONFIG, shard_number=3)
    upsert_vectors(range(1), [1])
    upsert_vectors(range(1, 30), [])
    upsert_vectors(range(30, 40), [], "blue")
    upsert_vectors(range(40, 44), [2], "blue")
    assert_vector_counts(5, 1)
    upsert_vectors(range(1, 4), [2])
    client.delete(name, list(range(4, 10)))
    assert_vector_counts(8, 4)


def test_mmr_weighs_similarities_without_idf(client: QdrantClient, name: str) -> None:
    rng = random.Random(4)
    client.create_collection(name, {}, sparse_vectors_config=SPARSE_CONFIG, shard_number=3)
    vectors = [generate_sparse_vector(rng) for _ in range(100)]
    batch = models.Batch(ids=list(range(100)), vectors=dict.fromkeys(SPARSE_CONFIG, vectors))
    client.upsert(name, batch)
    for nearest in [*range(5), *(generate_sparse_vector(rng) for _ in range(5))]:
        query = models.NearestQuery(nearest=nearest, mmr=models.Mmr(candidates_limit=100))
        plain_hits, idf_hits = (
            client.query_points(name, query, using=using, limit=5).points for using in SPARSE_CONFIG
        )
        assert [hit.id for hit in idf_hits] == [hit.id for hit in plain_hits]


def test_dbsf_ranks_an_mmr_prefetch_by_its_idf_scores(client: QdrantClient, name: str) -> None:
    client.create_collection(name, {}, sparse_vectors_config=SPARSE_CONFIG)
    # Point 0 has the highest similarity without `idf`, but only point 1 has the rare term.
    terms = [(0, 3.0), (1, 2.0), *((0, 1 / divisor) for divisor in range(1, 9))]
    vectors = [models.SparseVector(indices=[index], values=[value]) for index, value in terms]
    client.upsert(name, models.Batch(ids=list(range(len(terms))), vectors={"words": vectors}))
    nearest = models.SparseVector(indices=[0, 1], values=[1, 1])
    query = models.NearestQuery(nearest=nearest, mmr=models.Mmr(diversity=0.5))
    prefetch = models.Prefetch(query=query, using="words", limit=10)
    hits = client.query_points(name, models.FusionQuery(fusion="dbsf"), prefetch=prefetch).points
    assert [hit.id for hit in hits] == [1, 0, *range(2, len(terms))]
