"""Datatypes and multi-vectors, compared with the client's local mode and with NumPy."""

import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from dev_cluster import BINARY_PATH, DevCluster
from qdrant_client import QdrantClient, models
from reference import assert_hits_equal, build_match_filter, expect_error

DIMENSION = 8
DISTANCES = ["Cosine", "Dot", "Euclid", "Manhattan"]
MAX_SIM = models.MultiVectorConfig(comparator="max_sim")
INDEXING_TIMEOUT_SECONDS = 120


def generate_multi_vector(rng: np.random.Generator) -> list[list[float]]:
    return rng.normal(size=(rng.integers(1, 40), DIMENSION)).tolist()


def fill_multi_collection(client: QdrantClient, name: str, distance: str) -> None:
    rng = np.random.default_rng(1)
    config = {
        "tokens": models.VectorParams(
            size=DIMENSION, distance=distance, multivector_config=MAX_SIM
        ),
        "mean": models.VectorParams(size=DIMENSION, distance="Dot"),
    }
    client.create_collection(name, config, shard_number=3)
    points = [
        models.PointStruct(
            id=point_id,
            vector={
                "tokens": generate_multi_vector(rng),
                "mean": rng.normal(size=DIMENSION).tolist(),
            },
            payload={"brand": point_id % 9},
        )
        for point_id in range(200)
    ]
    client.upsert(name, points)
    for vector_name, vector in [
        ("tokens", generate_multi_vector(rng)),
        ("mean", [1.0] * DIMENSION),
    ]:
        point = models.PointVectors(id=len(vector_name), vector={vector_name: vector})
        client.update_vectors(name, [point])
    client.delete_vectors(name, ["tokens"], list(range(10, 200, 13)))


@pytest.mark.parametrize("distance", DISTANCES)
def test_multi_vector_queries_match_local_mode(
    client: QdrantClient, local: QdrantClient, name: str, distance: str
) -> None:
    for each_client in [client, local]:
        fill_multi_collection(each_client, name, distance)
    params = client.get_collection(name).config.params.vectors
    assert [params[key].multivector_config for key in ["tokens", "mean"]] == [MAX_SIM, None]
    rng = np.random.default_rng(2)
    vector = generate_multi_vector(rng)
    scores = [hit.score for hit in local.query_points(name, vector, using="tokens").points]
    pair = models.ContextPair(positive=1, negative=generate_multi_vector(rng))
    examples = {"positive": [1, vector], "negative": [2]}
    for arguments in [
        {"limit": 300},
        {"offset": 7},
        {"query_filter": build_match_filter("brand", 3)},
        {"score_threshold": (scores[4] + scores[5]) / 2},
        {"query": 1},
        {"prefetch": models.Prefetch(query=[1.0] * DIMENSION, using="mean", limit=40)},
        {"query": models.RecommendQuery(recommend={**examples, "strategy": "sum_scores"})},
        {"query": models.RecommendQuery(recommend={**examples, "strategy": "best_score"})},
        {"query": models.DiscoverQuery(discover={"target": vector, "context": [pair]})},
        {"query": models.NearestQuery(nearest=vector, mmr={"candidates_limit": 30})},
    ]:
        arguments = {"query": vector, "using": "tokens"} | arguments
        assert_hits_equal(*(c.query_points(name, **arguments).points for c in [client, local]))
    actual, expected = (
        c.query_points_groups(name, "brand", vector, using="tokens", limit=3, group_size=2).groups
        for c in [client, local]
    )
    for actual_group, expected_group in zip(actual, expected, strict=True):
        assert_hits_equal(actual_group.hits, expected_group.hits)
    actual, expected = (
        c.retrieve(name, list(range(12)), with_vectors=True) for c in [client, local]
    )
    for actual_point, expected_point in zip(actual, expected, strict=True):
        assert actual_point.vector.keys() == expected_point.vector.keys()
        for key, expected_vector in expected_point.vector.items():
            np.testing.assert_allclose(actual_point.vector[key], expected_vector, atol=1e-6)


def test_average_of_multi_vectors_is_their_concatenation(client: QdrantClient, name: str) -> None:
    config = models.VectorParams(size=2, distance="Dot", multivector_config=MAX_SIM)
    client.create_collection(name, config)
    client.upsert(name, models.Batch(ids=[1, 2], vectors=[[[1, 0], [0, 1]], [[2, 3]]]))
    client.upsert(name, [models.PointStruct(id=3, vector=[5, 7])])
    assert client.retrieve(name, [3], with_vectors=True)[0].vector == [[5, 7]]
    query = models.RecommendQuery(recommend={"positive": [1, [[1.0, 1.0]]], "negative": [2]})
    assert [hit.score for hit in client.query_points(name, query).points] == [5 + 7 + 12 - 31]


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def round_vectors(vectors: np.ndarray, datatype: str, distance: str) -> np.ndarray:
    if datatype == "uint8":
        return np.trunc(vectors.clip(0, 255))
    vectors = normalize_rows(vectors) if distance == "Cosine" else vectors
    return vectors.astype(np.float32).astype(np.float16).astype(np.float64)


def compute_scores(
    stored: np.ndarray, query: np.ndarray, datatype: str, distance: str
) -> np.ndarray:
    if (datatype, distance) == ("uint8", "Cosine"):
        return normalize_rows(stored) @ normalize_rows(query)
    if distance in ["Cosine", "Dot"]:
        return stored @ query
    return np.linalg.norm(stored - query, ord=2 if distance == "Euclid" else 1, axis=1)


