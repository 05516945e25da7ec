"""The official client gets the documented status, whatever the size of the request."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator

import pytest
from dev_cluster import DevCluster, wait_until
from qdrant_client import QdrantClient, models
from reference import expect_error

DIMENSION = 1536
VECTORS = models.VectorParams(size=DIMENSION, distance="Dot")

# A request with 512 points is expensive, so its response takes another path.
pytestmark = pytest.mark.parametrize("point_count", [2, 512])


def build_batch(point_count: int, dimension: int = DIMENSION) -> models.Batch:
    return models.Batch(ids=list(range(point_count)), vectors=[[0.5] * dimension] * point_count)


def test_missing_collection(client: QdrantClient, name: str, point_count: int) -> None:
    with expect_error(404, name):
        client.upsert(name, build_batch(point_count))


def test_wrong_dimension(client: QdrantClient, name: str, point_count: int) -> None:
    client.create_collection(name, VECTORS)
    with expect_error(400, str(DIMENSION + 1)):
        client.upsert(name, build_batch(point_count, DIMENSION + 1))


@pytest.mark.parametrize("shard_count", [1, 3])
def test_conditional_update_of_missing_point(
    client: QdrantClient, name: str, point_count: int, shard_count: int
) -> None:
    client.create_collection(name, VECTORS, shard_number=shard_count)
    client.upsert(name, build_batch(point_count))
    updates = [
        models.PointVectors(id=point_id, vector=[1.0] * DIMENSION)
        for point_id in range(point_count + 1)
    ]
    condition = models.Filter(must=[models.HasIdCondition(has_id=[0])])
    with expect_error(404, f"No point with id {point_count} "):
        client.update_vectors(name, updates, update_filter=condition)
    assert client.retrieve(name, [0], with_vectors=True)[0].vector == [0.5] * DIMENSION


@pytest.mark.parametrize("shard_count", [1, 3])
def test_payload_limit(client: QdrantClient, name: str, point_count: int, shard_count: int) -> None:
    client.create_collection(name, {}, shard_number=shard_count)
    ids = list(range(point_count + 1))
    payloads = [{"offers": [{}]}] * point_count + [{"offers": [{}] * 1_600}]
    client.upsert(name, models.Batch(ids=ids, vectors={}, payloads=payloads))
    # Only the last point would get more than 2^20 values.
    update = {"payload": {"store_ids": list(range(700))}, "key": "offers[]"}
    for selector in (ids, models.Filter(must=[models.HasIdCondition(has_id=ids)])):
        with expect_error(422, "the number of values in a payload"):
            client.set_payload(name, points=selector, **update)
        assert [point.payload for point in client.retrieve(name, ids)] == payloads

    operations = [
        models.SetPayloadOperation(set_payload={"payload": {"price": 1}, "filter": {}}),
        models.SetPayloadOperation(set_payload={"points": ids, **update}),
    ]
    with expect_error(422, "the number of values in a payload"):
        client.batch_update_points(name, operations)
    assert [point.payload for point in client.retrieve(name, ids)] == payloads
    operations[0] = models.ClearPayloadOperation(clear_payload={"points": ids[-1:]})
    client.batch_update_points(name, operations)


@pytest.fixture(name="minority", scope="module")
def run_minority(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    cluster = DevCluster(tmp_path_factory.mktemp("minority"))
    cluster.start_nodes()
    cluster.connect_client(0, "rest").create_collection("products", VECTORS)
    for pid in cluster.node_pids[1:]:
        os.kill(pid, signal.SIGKILL)
    http = cluster.connect_http(0)
    # Until the node notices the loss of its peers, the outcome of a write is unknown.
    wait_until(
        lambda: (
            "majority"
            in http.post("/collections/products/points/delete", json={"points": [0]}).text
        )
    )
    yield cluster
    cluster.stop_nodes()


@pytest.mark.parametrize("protocol", ["rest", "grpc"])
def test_missing_majority(minority: DevCluster, protocol: str, point_count: int) -> None:
    with expect_error(503, "majority"):
        minority.connect_client(0, protocol).upsert("products", build_batch(point_count))


@pytest.fixture(name="full_cluster", scope="module")
def run_full_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    directory = tmp_path_factory.mktemp("full")
    command = ["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", directory]
    if subprocess.run(command, check=False).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        cluster = DevCluster(directory / "cluster")
        cluster.start_nodes()
        stack.callback(cluster.kill_nodes)
        cluster.connect_client(0, "rest").create_collection("products", VECTORS, shard_number=3)
        with (directory / "filler").open("wb") as file:
            # The reserve is 64 MiB.
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (32 << 20))
        http = cluster.connect_http(0)
        bodies = [{"points": [{"id": point_id, "vector": {}}]} for point_id in range(20)]
        wait_until(
            lambda: all(
                http.put("/collections/products/points", json=body).status_code == 507
                for body in bodies
            )
        )
        yield cluster


@pytest.mark.parametrize("protocol", ["rest", "grpc"])
def test_full_disks(full_cluster: DevCluster, protocol: str, point_count: int) -> None:
    with expect_error(507, "are full"):
        full_cluster.connect_client(0, protocol).upsert("products", build_batch(point_count))
