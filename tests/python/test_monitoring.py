"""Metrics, events, JSON logs and the OpenAPI document of a real cluster."""

import json
import re
from collections.abc import Iterator

import httpx
import jsonschema
import numpy
import openapi_spec_validator
import pytest
import yaml
from dev_cluster import REPOSITORY_ROOT, DevCluster, fetch_result, wait_until

VECTOR_PARAMETERS = {"size": 2, "distance": "Dot"}


@pytest.fixture(name="cluster", scope="module")
def run_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    store_flag = f"--backup-store={tmp_path_factory.mktemp('backups')}"
    arguments = ["--log-format=json", store_flag, "--slow-request-threshold=0s"]
    cluster = DevCluster(tmp_path_factory.mktemp("cluster"), *arguments)
    cluster.start_nodes()
    yield cluster
    cluster.stop_nodes()


@pytest.fixture(name="http")
def connect_http_client(cluster: DevCluster) -> Iterator[httpx.Client]:
    with cluster.connect_http(0) as http:
        yield http


def test_documented_metrics_are_the_served_ones(http: httpx.Client) -> None:
    http.put("/collections/trained", json={"vectors": {"size": 8, "distance": "Dot"}})
    vectors = numpy.random.default_rng(1).random((3000, 8)).tolist()
    batch = {"ids": list(range(len(vectors))), "vectors": vectors}
    http.put("/collections/trained/points", json={"batch": batch}).raise_for_status()
    recall_series = 'liveshard_cluster_collection_estimated_recall{collection="trained"}'
    text = ""

    def has_recall() -> bool:
        nonlocal text
        text = http.get("/metrics").text + http.get("/metrics/cluster").text
        return recall_series in text and 'collection_points{collection="trained"} 3000' in text

    wait_until(has_recall)
    served_names = set(re.findall(r"# TYPE (liveshard_\w+)", text))
    documented_names, alert_names = (
        {
            name.removesuffix("_bucket")
            for name in re.findall(r"liveshard_\w+", (REPOSITORY_ROOT / path).read_text())
        }
        for path in ["docs/monitoring.md", "packaging/prometheus/alerts.yml"]
    )
    assert documented_names == served_names
    assert alert_names <= served_names
    assert "liveshard_ready 1\n" in text
    pattern = re.compile(r"liveshard_cluster_node_free_bytes\{.*\} [1-9]")
    wait_until(lambda: len(pattern.findall(http.get("/metrics/cluster").text)) == 3)


def test_events_and_logs_name_the_shard_and_transfer(
    cluster: DevCluster, http: httpx.Client
) -> None:
    body = {"vectors": VECTOR_PARAMETERS, "shard_number": 1, "replication_factor": 2}
    http.put("/collections/moved", json=body).raise_for_status()
    overview = fetch_result(http, "/cluster/overview")
    [shard] = [shard for shard in overview["shards"] if shard["collection_name"] == "moved"]
    source_id = shard["peer_ids"][0]
    [target_id] = {node["peer_id"] for node in overview["nodes"]} - set(shard["peer_ids"])
    move = {"shard_id": 0, "from_peer_id": source_id, "to_peer_id": target_id}
    http.post("/collections/moved/cluster", json={"move_shard": move}).raise_for_status()

    def list_transfer_events() -> list[dict]:
        return [event for event in fetch_result(http, "/cluster/events") if event["transfer_id"]]

    wait_until(lambda: any("retired" in event["message"] for event in list_transfer_events()))
    event = list_transfer_events()[-1]
    assert f'of "moved" shard 0 from peer {source_id} to peer {target_id}' in event["message"]
    records = {
        record["message"]: record
        for path in cluster.data_directory.glob("*.log")
        for record in map(json.loads, path.read_text().split("\n")[:-1])
    }
    expected_fields = {
        "collection_name": "moved",
        "shard_id": 0,
        "transfer_id": event["transfer_id"],
    }
    staging_record = records["staged the checkpoint"]
    for fields in [event, records[event["message"]], staging_record | staging_record["span"]]:
        assert fields.items() >= expected_fields.items()
    map_version = re.search(r"liveshard_map_version (\d+)", http.get("/metrics").text)[1]
    assert int(map_version) >= event["map_version"]


def test_responses_match_the_openapi_document(http: httpx.Client) -> None:
    document = yaml.safe_load(http.get("/openapi.yaml").text)
    openapi_spec_validator.validate(document)
    components = document["components"]
    # Clients must tolerate new fields, but the document must list all current ones.
    for name, schema in components["schemas"].items():
        if name != "PlannedTransfer":  # `Transfer` extends it.
            schema["unevaluatedProperties"] = False

    def validate_content(value: dict, description: dict) -> None:
        schema = description["content"]["application/json"]["schema"]
        jsonschema.validate(value, schema | {"components": components})

    def check_request(
        route: str, body: dict | None = None, status: str = "200", **parameters: object
    ) -> dict:
        method, path = route.split()
        operation = document["paths"][path.split("?")[0]][method.lower()]
        if body is not None:
            validate_content(body, operation["requestBody"])
        envelope = http.request(method, path.format(**parameters), json=body).json()
        response_name = operation["responses"][status]["$ref"].split("/")[-1]
        validate_content(envelope, components["responses"][response_name])
        return envelope

    http.put(
        "/collections/source",
        json={"vectors": VECTOR_PARAMETERS, "shard_number": 3, "replication_factor": 2},
    ).raise_for_status()
    backup = check_request("POST /collections/{name}/backups", name="source")["result"]["name"]
    check_request("POST /backups/{backup}/verify", backup=backup)
    check_request("POST /backups/{backup}/restore", {"collection_name": "copy"}, backup=backup)
    route = "/collections/{name}/backups"
    policy = {"interval_seconds": 3600, "retention_seconds": 7200}
    check_request(f"PUT {route}/schedule", policy, name="source")
    assert check_request(f"GET {route}/windows", name="source")["result"]
    restore = {"collection_name": "latest", "time": "latest"}
    check_request(f"POST {route}/restore", restore, name="source")
    assert check_request("GET /cluster/overview")["result"]["backup_schedules"]
    assert "liveshard_cluster_archive_gaps 0\n" in http.get("/metrics/cluster").text
    check_request(f"DELETE {route}/schedule", name="source")
    http.post("/collections/source/points/count", json={}).raise_for_status()
    wait_until(lambda: fetch_result(http, "/cluster/history")["operations"]["read"])
    paths = ["/cluster/events", "/cluster/history", "/cluster/overview", "/profiler/slow_requests"]
    for path in ["/backups", "/restores", *paths]:
        assert check_request(f"GET {path}")["result"]
    check_request("DELETE /backups/{backup}", backup=backup)
    lock = {"token": "00000000-0000-4000-8000-000000000001", "source": "qdrant"}
    for method, body, expected_lock in [("PUT", lock, lock), ("DELETE", None, None)]:
        check_request(method + " /collections/{name}/migration", body, name="source")
        envelope = check_request("GET /collections/{name}/migration", name="source")
        assert envelope["result"] == expected_lock
    plan = check_request("POST /cluster/operations?dry_run=true", {"drain": {"peer_ids": [1]}})
    assert plan["result"]["transfers"]
    check_request("POST /cluster/metadata/recover", status="default")