@pytest.mark.parametrize("datatype", ["float16", "uint8"])
@pytest.mark.parametrize("distance", DISTANCES)
def test_datatypes_round_vectors_and_score_them_exactly(
    client: QdrantClient, name: str, datatype: str, distance: str
) -> None:
    config = models.VectorParams(size=DIMENSION, distance=distance, datatype=datatype)
    client.create_collection(name, config, shard_number=2)
    vectors = np.random.default_rng(3).uniform(-20, 270, (6000, DIMENSION))
    vectors = vectors.astype(np.float32).astype(np.float64)
    client.upsert(name, models.Batch(ids=list(range(5000)), vectors=vectors[:5000].tolist()))
    deadline = time.monotonic() + INDEXING_TIMEOUT_SECONDS
    while (info := client.get_collection(name)).indexed_vectors_count < 5000:
        assert time.monotonic() < deadline, info
        time.sleep(0.1)
    assert (info.config.params.vectors.datatype, info.warnings or []) == (datatype, [])
    # The coordinator encodes these points, and the replicas have encoded the others.
    client.upsert(name, models.Batch(ids=list(range(5000, 6000)), vectors=vectors[5000:].tolist()))
    stored = round_vectors(vectors, datatype, distance)
    points = client.retrieve(name, list(range(4950, 5050)), with_vectors=True)
    assert np.array_equal(np.float32([point.vector for point in points]), stored[4950:5050])
    found_count = 0
    for point_id in range(4990, 5010):
        scores = compute_scores(stored, stored[point_id], datatype, distance)
        ranking = np.argsort(-scores if distance in ["Cosine", "Dot"] else scores, kind="stable")
        for query, expected_ids in [
            (vectors[point_id].tolist(), ranking[:10]),
            (point_id, ranking[ranking != point_id][:10]),
        ]:
            hits = client.query_points(name, query).points
            hit_ids = [hit.id for hit in hits]
            assert [hit.score for hit in hits] == pytest.approx(scores[hit_ids], rel=1e-5)
            found_count += len(set(hit_ids) & set(expected_ids))
    assert found_count >= 0.95 * 400


def test_invalid_vectors_fail_the_whole_request(client: QdrantClient, name: str) -> None:
    config = {
        "half": models.VectorParams(size=2, distance="Dot", datatype="float16"),
        "tokens": models.VectorParams(size=2, distance="Dot", multivector_config=MAX_SIM),
    }
    client.create_collection(name, config, shard_number=3)
    valid_points = [models.PointStruct(id=key, vector={"half": [1, 2]}) for key in range(9)]
    for vector_name, vector, text in [
        ("half", [1.0, 70000.0], "must be from -65504 to 65504"),
        ("half", [[1.0, 2.0]], "must be dense, got a multi-vector"),
        ("tokens", [[1.0, 2.0], [3.0]], "all vectors must have the same dimension"),
        ("tokens", [[1.0, 2.0], []], "all vectors must be non-empty"),
        ("tokens", [[1.0, 2.0, 3.0]], "expected dim: 2, got 3"),
        ("tokens", [[1.0, 2.0]] * 16385, "must be 16384 or smaller"),
        ("tokens", models.SparseVector(indices=[1], values=[1]), "got a sparse vector"),
    ]:
        with expect_error(400, text):
            client.upsert(
                name, [*valid_points, models.PointStruct(id=9, vector={vector_name: vector})]
            )
        with expect_error(400, text):
            client.query_points(name, vector, using=vector_name)
    assert client.count(name).count == 0


def test_migration_copies_and_verifies_every_kind(cluster: DevCluster, tmp_path: Path) -> None:
    client, rng = cluster.connect_client(0, "rest"), np.random.default_rng(4)
    config = {
        f"{datatype}-{is_multi}": models.VectorParams(
            size=DIMENSION,
            distance="Cosine",
            datatype=datatype,
            multivector_config=MAX_SIM if is_multi else None,
        )
        for datatype in ["float32", "float16", "uint8"]
        for is_multi in [False, True]
    }

    def write_points(point_count: int) -> None:
        vectors = {
            key: rng.uniform(0, 255, (point_count, 3, DIMENSION))[
                :, slice(None) if params.multivector_config else 0
            ].tolist()
            for key, params in config.items()
        }
        client.upsert("kinds", models.Batch(ids=list(range(point_count)), vectors=vectors))

    def run_migration(target_name: str, *arguments: str) -> None:
        url = cluster.get_url(0)
        command = [BINARY_PATH, "migrate", "kinds", "--source-url", url, "--url", url]
        subprocess.run(
            [*command, "--target-collection", target_name, *arguments], cwd=tmp_path, check=True
        )

    client.create_collection("kinds", config)
    write_points(100)
    run_migration("copy")
    halves = {
        key: params.model_copy(update={"datatype": models.Datatype.FLOAT16})
        for key, params in config.items()
    }
    client.create_collection("halves", halves)
    for target_name in ["halves", "copy"] * 2:
        write_points(10)
        run_migration(target_name, "--update")
        run_migration(target_name, "--verify")
    assert client.get_collection("copy").config.params.vectors == config
    source, copy = (client.scroll(key, limit=100, with_vectors=True) for key in ["kinds", "copy"])
    assert source == copy
    for key in ["kinds", "copy", "halves"]:
        client.delete_collection(key)
    client.close()
