"""Text analysis, BM25 ranking by a text index, and the prefix index."""

import math
import random

import pytest
from dev_cluster import wait_until
from qdrant_client import QdrantClient, models
from reference import expect_error

TITLES = [
    "The runners are running",
    "Crème brûlée",
    "A run in the park",
    "苹果手机很好",
    "東京のラーメン",
    "Theory of shoes",
]
ENGLISH_STEMMER = models.SnowballParams(type="snowball", language="english")
STOP_WORDS = models.StopwordsSet(languages=["german"], custom=["Park"])


def find_ids(client: QdrantClient, name: str, key: str, match: models.Match) -> list[int]:
    query_filter = models.Filter(must=[models.FieldCondition(key=key, match=match)])
    return [point.id for point in client.scroll(name, query_filter, limit=1000)[0]]


def upsert_values(client: QdrantClient, name: str, key: str, values: dict[int, object]) -> None:
    points = [
        models.PointStruct(id=point_id, vector={}, payload={key: value, "parity": point_id % 2})
        for point_id, value in values.items()
    ]
    client.upsert(name, points)


@pytest.mark.parametrize(
    ("options", "expected_ids"),
    [
        ({}, {"runs": [], "the run": [2], "creme": []}),
        ({"stemmer": ENGLISH_STEMMER}, {"runs": [0, 2], "shoe": [5]}),
        ({"stopwords": "english"}, {"the": [], "of run": [2]}),
        ({"stopwords": STOP_WORDS}, {"park": [], "park running": [0]}),
        ({"ascii_folding": True}, {"creme": [1], "brulée": [1]}),
        ({"ascii_folding": True, "stopwords": "french"}, {"à creme": [1]}),
        ({"tokenizer": "prefix", "stopwords": "english"}, {"the": [5]}),
        ({"tokenizer": "multilingual"}, {"手机": [3], "東京": [4], "ラーメン": [4], "creme": [1]}),
    ],
)
def test_index_options_select_the_matches(
    client: QdrantClient, name: str, options: dict, expected_ids: dict[str, list[int]]
) -> None:
    client.create_collection(name, {})
    upsert_values(client, name, "title", dict(enumerate(TITLES)))
    params = models.TextIndexParams(**{"type": "text", "tokenizer": "word", **options})
    client.create_payload_index(name, "title", params)
    assert client.get_collection(name).payload_schema["title"].params == params
    for text, ids in expected_ids.items():
        assert find_ids(client, name, "title", models.MatchText(text=text)) == ids, text


@pytest.mark.parametrize("tokenizer", ["word", "prefix"])
def test_phrase_matching_changes_no_result(client: QdrantClient, name: str, tokenizer: str) -> None:
    client.create_collection(name, {}, shard_number=2)
    titles = ["red wool hat", "wool red hat", ["red", "wool hat"], "red wool, wool hat"]
    upsert_values(client, name, "title", dict(enumerate(titles)))
    expected_ids = {"hat": [0, 1, 2, 3], "Red wool": [0, 3], "red wool hat": [0], "wool ha": []}
    if tokenizer == "prefix":
        expected_ids["wool ha"] = [0, 2, 3]
    for has_pairs in [True, False]:
        params = models.TextIndexParams(type="text", tokenizer=tokenizer, phrase_matching=has_pairs)
        client.create_payload_index(name, "title", params)
        wait_until(lambda: client.get_collection(name).status == "green")
        for phrase, ids in expected_ids.items():
            assert find_ids(client, name, "title", models.MatchPhrase(phrase=phrase)) == ids, phrase


def compute_bm25(documents: dict[int, list[str]], query: str, k: float, b: float) -> dict:
    lengths = [len(tokens) for tokens in documents.values() if tokens]
    mean_length = sum(lengths) / len(lengths)
    scores: dict[int, float] = {}
    for token in set(query.split()):
        counts = {key: tokens.count(token) for key, tokens in documents.items() if token in tokens}
        idf = math.log1p((len(lengths) - len(counts) + 0.5) / (len(counts) + 0.5))
        for key, count in counts.items():
            addend = k * (1 - b + b * len(documents[key]) / mean_length)
            scores[key] = scores.get(key, 0) + idf * count * (k + 1) / (count + addend)
    return scores


