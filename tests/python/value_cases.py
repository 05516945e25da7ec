"""Payload values that release 0.1.0 misread, and the points that conditions on them match."""

import httpx
from dev_cluster import REPOSITORY_ROOT, fetch_result, wait_until

FIXTURE_PATH = REPOSITORY_ROOT / "tests/value_rules/0.1.0.tar.xz"
IDS = range(60)
NOON = "2024-03-01 12:00:00 UTC"
OWNER = "550e8400-e29b-41d4-a716-44665544000a"
OTHER_OWNER = "550e8400-e29b-41d4-a716-44665544000b"
# Each field has the index that it is named after. Point `id` has the value `id % len(values)`.
VALUES = {
    "datetime": [NOON, "2024-03-01T13:00:00Z", "2020-01-01", ["2020-01-01", NOON]],
    "uuid": [OWNER, OWNER.upper(), OWNER.replace("-", ""), OTHER_OWNER.upper(), "none"],
    "integer": [2**53, 2**53 + 1, -(2**63)],
    "float": [2**53, 2**53 + 1, 2**64 - 2, 2**64 - 1],
}
# Each condition, with the indexes of the values that match it.
CONDITIONS = [
    ({"key": "datetime", "range": {"gte": "2024-01-01"}}, {0, 1, 3}),
    ({"key": "uuid", "match": {"value": OWNER.upper()}}, {0, 1, 2}),
    ({"key": "uuid", "match": {"any": [OTHER_OWNER, "none"]}}, {3, 4}),
    ({"key": "uuid", "match": {"except": [OWNER]}}, {3, 4}),
    ({"key": "integer", "range": {"lte": 2**53}}, {0, 2}),
    ({"key": "integer", "range": {"gte": 2**53 + 1}}, {1}),
    ({"key": "float", "range": {"gt": 2**53, "lt": 2**64 - 1}}, {1, 2}),
]


def list_ids(key: str, value_indexes: set[int]) -> list[int]:
    return [point_id for point_id in IDS if point_id % len(VALUES[key]) in value_indexes]


def post_request(http: httpx.Client, name: str, endpoint: str, **body: object) -> dict:
    response = http.post(f"/collections/{name}/{endpoint}", json=body)
    return response.raise_for_status().json()["result"]


def create_collection(http: httpx.Client, name: str) -> None:
    path = f"/collections/{name}"
    body = {"vectors": {"size": 1, "distance": "Dot"}, "shard_number": 1}
    http.put(path, json=body).raise_for_status()
    for key in VALUES:
        http.put(f"{path}/index", json={"field_name": key, "field_schema": key}).raise_for_status()
    points = [
        {
            "id": point_id,
            "vector": [-point_id],
            "payload": {key: values[point_id % len(values)] for key, values in VALUES.items()},
        }
        for point_id in IDS
    ]
    http.put(f"{path}/points", json={"points": points}).raise_for_status()
    wait_until(lambda: fetch_result(http, path)["status"] == "green")
