"""Opens the stored formats of every release, and refuses those of a newer one."""

import json
import re
import subprocess
import tarfile
import zlib
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest
from dev_cluster import BINARY_PATH, NODE_COUNT, TIMEOUT_SECONDS, fetch_result, wait_until
from format_fixture import FIXTURE_DIRECTORY, FormatFixture, list_mirrored_batches

NEWER_VERSION = 1000
NEWER_VERSION_PATTERN = rf"format version is {NEWER_VERSION}, expected at most \d+; a newer"
FIXTURE_PATHS = sorted(FIXTURE_DIRECTORY.iterdir())
# Releases up to 0.3.0 lack the features of `hybrid_fixture.py`.
HYBRID_FIXTURE_PATHS = FIXTURE_PATHS[3:]
# Releases up to 0.4.0 write no WAL mirrors.
MIRROR_FIXTURE_PATHS = FIXTURE_PATHS[4:]


@pytest.fixture(name="fixture", params=FIXTURE_PATHS, ids=lambda path: path.name)
def unpack_fixture(tmp_path: Path, request: pytest.FixtureRequest) -> FormatFixture:
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
    return FormatFixture(tmp_path)


@pytest.fixture(name="expected")
def read_expectations(fixture: FormatFixture) -> dict:
    return json.loads(fixture.expectations_path.read_text())


@pytest.fixture(name="http")
def run_cluster(fixture: FormatFixture) -> Iterator[httpx.Client]:
    fixture.cluster.start_nodes()
    yield fixture.cluster.connect_http(0)
    fixture.cluster.stop_nodes()
    # A node can replace a file that it fails to decode, and then gives correct answers.
    for path in fixture.cluster.data_directory.glob("*.log"):
        assert not re.findall(
            ".*(?:corrupt|cannot open|ignoring|format version).*", path.read_text()
        )


def assert_collection_equals(http: httpx.Client, name: str, expected: dict) -> None:
    def read_points(operation: str, **body: object) -> list[dict]:
        response = http.post(f"/collections/{name}/points/{operation}", json=body)
        return response.raise_for_status().json()["result"]["points"]

    wait_until(lambda: fetch_result(http, f"/collections/{name}")["status"] == "green")
    info = fetch_result(http, f"/collections/{name}")
    assert info["config"] == expected["config"]
    index_types = {key: index["data_type"] for key, index in info["payload_schema"].items()}
    assert index_types == expected["index_types"]
    limit = len(expected["points"]) + 1
    assert read_points("scroll", limit=limit, with_vector=True) == expected["points"]
    for case in expected["filters"]:
        points = read_points("scroll", limit=limit, filter=case["filter"], with_payload=False)
        assert [point["id"] for point in points] == case["ids"], case["filter"]
    missed_count = 0
    for case in expected["searches"]:
        points = read_points("query", **case["request"], params={"exact": True})
        assert [point["score"] for point in points] == case["scores"]
        points = read_points("query", **case["request"], params={"hnsw_ef": limit})
        assert len(points) == len(case["scores"])
        missed_count += sum(point["score"] < case["scores"][-1] for point in points)
    # Each search has 10 results, so this is a recall of at least 0.9.
    assert missed_count <= len(expected["searches"])


def test_data_directory_has_all_content(
    fixture: FormatFixture, http: httpx.Client, expected: dict
) -> None:
    assert fetch_result(http, "/aliases")["aliases"] == expected["aliases"]
    names = {collection["name"] for collection in fetch_result(http, "/collections")["collections"]}
    hybrid_names = ["hybrid"] if "hybrid_collection" in expected else []
    assert names == {"migrated", *hybrid_names, *expected["collections"]}
    for node_index in range(NODE_COUNT):
        for name, collection in expected["collections"].items():
            assert_collection_equals(fixture.cluster.connect_http(node_index), name, collection)

    [snapshot] = fetch_result(http, "/collections/products/snapshots")
    location = f"{fixture.cluster.get_url(0)}/collections/products/snapshots/{snapshot['name']}"
    http.put("/collections/copy/snapshots/recover", json={"location": location}).raise_for_status()
    assert_collection_equals(http, "copy", expected["saved_collection"])


@pytest.mark.parametrize("fixture", MIRROR_FIXTURE_PATHS, ids=lambda path: path.name, indirect=True)
def test_wal_mirrors_replace_destroyed_batches(fixture: FormatFixture, expected: dict) -> None:
    destroyed_count = 0
    for path in fixture.list_wal_paths():
        content = bytearray(path.read_bytes())
        for byte_range in list_mirrored_batches(content):
            content[byte_range.stop - 1] ^= 0xFF
            destroyed_count += 1
        path.write_bytes(content)
    assert destroyed_count > 0
    fixture.cluster.start_nodes()
    try:
        collection = expected["collections"]["unreplicated"]
        assert_collection_equals(fixture.cluster.connect_http(0), "unreplicated", collection)
    finally:
        fixture.cluster.stop_nodes()


def test_archive_is_restored(fixture: FormatFixture, http: httpx.Client, expected: dict) -> None:
    files = {"snapshot": fixture.archive_path.read_bytes()}
    http.post("/collections/copy/snapshots/upload", files=files).raise_for_status()
    assert_collection_equals(http, "copy", expected["saved_collection"])


