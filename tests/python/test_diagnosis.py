"""Slow requests, metrics by collection, the history and the events of bulk deletions."""

import json
import re
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

import pytest
from dev_cluster import NODE_COUNT, DevCluster, fetch_result, wait_until
from qdrant_client import QdrantClient, models

SECRET_VALUE = "secret-brand"
FILTER = models.Filter(
    must=[
        models.FieldCondition(key="brand", match=models.MatchAny(any=[SECRET_VALUE, "b"])),
        models.FieldCondition(key="price", range=models.Range(lt=20)),
    ]
)
FILTER_SHAPE = "must[brand match(2), price range]"


@pytest.fixture(name="cluster", scope="module")
def run_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    arguments = ["--slow-request-threshold=0s"]
    cluster = DevCluster(tmp_path_factory.mktemp("cluster"), *arguments)
    cluster.start_nodes()
    yield cluster
    cluster.stop_nodes()


@pytest.fixture(name="client", params=["rest", "grpc"])
def connect_client(cluster: DevCluster, request: pytest.FixtureRequest) -> Iterator[QdrantClient]:
    client = cluster.connect_client(0, request.param)
    yield client
    client.close()


def create_collection(client: QdrantClient, name: str) -> None:
    client.create_collection(name, models.VectorParams(size=2, distance="Dot"))
    client.upsert(name, [models.PointStruct(id=1, vector=[1, 0])])


def test_slow_request_has_its_shape_and_stages_but_no_value(
    cluster: DevCluster, client: QdrantClient, name: str
) -> None:
    create_collection(client, name)
    for _ in range(3):
        client.query_points(name, [1.0, 0.0], query_filter=FILTER, limit=7)
    with cluster.connect_http(0) as http:
        log = fetch_result(http, "/profiler/slow_requests?limit=100&request=quer")
        metrics = http.get("/metrics").text
        assert len(fetch_result(http, "/profiler/slow_requests?limit=1")["requests"]) == 1
        assert http.get("/profiler/slow_requests?limit=-1").status_code == 400
    [entry] = [entry for entry in log["requests"] if entry["collection_name"] == name]
    assert entry["request_body"] == {"shape": f"nearest limit=7 {FILTER_SHAPE}"}
    assert (entry["approx_count"], entry["outcome"]) == (3, "ok")
    assert 0 < entry["stage_seconds"]["fan_out"] <= entry["duration"]
    assert SECRET_VALUE not in json.dumps(log)
    labels = f'collection="{name}",operation="search",outcome="ok"'
    assert f"liveshard_collection_requests_total{{{labels}}} 3\n" in metrics


def test_deleted_and_unknown_collections_have_no_series(
    cluster: DevCluster, client: QdrantClient, name: str
) -> None:
    create_collection(client, name)
    with cluster.connect_http(0) as http:
        assert http.post("/collections/unknown/points/count", json={}).status_code == 404
        assert "unknown" not in http.get("/metrics").text
        assert name in http.get("/metrics").text
        client.delete_collection(name)
        wait_until(lambda: name not in http.get("/metrics").text)


def test_bulk_deletions_are_events_on_another_node(
    cluster: DevCluster, client: QdrantClient, name: str
) -> None:
    create_collection(client, name)
    for selector in [[1], list(range(1000)), FILTER, FILTER]:
        client.delete(name, selector)
    with cluster.connect_http(NODE_COUNT - 1) as http:

        def list_messages() -> list[str]:
            prefix = f'collection "{name}" received the request '
            messages = [event["message"] for event in fetch_result(http, "/cluster/events")]
            return [text.removeprefix(prefix) for text in messages if text.startswith(prefix)]

        wait_until(lambda: any("2 times" in message for message in list_messages()))
        by_filter, by_ids = list_messages()
    assert by_filter.startswith(f'"delete all points {FILTER_SHAPE}" 2 times since 20')
    assert by_ids == '"delete 1000 points"'


def test_event_of_deletions_has_the_start_of_the_first(
    cluster: DevCluster, client: QdrantClient, name: str
) -> None:
    create_collection(client, name)
    with cluster.connect_http(0) as http:
        path, body = f"/collections/{name}/points/delete", {"filter": {}}
        duration = timedelta(seconds=http.post(path, json=body).raise_for_status().json()["time"])
        end_time = datetime.now(UTC)
        http.post(path, json=body).raise_for_status()

        def list_times() -> list[str]:
            events = fetch_result(http, "/cluster/events")
            pattern = f"{name}.* 2 times"
            return [event["time"] for event in events if re.search(pattern, event["message"])]

        wait_until(list_times)
        assert datetime.fromisoformat(list_times()[0]) + duration <= end_time


def test_history_counts_each_request_of_each_node_once(
    cluster: DevCluster, client: QdrantClient, name: str
) -> None:
    def count_finished_reads(node_index: int) -> int:
        with cluster.connect_http(node_index) as http:
            pattern = r'liveshard_requests_total\{operation="read".*\} (\d+)'
            return sum(map(int, re.findall(pattern, http.get("/metrics").text)))

    def count_reads_in_history(node_index: int) -> int:
        with cluster.connect_http(node_index) as http:
            points = fetch_result(http, "/cluster/history")["operations"]["read"]
        return sum(point["request_count"] for point in points)

    create_collection(client, name)
    for node_index in range(NODE_COUNT):
        assert cluster.connect_client(node_index, "grpc").count(name).count == 1
    total = sum(map(count_finished_reads, range(NODE_COUNT)))
    assert total >= NODE_COUNT
    wait_until(lambda: set(map(count_reads_in_history, range(NODE_COUNT))) == {total})


def test_split_is_neither_a_deletion_nor_a_creation(cluster: DevCluster) -> None:
    body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}
    with cluster.connect_http(0) as http:

        def list_messages() -> list[str]:
            events = fetch_result(http, "/cluster/events")
            return [event["message"] for event in events if event["collection_name"] == "divided"]

        http.put("/collections/divided", json=body).raise_for_status()
        wait_until(list_messages)
        http.post("/collections/divided/split", json={"shard_number": 2}).raise_for_status()
        wait_until(lambda: 'the split of "divided" into 2 shards has ended' in list_messages())
        messages = list_messages()
    assert [text for text in messages if " was " in text] == ['collection "divided" was created']
