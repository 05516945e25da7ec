"""Each limit of strict mode refuses one request, and admits a similar one."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from dev_cluster import BINARY_PATH, DevCluster, fetch_result
from qdrant_client import QdrantClient, models
from qdrant_client.common.client_exceptions import ResourceExhaustedResponse
from reference import build_match_filter, expect_error

Request = Callable[[QdrantClient, str, int], object]
# `DRAIN_TIMEOUT` of `crates/api/src/strict_mode/size.rs`.
DRAIN_TIMEOUT_SECONDS = 10


def create_points(count: int, first_id: int = 1) -> list[models.PointStruct]:
    payload = {"shop": "a", "color": "red"}
    ids = range(first_id, first_id + count)
    return [models.PointStruct(id=point_id, vector={"": [1]}, payload=payload) for point_id in ids]


def upsert_vector(client: QdrantClient, name: str, **vectors: object) -> None:
    client.upsert(name, [models.PointStruct(id=1, vector=vectors)])


def select_filter(excess: int) -> models.Filter:
    return build_match_filter("color" if excess else "shop", "a")


def search_with_params(client: QdrantClient, name: str, **params: object) -> None:
    stage = models.Prefetch(query=[1], params=models.SearchParams(**params))
    client.query_points(name, [1], prefetch=stage)


@pytest.fixture(name="client", scope="module", params=["rest", "grpc"])
def connect_one_node(cluster: DevCluster, request: pytest.FixtureRequest) -> Iterator[QdrantClient]:
    """Each node counts its own rates."""
    client = cluster.connect_client(0, request.param)
    yield client
    client.close()


def create_collection(client: QdrantClient, name: str, **limits: object) -> None:
    multi = models.MultiVectorConfig(comparator="max_sim")
    vectors = {
        "": models.VectorParams(size=1, distance="Dot"),
        "tokens": models.VectorParams(size=1, distance="Dot", multivector_config=multi),
    }
    sparse_vectors = {"terms": models.SparseVectorParams()}
    client.create_collection(name, vectors, sparse_vectors_config=sparse_vectors, shard_number=2)
    index = models.KeywordIndexParams(type="keyword", is_tenant=True)
    client.create_payload_index(name, "shop", index)
    client.upsert(name, create_points(2))
    set_limits(client, name, enabled=True, **limits)


def set_limits(client: QdrantClient, name: str, **limits: object) -> None:
    client.update_collection(name, strict_mode_config=models.StrictModeConfig(**limits))
    stored = client.get_collection(name).config.strict_mode_config.model_dump(exclude_none=True)
    assert stored.items() >= limits.items()


# The request exceeds the limit if its last argument is 1.
CASES: list[tuple[dict, str, Request]] = [
    ({"max_query_limit": 3}, '"limit"', lambda c, name, n: c.scroll(name, limit=3 + n)),
    ({"max_query_limit": 3}, '"limit"', lambda c, name, n: c.facet(name, "shop", limit=3 + n)),
    (
        {"max_query_limit": 3},
        '"limit"',
        lambda c, name, n: c.query_points_groups(name, "shop", limit=3, group_size=1 + n),
    ),
    ({"max_timeout": 200}, '"timeout"', lambda c, name, n: c.count(name, timeout=200 + n)),
    (
        {"unindexed_filtering_retrieve": False},
        'Index required but not found for "color"',
        lambda c, name, n: c.query_points(name, [1], query_filter=select_filter(n)),
    ),
    (
        {"unindexed_filtering_update": False},
        'Index required but not found for "color"',
        lambda c, name, n: c.set_payload(name, {"size": 1}, select_filter(n)),
    ),
    (
        {"require_tenant_filter": True},
        "tenants",
        lambda c, name, n: c.count(name, select_filter(n)),
    ),
    ({"search_allow_exact": False}, "Exact", lambda c, name, n: c.count(name, exact=bool(n))),
    (
        {"search_allow_exact": False},
        "Exact",
        lambda c, name, n: search_with_params(c, name, exact=bool(n)),
    ),
    (
        {"search_max_hnsw_ef": 50},
        "hnsw_ef",
        lambda c, name, n: search_with_params(c, name, hnsw_ef=50 + n),
    ),
    (
        {"search_max_oversampling": 2.0},
        "oversampling",
        lambda c, name, n: search_with_params(c, name, quantization={"oversampling": 2 + n}),
    ),
    (
        {"search_max_batchsize": 2},
        "batch size",
        lambda c, name, n: c.query_batch_points(name, [models.QueryRequest()] * (2 + n)),
    ),
    (
        {"upsert_max_batchsize": 2},
        "upsert limit",
        lambda c, name, n: c.upsert(name, create_points(2 + n)),
    ),
    (
        {"filter_max_conditions": 2},
        "Filter conditions",
        lambda c, name, n: c.count(name, models.Filter(must=select_filter(0).must * (2 + n))),
    ),
    (
        {"condition_max_size": 2},
        "Condition size",
        lambda c, name, n: c.count(name, models.Filter(must={"has_id": list(range(2 + n))})),
    ),
    (
        {"multivector_config": {"tokens": {"max_vectors": 2}}},
        "limit of 2 vectors",
        lambda c, name, n: upsert_vector(c, name, tokens=[[1.0]] * (2 + n)),
    ),
    (
        {"sparse_config": {"terms": {"max_length": 1}}},
        "limit of 1 indices",
        lambda c, name, n: upsert_vector(
            c, name, terms=models.SparseVector(indices=range(1 + n), values=[1] * (1 + n))
        ),
    ),
    (
        {"max_payload_index_count": 1},
        "payload indices",
        lambda c, name, n: c.create_payload_index(name, "color" if n else "shop", "keyword"),
    ),
]


def test_each_limit_refuses_only_its_excess(client: QdrantClient, name: str) -> None:
    for limits, cause, send_request in CASES:
        client.delete_collection(name)
        create_collection(client, name, **limits)
        send_request(client, name, 0)
        with expect_error(400, cause):
            send_request(client, name, 1)
        set_limits(client, name, enabled=False)
        send_request(client, name, 1)


@pytest.mark.parametrize(
    ("limits", "cause"),
    [
        ({"max_points_count": 10}, "points count"),
        ({"max_collection_vector_size_bytes": 40}, "vector storage"),
        ({"max_collection_payload_size_bytes": 200}, "payload storage"),
    ],
)
def test_full_collection_accepts_points_after_a_deletion(
    client: QdrantClient, name: str, limits: dict, cause: str
) -> None:
    create_collection(client, name, **limits)
    client.upsert(name, create_points(10))
    with expect_error(400, cause):
        client.upsert(name, create_points(1, 11))
    client.delete(name, list(range(1, 9)))
    client.upsert(name, create_points(1, 11))


def test_full_collection_accepts_writes_that_add_nothing(client: QdrantClient, name: str) -> None:
    create_collection(client, name, max_points_count=10)
    points = create_points(10)
    client.upsert(name, points)
    client.upsert(name, points[:1], update_mode=models.UpdateMode.UPDATE_ONLY)
    set_limits(client, name, max_collection_payload_size_bytes=1)
    with expect_error(400, "payload storage"):
        client.set_payload(name, {"size": 1}, [points[0].id])
    client.update_vectors(name, [models.PointVectors(id=points[0].id, vector=points[0].vector)])
    client.clear_payload(name, [points[0].id])
    assert client.retrieve(name, [points[0].id])[0].payload == {}


def test_update_replaces_the_limits_of_all_names(cluster: DevCluster, name: str) -> None:
    """Over gRPC, the Python client omits an empty map."""
    client = cluster.connect_client(0, "rest")
    terms = models.SparseVector(indices=[1, 2], values=[1, 1])
    create_collection(client, name)
    for key, vectors, entry in [
        ("sparse_config", {"terms": terms}, {"max_length": 1}),
        ("multivector_config", {"tokens": [[1.0]] * 2}, {"max_vectors": 1}),
    ]:
        [vector_name] = vectors
        for replacement in [{}, {"other": entry}, {vector_name: {}}]:
            set_limits(client, name, **{key: {vector_name: entry}})
            set_limits(client, name, max_timeout=1000)
            with expect_error(400, "limit of 1"):
                upsert_vector(client, name, **vectors)
            set_limits(client, name, **{key: replacement})
            upsert_vector(client, name, **vectors)


def test_groups_are_no_conditions(client: QdrantClient, name: str) -> None:
    create_collection(client, name, filter_max_conditions=2)
    red, blue = ({"key": "color", "match": {"value": color}} for color in ["red", "blue"])
    for pair in [
        [{"should": [red, blue]}],
        [{"must": [{"must_not": [red]}]}, {"should": [blue]}],
        [{"nested": {"key": "offers", "filter": {"must": [red, blue]}}}],
        [{"key": "color", "is_empty": False}, red | {"values_count": {"gt": 1}, "is_null": False}],
    ]:
        client.count(name, models.Filter(must=pair))
        with expect_error(400, "3 > 2"):
            client.count(name, models.Filter(must=[*pair, red]))


def test_concurrent_requests_stop_at_the_limits(cluster: DevCluster, name: str) -> None:
    def count_successes(path: str, bodies: list[dict]) -> int:
        with cluster.connect_http(0) as http, ThreadPoolExecutor(len(bodies)) as pool:
            responses = pool.map(lambda body: http.put(path, json=body), bodies)
            statuses = [response.status_code for response in responses]
        assert set(statuses) <= {200, 400}
        return statuses.count(200)

    client = cluster.connect_client(0, "rest")
    create_collection(client, name, max_payload_index_count=2, max_points_count=150)
    indexes = [{"field_name": f"key{index}", "field_schema": "bool"} for index in range(16)]
    assert count_successes(f"/collections/{name}/index", indexes) == 1
    batches = [
        {"points": [{"id": 100 * index + offset, "vector": {}} for offset in range(100)]}
        for index in range(1, 18)
    ]
    path, start_time = f"/collections/{name}/points", time.monotonic()
    success_count = count_successes(path, batches[:16])
    # A write that outlasts the drain timeout can count twice, but only until it has finished.
    if time.monotonic() - start_time >= DRAIN_TIMEOUT_SECONDS:
        success_count += count_successes(path, batches[16:])
    assert success_count == 2


def test_size_limit_admits_writes_beside_an_unavailable_shard(tmp_path: Path) -> None:
    cluster = DevCluster(tmp_path)
    cluster.start_nodes()
    try:
        client, http = cluster.connect_client(0, "rest"), cluster.connect_http(0)
        vectors = {"": models.VectorParams(size=1, distance="Dot")}
        client.create_collection("products", vectors, shard_number=3, replication_factor=1)
        client.upsert("products", create_points(30))
        set_limits(client, "products", enabled=True, max_points_count=100)
        assert len(fetch_result(http, "/collections/products/cluster")["local_shards"]) == 1
        os.kill(cluster.node_pids[-1], signal.SIGKILL)
        cluster.node_pids.pop()
        point_id = next(
            point_id
            for point_id in range(1, 31)
            if http.get(f"/collections/products/points/{point_id}").is_success
        )
        for _ in range(100):
            client.upsert("products", create_points(1, point_id))
        # The node's own writes may now have reached the limit.
        with expect_error(503, "No replica of shard"):
            client.upsert("products", create_points(1, point_id))
    finally:
        cluster.kill_nodes()


def test_only_the_lock_holder_is_exempt(cluster: DevCluster, name: str, tmp_path: Path) -> None:
    client, url = cluster.connect_client(0, "rest"), cluster.get_url(0)
    source_name = f"{name}-source"
    create_collection(client, source_name)
    create_collection(client, name, max_query_limit=1)
    client.upsert(source_name, create_points(5))
    command = [BINARY_PATH, "migrate", source_name, f"--target-collection={name}", f"--url={url}"]
    command += [f"--source-url={url}", "--update", "--overwrite", "--keep-lock"]
    subprocess.run(command, cwd=tmp_path, check=True)
    client.delete_collection(source_name)
    assert client.count(name).count == 5
    with expect_error(400, '"limit"'):
        client.scroll(name, limit=2)
    path = f"/collections/{name}/points/scroll?migration_token=00000000-0000-4000-8000-000000000001"
    assert "Limit exceeded" in cluster.connect_http(0).post(path, json={"limit": 2}).text


def test_rates_are_limited_separately(client: QdrantClient, name: str) -> None:
    create_collection(client, name, read_rate_limit=1, write_rate_limit=1)
    for send_request in [lambda: client.count(name), lambda: client.delete(name, [1])]:
        send_request()
        with pytest.raises(ResourceExhaustedResponse) as raised:
            send_request()
        assert 1 < raised.value.retry_after_s <= 60


def test_snapshot_keeps_the_limits_and_text_indexes(cluster: DevCluster, name: str) -> None:
    client, http = cluster.connect_client(0, "rest"), cluster.connect_http(0)
    create_collection(client, name, max_query_limit=3)
    index = models.TextIndexParams(type="text", stopwords={"custom": ["a"]}, scoring=True)
    client.create_payload_index(name, "color", index)
    client.create_payload_index(
        name, "shop", models.KeywordIndexParams(type="keyword", prefix=True)
    )
    path = f"/collections/{name}/snapshots"
    archive = http.get(f"{path}/{client.create_snapshot(name).name}").content
    client.delete_collection(name)
    http.post(f"{path}/upload?wait=true", files={"snapshot": archive}).raise_for_status()
    query = models.TextQuery(text="red")
    has_prefix = models.Filter(must={"key": "shop", "match": {"prefix": "a"}})
    hits = client.query_points(name, query, using="color", query_filter=has_prefix, limit=3)
    assert len(hits.points) == 2
    with expect_error(400, '"limit"'):
        client.scroll(name, limit=4)