def test_backup_is_restored(http: httpx.Client, expected: dict) -> None:
    backups = fetch_result(http, "/backups")
    [backup] = [backup for backup in backups if backup["collection_name"] == "products"]
    assert http.post(f"/backups/{backup['name']}/verify").json()["result"]["valid"]
    body = {"collection_name": "copy"}
    http.post(f"/backups/{backup['name']}/restore", json=body).raise_for_status()
    assert_collection_equals(http, "copy", expected["saved_collection"])


def assert_reads_equal(http: httpx.Client, name: str, reads: list[dict]) -> None:
    for read in reads:
        path = f"/collections/{name}/points/{read['operation']}"
        points = http.post(path, json=read["request"]).raise_for_status().json()["result"]["points"]
        assert points == read["points"], read["request"]


@pytest.mark.parametrize("fixture", HYBRID_FIXTURE_PATHS, ids=lambda path: path.name, indirect=True)
def test_hybrid_collection_and_its_log_archive_are_intact(
    fixture: FormatFixture, http: httpx.Client, expected: dict
) -> None:
    for node_index in range(NODE_COUNT):
        node_http = fixture.cluster.connect_http(node_index)
        assert_reads_equal(node_http, "hybrid", expected["hybrid_collection"]["reads"])
    for index, restore in enumerate(expected["hybrid_collection"]["restores"]):
        body = {"collection_name": f"copy{index}", "time": restore["time"]}
        response = http.post("/collections/hybrid/backups/restore", json=body)
        assert response.is_success, response.text
        assert_reads_equal(http, f"copy{index}", restore["reads"])


def run_migration(fixture: FormatFixture, **state_changes: object) -> subprocess.CompletedProcess:
    """The state file names the port of the cluster that wrote it, which is replaced."""
    path = fixture.migration_state_path
    state = json.loads(re.sub("http://[^/]+", fixture.cluster.get_url(0), path.read_text()))
    path.write_text(json.dumps(state | state_changes))
    return subprocess.run(
        fixture.build_migration_command(), check=False, capture_output=True, text=True
    )


def test_migration_resumes(fixture: FormatFixture, http: httpx.Client, expected: dict) -> None:
    result = run_migration(fixture)
    # From release 0.4.0 on, the target has a lock, which names the source with its former port.
    if "hybrid_collection" in expected:
        assert result.returncode == 1 and "is locked by a migration" in result.stderr, result
        url_argument = f"--url={fixture.cluster.get_url(0)}"
        subprocess.run([BINARY_PATH, "migrate", "migrated", "--unlock", url_argument], check=True)
        result = run_migration(fixture)
    assert result.returncode == 0 and re.search("Resuming after [1-9]", result.stderr), result
    body = {"metadata": {"liveshard_migration": None}}
    http.patch("/collections/migrated", json=body).raise_for_status()
    assert_collection_equals(http, "migrated", expected["collections"]["events"])


def test_newer_migration_state_is_refused(fixture: FormatFixture, http: httpx.Client) -> None:
    result = run_migration(fixture, format_version=NEWER_VERSION, summary=None)
    assert result.returncode == 1 and f"format version is {NEWER_VERSION}," in result.stderr


def raise_format_version(path: Path, magic: bytes) -> None:
    """Rewrites the version after the first `magic`, and the CRC-32 that ends that value."""
    content = bytearray(path.read_bytes())
    start = content.index(magic)

    def compute_checksum(end: int) -> bytes:
        return zlib.crc32(content[start:end]).to_bytes(4, "little")

    ends = range(start + 12, len(content))
    end = next(end for end in ends if content[end : end + 4] == compute_checksum(end))
    content[start + 8 : start + 12] = NEWER_VERSION.to_bytes(4, "little")
    content[end : end + 4] = compute_checksum(end)
    path.write_bytes(content)


def test_newer_data_directory_is_refused_and_unchanged(fixture: FormatFixture) -> None:
    def read_files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    directory = fixture.cluster.data_directory / "node-0"
    raise_format_version(directory / "node", b"LSHDNODE")
    original_files = read_files()
    command = [BINARY_PATH, "serve", f"--data-dir={directory}", "--rejoin-if-wal-corrupt"]
    for offset, name in enumerate(["http", "grpc", "peer"]):
        command.append(f"--{name}-addr=127.0.0.1:{fixture.cluster.base_port + offset}")
    result = subprocess.run(
        command, check=False, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 1 and re.search(NEWER_VERSION_PATTERN, result.stderr), result
    assert read_files() == original_files


def test_newer_archive_is_refused(fixture: FormatFixture, http: httpx.Client) -> None:
    raise_format_version(fixture.archive_path, b"LSSNAPSH")
    files = {"snapshot": fixture.archive_path.read_bytes()}
    response = http.post("/collections/copy/snapshots/upload", files=files)
    assert response.status_code == 400 and re.search(NEWER_VERSION_PATTERN, response.text)


def test_newer_backup_is_refused(fixture: FormatFixture, http: httpx.Client) -> None:
    plan_path = min((fixture.store_directory / "plans").iterdir())
    raise_format_version(plan_path, b"LSBACKUP")
    response = http.post(f"/backups/{plan_path.name}/restore", json={"collection_name": "copy"})
    assert response.is_error and re.search(NEWER_VERSION_PATTERN, response.text)
