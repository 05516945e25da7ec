"""The scope of a JWT covers listings, aliases, lookups and snapshots."""

from collections.abc import Iterator

import httpx
import pytest
from dev_cluster import TIMEOUT_SECONDS, DevCluster, wait_until
from qdrant_client import QdrantClient, models
from reference import expect_error
from tokens import JWT_SECRET, create_token

pytestmark = pytest.mark.filterwarnings("ignore:Api key is used with an insecure connection")

API_KEY = "key"
OWN_ACCESS = [{"collection": name, "access": "rw"} for name in ["own", "own-alias", "foreign"]]


def connect_client(cluster: DevCluster, key: str, protocol: str = "rest") -> QdrantClient:
    return QdrantClient(
        cluster.get_url(0),
        grpc_port=cluster.base_port + 1,
        prefer_grpc=protocol == "grpc",
        api_key=key,
        timeout=TIMEOUT_SECONDS,
    )


@pytest.fixture(name="cluster", scope="module")
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    arguments = [f"--api-key={API_KEY}", f"--jwt-secret={JWT_SECRET}"]
    cluster = DevCluster(tmp_path_factory.mktemp("cluster"), *arguments)
    cluster.start_nodes()
    wait_until(lambda: cluster.connect_http(0).get("/readyz").is_success)
    admin = connect_client(cluster, API_KEY)
    for name in ["own", "other"]:
        admin.create_collection(name, models.VectorParams(size=1, distance="Dot"), shard_number=1)
        admin.upsert(name, [models.PointStruct(id=1, vector=[1], payload={"key": 1})])
    aliases = {"own-alias": "own", "unlisted": "own", "other-alias": "other"}
    admin.update_collection_aliases(
        [
            models.CreateAliasOperation(create_alias={"alias_name": alias, "collection_name": name})
            for alias, name in aliases.items()
        ]
    )
    yield cluster
    cluster.stop_nodes()


@pytest.mark.parametrize("protocol", ["rest", "grpc"])
def test_token_reaches_only_its_names(cluster: DevCluster, protocol: str) -> None:
    client = connect_client(cluster, create_token(access=OWN_ACCESS), protocol)
    assert [item.name for item in client.get_collections().collections] == ["own"]
    for response in [client.get_aliases(), client.get_collection_aliases("own")]:
        assert [alias.alias_name for alias in response.aliases] == ["own-alias"]
    client.query_points("own", 1, lookup_from=models.LookupLocation(collection="own-alias"))
    for name in ["other", "other-alias", "unlisted", "absent"]:
        lookup = models.LookupLocation(collection=name)
        with expect_error(403, name):
            client.count(name)
        with expect_error(403, name):
            client.query_points("own", 1, lookup_from=lookup)
        with expect_error(403, name):
            stage = models.Prefetch(query=1, lookup_from=lookup)
            client.query_batch_points("own", [models.QueryRequest(prefetch=stage, query=[1])])
        with expect_error(403, name):
            client.query_points_groups("own", "key", with_lookup=name)
    alias = models.CreateAlias(alias_name="foreign", collection_name="other")
    with expect_error(403, "`m`"):
        client.update_collection_aliases([models.CreateAliasOperation(create_alias=alias)])


def test_token_reaches_no_snapshot_of_another_collection(cluster: DevCluster) -> None:
    admin = connect_client(cluster, API_KEY)
    name = admin.create_snapshot("other").name
    http = cluster.connect_http(0)
    http.headers["api-key"] = create_token(access=OWN_ACCESS)
    assert http.get("/collections/own/snapshots").json()["result"] == []
    for method in ["GET", "DELETE"]:
        assert http.request(method, f"/collections/other/snapshots/{name}").status_code == 403
        for path in ["snapshots", "shards/0/snapshots"]:
            response = http.request(method, f"/collections/own/{path}/{name}")
            assert response.status_code == httpx.codes.NOT_FOUND
    assert [snapshot.name for snapshot in admin.list_snapshots("other")] == [name]


@pytest.mark.parametrize("protocol", ["rest", "grpc"])
def test_deleting_a_point_revokes_its_token(cluster: DevCluster, protocol: str) -> None:
    admin = connect_client(cluster, API_KEY)
    admin.upsert("other", [models.PointStruct(id=2, vector=[1], payload={"user": "a"})])
    claim = {"collection": "other", "matches": [{"key": "user", "value": "a"}]}
    client = connect_client(cluster, create_token(access=OWN_ACCESS, value_exists=claim), protocol)
    assert client.count("own").count == 1
    admin.delete("other", [2])
    with expect_error(401, "`value_exists`"):
        client.count("own")


def test_migration_token_requires_the_access_of_the_lock(cluster: DevCluster) -> None:
    token = "00000000-0000-4000-8000-000000000001"
    with cluster.connect_http(0) as http:
        http.headers["api-key"] = API_KEY
        lock = {"token": token, "source": "source"}
        http.put("/collections/own/migration", json=lock).raise_for_status()
        statuses = [
            http.request(
                method,
                f"/collections/own/{path}?migration_token={token}",
                json={"points": [9]},
                headers={"api-key": key},
            ).status_code
            for key in [create_token(access=OWN_ACCESS), create_token(access="m")]
            for method, path in [("POST", "points/delete"), ("DELETE", "index/key")]
        ]
        http.delete("/collections/own/migration").raise_for_status()
    assert statuses == [403, 403, 200, 200]
