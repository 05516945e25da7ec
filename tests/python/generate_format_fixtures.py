"""Writes the fixture of one release. Run it through `tools/generate-format-fixtures`.

The expected points and results come from the client library's in-memory implementation. They are
stored in the fixture with their requests, so a change of this file leaves older fixtures valid.
"""

import json
import random
import re
import subprocess
import tempfile
import uuid
from pathlib import Path

import httpx
from dev_cluster import BINARY_PATH, REPOSITORY_ROOT, fetch_result, wait_until
from format_fixture import FIXTURE_DIRECTORY, FormatFixture, list_mirrored_batches
from hybrid_fixture import fill_hybrid_collection
from qdrant_client import QdrantClient, models
from reference import build_filter, build_match_filter

# A collection has a codebook and a vector index from 2,000 vectors on.
POINT_COUNT = 2050
PAYLOAD_COUNT = 300
# A write is deferred from an estimate of 100 ms, which 5,000 points reach.
DEFERRED_POINT_COUNT = 6000
# The end of a WAL record with the entry that releases a deferred write: its length and its tag.
RELEASE_ENTRY_SUFFIX = b"\x01\x04"
VECTORS = {
    "image": models.VectorParams(size=8, distance="Dot"),
    "size": models.VectorParams(size=2, distance="Euclid"),
    "text": models.VectorParams(size=2, distance="Cosine"),
}
# Each field has a payload index of the type that it is named after.
CONDITIONS = [
    {"key": "keyword", "match": {"value": "brand-1"}},
    {"key": "integer", "range": {"gte": 3, "lt": 5}},
    {"key": "float", "range": {"lt": 1.5}},
    {"key": "bool", "match": {"value": True}},
    {"key": "datetime", "range": {"gte": "2024-11-01T00:00:00Z"}},
    {"key": "uuid", "match": {"value": str(uuid.UUID(int=2))}},
    {"key": "text", "match": {"text": "wool"}},
]
# The boot record is in shared memory. The markers exist only during a recovery or a forced removal,
# and the content of the last two has golden bytes in the Rust tests.
VOLATILE_MAGICS = {b"LVSBOOTR", b"LVSREJCT", b"LVSTRUNC", b"LSRECSRC", b"LSRGUARD"}
# Only a replica in `orphaned/` has these: a list of Raft entries, and one of index ranges.
ORPHAN_MAGICS = {b"LVSLOGEX", b"LVSLOGGP"}
MAGIC_PATTERN = re.compile(rb'(?:magic:|MAGIC: [^=]*=) \*b"([^"]+)"')


def generate_point(index: int, revision: int) -> models.PointStruct:
    generator = random.Random(index + revision * POINT_COUNT)
    vector = {"image": [generator.randint(-8, 8) for _ in range(8)]}
    if index % 10 == 0:
        vector |= {"size": [index, revision], "text": [0, 1]}
    payload = {
        "keyword": [f"brand-{index % 7}", "été"],
        "integer": index % 11,
        "float": index % 13 / 2,
        "bool": index % 3 == 0,
        "datetime": f"2024-{index % 12 + 1:02}-10T00:00:00Z",
        "uuid": str(uuid.UUID(int=index % 17)),
        "text": ["red wool coat", "blue cotton shirt"][index % 2],
        "nested": {"revision": revision, "note": None},
    }
    point_id = str(uuid.UUID(int=index << 100)) if index % 5 == 4 else index
    return models.PointStruct(
        id=point_id, vector=vector, payload=payload if index < PAYLOAD_COUNT else {}
    )


def create_collections(client: QdrantClient) -> None:
    client.create_collection(
        "products", VECTORS, shard_number=2, hnsw_config={"m": 24}, metadata={"owner": "catalog"}
    )
    client.upsert("products", [generate_point(index, 0) for index in range(POINT_COUNT)])
    client.create_collection("events", models.VectorParams(size=2, distance="Manhattan"))
    events = [models.PointStruct(id=index, vector=[index, 1]) for index in range(300)]
    client.upsert("events", events)
    for name in ("unreplicated", "restored_shard"):
        client.create_collection(name, {}, shard_number=1, replication_factor=1)
    client.create_collection("deleted", {})
    client.upsert("deleted", [models.PointStruct(id=1, vector={})])
    client.delete_collection("deleted")


def apply_every_write(client: QdrantClient, revision: int) -> None:
    first_id, condition = 100 * revision, build_match_filter("bool", True)
    points = [generate_point(first_id + offset, revision) for offset in range(40)]
    client.upsert("products", points[:20])
    client.upsert("products", points[20:], update_filter=condition)
    client.delete("products", [first_id + 1])
    client.set_payload("products", {"integer": 4}, [first_id + 2])
    client.set_payload("products", {"note": "new"}, [first_id + 3], key="nested")
    client.overwrite_payload("products", {"bool": True}, [first_id + 5])
    client.delete_payload("products", ["text", "nested.note"], [first_id + 6])
    client.clear_payload("products", [first_id + 7])
    client.update_vectors("products", [models.PointVectors(id=first_id, vector={"size": [3, 4]})])
    client.delete_vectors("products", ["image"], [first_id + 10])


