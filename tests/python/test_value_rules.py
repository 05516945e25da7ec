"""Datetime forms, large integers and UUID spellings, in new data and in that of release 0.1.0."""

import json
import tarfile
import uuid
from collections.abc import Iterator

import httpx
import pytest
from dev_cluster import NODE_COUNT, DevCluster, fetch_result, wait_until
from format_fixture import FormatFixture
from value_cases import (
    CONDITIONS,
    FIXTURE_PATH,
    IDS,
    NOON,
    OTHER_OWNER,
    OWNER,
    create_collection,
    list_ids,
    post_request,
)

NOON_SECONDS = 1_709_294_400


def query_ids(http: httpx.Client, name: str, **body: object) -> list[int]:
    points = post_request(http, name, "points/query", limit=100, **body)["points"]
    return [point["id"] for point in points]


def check_reads(http: httpx.Client, name: str) -> None:
    for condition, value_indexes in CONDITIONS:
        expected = list_ids(condition["key"], value_indexes)
        assert query_ids(http, name, filter={"must": condition}) == expected, condition
        count = post_request(http, name, "points/count", filter={"must_not": condition})["count"]
        assert count == len(IDS) - len(expected), condition
    for order_by, ties in [
        ({"key": "datetime", "start_from": NOON}, [{0, 3}, {1}]),
        ({"key": "integer"}, [{2}, {0}, {1}]),
        ({"key": "integer", "direction": "desc", "start_from": -1e19}, []),
        ({"key": "float"}, [{0, 1}, {2, 3}]),
    ]:
        expected = [point_id for tie in ties for point_id in list_ids(order_by["key"], tie)]
        assert query_ids(http, name, query={"order_by": order_by}) == expected, order_by
    hits = post_request(http, name, "facet", key="uuid")["hits"]
    assert hits == [{"value": OWNER, "count": 36}, {"value": OTHER_OWNER, "count": 12}]
    result = post_request(
        http, name, "points/query/groups", query=[1], group_by="uuid", group_size=20, limit=2
    )
    assert [(group["id"], [hit["id"] for hit in group["hits"]]) for group in result["groups"]] == [
        (OWNER, list_ids("uuid", {0, 1, 2})[:20]),
        (OTHER_OWNER.upper(), list_ids("uuid", {3})),
    ]
    query, prefetch = {"formula": {"datetime_key": "datetime"}}, {"query": [1], "limit": 1}
    [point] = post_request(http, name, "points/query", query=query, prefetch=prefetch)["points"]
    assert point["score"] == pytest.approx(NOON_SECONDS)


def check_conversion(http: httpx.Client, name: str) -> None:
    check_reads(http, name)
    wait_until(lambda: fetch_result(http, f"/collections/{name}")["status"] == "green")
    check_reads(http, name)


@pytest.fixture(name="collection_name")
def fill_collection(cluster: DevCluster) -> Iterator[str]:
    http, name = cluster.connect_http(0), f"values-{uuid.uuid4().hex}"
    create_collection(http, name)
    yield name
    http.delete(f"/collections/{name}").raise_for_status()


def test_reads_of_new_collection(cluster: DevCluster, collection_name: str) -> None:
    check_reads(cluster.connect_http(1), collection_name)


@pytest.mark.parametrize(("condition", "value_indexes"), CONDITIONS)
def test_delete_removes_exactly_the_matches(
    cluster: DevCluster, collection_name: str, condition: dict, value_indexes: set[int]
) -> None:
    http = cluster.connect_http(1)
    post_request(http, collection_name, "points/delete", filter={"must": condition})
    deleted_ids = set(IDS) - set(query_ids(http, collection_name))
    assert sorted(deleted_ids) == list_ids(condition["key"], value_indexes)


@pytest.fixture(name="fixture", scope="module")
def upgrade_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[FormatFixture]:
    fixture = FormatFixture(tmp_path_factory.mktemp("values"))
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(fixture.directory)
    fixture.cluster.start_nodes()
    yield fixture
    fixture.cluster.stop_nodes()


def test_stored_indexes_follow_the_current_rules(fixture: FormatFixture) -> None:
    for node_index in range(NODE_COUNT):
        check_conversion(fixture.cluster.connect_http(node_index), "indexed")


def test_restored_indexes_follow_the_current_rules(fixture: FormatFixture) -> None:
    http = fixture.cluster.connect_http(0)
    files = {"snapshot": fixture.archive_path.read_bytes()}
    http.post("/collections/uploaded/snapshots/upload", files=files).raise_for_status()
    check_conversion(http, "uploaded")
    [backup] = fetch_result(http, "/backups")
    body = {"collection_name": "restored"}
    http.post(f"/backups/{backup['name']}/restore", json=body).raise_for_status()
    check_conversion(http, "restored")


def test_replayed_filters_keep_their_effect(fixture: FormatFixture) -> None:
    expected = json.loads(fixture.expectations_path.read_text())
    for node_index in range(NODE_COUNT):
        http = fixture.cluster.connect_http(node_index)
        assert post_request(http, "logged", "points/scroll", limit=100)["points"] == expected