@pytest.mark.parametrize(("shard_count", "replication_factor"), [(1, 3), (5, 1)])
def test_text_queries_have_bm25_scores(
    client: QdrantClient, name: str, shard_count: int, replication_factor: int
) -> None:
    client.create_collection(
        name, {}, shard_number=shard_count, replication_factor=replication_factor
    )
    rng, documents = random.Random(1), {}

    def write_documents(ids: range) -> None:
        values = {}
        for point_id in ids:
            tokens = [f"w{int(40 ** rng.random())}" for _ in range(rng.randrange(70))]
            documents[point_id], text = tokens, " ".join(tokens)
            # The index does not represent a value that has a number.
            values[point_id] = rng.choice([text, text, tokens, [text, 7]])
        upsert_values(client, name, "body", values)

    write_documents(range(300))
    client.create_payload_index(name, "body", models.TextIndexParams(type="text", scoring=True))
    wait_until(lambda: client.get_collection(name).status == "green")
    write_documents(range(0, 400, 3))
    client.delete(name, list(range(0, 300, 7)))
    documents = {key: tokens for key, tokens in documents.items() if key % 7 or key >= 300}

    is_odd = models.Filter(must=models.FieldCondition(key="parity", match={"value": 1}))
    for text, k, b, query_filter, offset in [
        ("w1", 1.2, 0.75, None, 0),
        ("w2 w30 absent w2", 1.2, 0.75, is_odd, 0),
        ("w1 w5 w17", 2.0, 0.1, None, 5),
    ]:
        scoring = models.Bm25Scoring(bm25=models.Bm25Params(k=k, b=b))
        query = models.TextQuery(text=models.TextQueryInput(query=text, scoring=scoring))
        hits = client.query_points(
            name, query, using="body", query_filter=query_filter, offset=offset, limit=20
        ).points
        scores = compute_bm25(documents, text, k, b)
        scores = {key: score for key, score in scores.items() if not query_filter or key % 2}
        best_scores = sorted(scores.values(), reverse=True)[offset : offset + 20]
        assert [hit.score for hit in hits] == pytest.approx(best_scores, rel=1e-5)
        assert [scores[hit.id] for hit in hits] == pytest.approx(best_scores, rel=1e-5)


@pytest.mark.filterwarnings("ignore:Pydantic serializer warnings")
def test_description_has_the_name_of_a_language_code(client: QdrantClient, name: str) -> None:
    client.create_collection(name, {})
    stemmer = models.SnowballParams.model_construct(type="snowball", language="en")
    stop_words = models.StopwordsSet.model_construct(languages=["de"], custom=["park"])
    params = models.TextIndexParams.model_construct(
        type="text", stemmer=stemmer, stopwords=stop_words
    )
    client.http.indexes_api.create_field_index(
        name,
        create_field_index=models.CreateFieldIndex.model_construct(
            field_name="title", field_schema=params
        ),
    )
    actual = client.get_collection(name).payload_schema["title"].params
    assert (actual.stemmer, actual.stopwords.languages) == (ENGLISH_STEMMER, ["german"])


def test_invalid_text_requests_name_their_cause(client: QdrantClient, name: str) -> None:
    client.create_collection(name, {})
    client.create_payload_index(name, "plain", "text")
    for using, cause in [(None, "`using`"), ("plain", "`scoring`"), ("other", "has none")]:
        with expect_error(400, cause):
            client.query_points(name, models.TextQuery(text="shoe"), using=using)
    stop_words = models.StopwordsSet(custom=[f"word{index}" for index in range(3000)])
    with expect_error(422, "custom stop words"):
        params = models.TextIndexParams(type="text", stopwords=stop_words)
        client.create_payload_index(name, "title", params)


def test_prefix_index_changes_no_result(client: QdrantClient, name: str) -> None:
    client.create_collection(name, {}, shard_number=2)
    skus = [f"é-{'x' * (index % 4 * 9)}{index % 90}" for index in range(400)]
    upsert_values(client, name, "sku", dict(enumerate(skus)))
    client.create_payload_index(name, "sku", models.KeywordIndexParams(type="keyword", prefix=True))
    wait_until(lambda: client.get_collection(name).status == "green")
    for prefix in ["", "é", "é-1", "é-" + "x" * 25, skus[7], skus[7] + "0", "x"]:
        expected = [index for index, sku in enumerate(skus) if sku.startswith(prefix)]
        assert find_ids(client, name, "sku", models.MatchPrefix(prefix=prefix)) == expected
    others = find_ids(client, name, "sku", models.MatchExcept(**{"except": [skus[0]]}))
    assert others == [index for index, sku in enumerate(skus) if sku != skus[0]]
    counts = sorted((-skus.count(sku), sku) for sku in set(skus))
    for limit in [3, 1000]:
        hits = client.facet(name, "sku", limit=limit).hits
        assert [(-hit.count, hit.value) for hit in hits] == counts[:limit]