def apply_deferred_writes(client: QdrantClient) -> None:
    """The shard has one replica, so its WAL batches also have mirrors."""
    ids = list(range(DEFERRED_POINT_COUNT))
    client.upsert("unreplicated", [models.PointStruct(id=index, vector={}) for index in ids])
    client.delete("unreplicated", ids[10:])
    client.set_payload("unreplicated", {"integer": 3}, ids[:5])


def restore_shard(http: httpx.Client, source_name: str, target_name: str) -> None:
    path = f"/collections/{source_name}/shards/0/snapshots"
    snapshot = http.post(path).raise_for_status().json()["result"]
    body = {"location": str(http.base_url.join(f"{path}/{snapshot['name']}"))}
    http.put(f"/collections/{target_name}/shards/0/snapshots/recover", json=body).raise_for_status()


def describe_collection(reference: QdrantClient, http: httpx.Client, name: str) -> dict:
    def list_matching_ids(condition: dict) -> list[int | str]:
        points, _ = reference.scroll(name, build_filter(must=[condition]), limit=POINT_COUNT)
        return [point.id for point in points]

    def describe_search(index: int) -> dict:
        request = {"query": generate_point(index, 9).vector["image"], "using": "image"}
        points = reference.query_points(name, **request).points
        return {"request": request, "scores": [point.score for point in points]}

    info = fetch_result(http, f"/collections/{name}")
    points, _ = reference.scroll(name, limit=POINT_COUNT, with_vectors=True)
    return {
        "config": info["config"],
        "index_types": {key: index["data_type"] for key, index in info["payload_schema"].items()},
        "points": [point.model_dump(include={"id", "vector", "payload"}) for point in points],
        "filters": [
            {"filter": {"must": [condition]}, "ids": list_matching_ids(condition)}
            for condition in CONDITIONS
        ],
        "searches": [describe_search(index) for index in range(20) if name == "products"],
    }


def fill_cluster(fixture: FormatFixture) -> None:
    client, reference = fixture.cluster.connect_client(0, "rest"), QdrantClient(":memory:")
    http = fixture.cluster.connect_http(0)
    for target in (client, reference):
        create_collections(target)
        apply_every_write(target, 1)
    for condition in CONDITIONS:
        client.create_payload_index("products", condition["key"], condition["key"])
    alias = {"alias_name": "catalog", "collection_name": "products"}
    client.update_collection_aliases([models.CreateAliasOperation(create_alias=alias)])

    def is_indexed() -> bool:
        info = client.get_collection("products")
        return info.status == "green" and info.indexed_vectors_count > 0

    wait_until(is_indexed)
    wait_until(lambda: any(fixture.cluster.data_directory.glob("*/replica-scrub")))
    # These force checkpoints, so the writes above are in files and those below are in the WAL.
    fixture.save_collection(http, "products")
    saved_collection = describe_collection(reference, http, "products")
    interrupt_migration(fixture)
    hybrid_collection = fill_hybrid_collection(fixture)
    restored_points = [models.PointStruct(id=DEFERRED_POINT_COUNT, vector={})]
    for target in (reference, client):
        target.upsert("unreplicated", restored_points)
    reference.upsert("restored_shard", restored_points)
    restore_shard(http, "unreplicated", "restored_shard")
    for target in (reference, client):
        apply_every_write(target, 2)
        apply_deferred_writes(target)
    expectations = {
        "aliases": [alias],
        "saved_collection": saved_collection,
        "hybrid_collection": hybrid_collection,
        "collections": {
            name: describe_collection(reference, http, name)
            for name in ("products", "events", "unreplicated", "restored_shard")
        },
    }
    fixture.expectations_path.write_text(json.dumps(expectations))


def interrupt_migration(fixture: FormatFixture) -> None:
    path = fixture.migration_state_path
    with subprocess.Popen(fixture.build_migration_command()) as process:
        while not (path.exists() and json.loads(path.read_text())["next_offset"]):
            assert process.poll() is None, "the migration ended before it was interrupted"
        process.kill()


def require_every_format(directory: Path) -> None:
    content = b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())
    for source_path in REPOSITORY_ROOT.glob("crates/*/src/**/*.rs"):
        magics = set(MAGIC_PATTERN.findall(source_path.read_bytes()))
        for magic in magics - VOLATILE_MAGICS - ORPHAN_MAGICS:
            assert magic in content, f"no generated file has the format {magic} of {source_path}"


def require_variants(fixture: FormatFixture) -> None:
    """Checks the formats that have no magic number of their own."""
    batches = []
    for content in map(Path.read_bytes, fixture.list_wal_paths()):
        batches += [content[byte_range] for byte_range in list_mirrored_batches(content)]
    assert any(batch.endswith(RELEASE_ENTRY_SUFFIX) for batch in batches), "no write is deferred"
    assert any(fixture.store_directory.rglob("*.resume_*")), "no segment marks a restart"


def generate_fixture(directory: Path) -> Path:
    fixture = FormatFixture(directory)
    fixture.fill_directory(fill_cluster)
    require_every_format(directory)
    require_variants(fixture)
    version = subprocess.check_output([BINARY_PATH, "--version"], text=True).split()[1]
    output_path = FIXTURE_DIRECTORY / f"{version}.tar.xz"
    fixture.write_archive(output_path)
    return output_path


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(generate_fixture(Path(temporary_directory)))
