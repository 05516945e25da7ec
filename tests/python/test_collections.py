import pytest
from dev_cluster import DevCluster
from qdrant_client import QdrantClient, grpc, models
from reference import PAYLOAD_SCHEMA, POINT_COUNT, MirroredCollection, expect_error

VECTOR_PARAMS = models.VectorParams(size=2, distance=models.Distance.COSINE)


def test_collection_lifecycle(client: QdrantClient, name: str) -> None:
    assert not client.collection_exists(name)
    assert client.create_collection(name, VECTOR_PARAMS)
    assert name in [collection.name for collection in client.get_collections().collections]
    with expect_error(409, "already exists!"):
        client.create_collection(name, VECTOR_PARAMS)
    client.upload_collection(name, [[3.0, 4.0], [0.0, 2.0]], ids=[1, 2])
    assert client.retrieve(name, [1], with_vectors=True)[0].vector == pytest.approx([0.6, 0.8])
    assert [point.id for point in client.query_points(name, [0.0, 1.0]).points] == [2, 1]
    info = client.get_collection(name)
    assert (info.points_count, info.config.params.vectors) == (2, VECTOR_PARAMS)
    assert client.delete_collection(name)
    with expect_error(404, name):
        client.count(name)
    client.create_collection(name, VECTOR_PARAMS)
    assert client.count(name).count == 0


def test_update_changes_only_given_parameters(client: QdrantClient, name: str) -> None:
    hnsw_config = models.HnswConfigDiff(m=32)
    client.create_collection(name, VECTOR_PARAMS, hnsw_config=hnsw_config, replication_factor=2)
    client.update_collection(
        name,
        optimizers_config=models.OptimizersConfigDiff(indexing_threshold=0),
        hnsw_config=models.HnswConfigDiff(ef_construct=200),
        collection_params=models.CollectionParamsDiff(replication_factor=3),
    )
    config = client.get_collection(name).config
    assert (config.hnsw_config.m, config.hnsw_config.ef_construct) == (32, 200)
    assert config.optimizer_config.indexing_threshold == 0
    assert config.params.replication_factor == 3


def test_info_lists_payload_indexes(client: QdrantClient, name: str) -> None:
    MirroredCollection(client, name).create_payload_indexes()
    client.delete_payload_index(name, "price")
    info = client.get_collection(name)
    assert info.points_count == POINT_COUNT
    assert {key: index.data_type for key, index in info.payload_schema.items()} == {
        key: field_type for key, field_type in PAYLOAD_SCHEMA.items() if key != "price"
    }


def test_alias_follows_its_collection(client: QdrantClient, name: str) -> None:
    alias_name, next_name = f"{name}-alias", f"{name}-next"
    for point_id, collection_name in enumerate([name, next_name]):
        client.create_collection(collection_name, VECTOR_PARAMS)
        alias = models.CreateAlias(collection_name=collection_name, alias_name=alias_name)
        client.update_collection_aliases([models.CreateAliasOperation(create_alias=alias)])
        client.upsert(alias_name, [models.PointStruct(id=point_id, vector=[1.0, 0.0])])
        for read_name in (alias_name, collection_name):
            assert [point.id for point in client.scroll(read_name)[0]] == [point_id]
    assert client.get_collection_aliases(name).aliases == []
    assert client.get_collection_aliases(next_name).aliases[0].alias_name == alias_name
    client.delete_collection(next_name)
    assert alias_name not in [alias.alias_name for alias in client.get_aliases().aliases]


def test_errors_name_their_cause(client: QdrantClient, name: str) -> None:
    with expect_error(400, "does not support shard keys"):
        client.create_collection(name, VECTOR_PARAMS, sharding_method=models.ShardingMethod.CUSTOM)
    with expect_error(422, "shard_number"):
        client.create_collection(name, VECTOR_PARAMS, shard_number=1_000_000)
    client.create_collection(name, VECTOR_PARAMS)
    with expect_error(400, "expected dim: 2, got 3"):
        client.query_points(name, [1.0, 2.0, 3.0])
    with expect_error(404, "No point with id 5"):
        client.query_points(name, 5)
    with expect_error(422, "limit"):
        client.query_points(name, [1.0, 2.0], limit=2_000_000)


def test_metadata_keeps_unsigned_integers(
    cluster: DevCluster, client: QdrantClient, name: str
) -> None:
    rest_client = cluster.connect_client(0, "rest")
    created, updated = {"hash": 2**63 + 12_345}, {"model": {"hashes": [2**64 - 1]}}
    rest_client.create_collection(name, {}, metadata=created | {"owner": "catalog"})
    rest_client.update_collection(name, metadata=updated)
    client.update_collection(name, metadata={"owner": None, "offset": -1})
    assert rest_client.get_collection(name).config.metadata == created | updated | {"offset": -1}
    assert client.get_collection(name).config.metadata["hash"] == pytest.approx(2**63)


def test_quantization_without_a_method_is_absent(cluster: DevCluster, name: str) -> None:
    client, empty = cluster.connect_client(0, "grpc"), grpc.QuantizationConfig()
    params = grpc.VectorParams(size=2, distance=grpc.Dot, quantization_config=empty)
    vectors = grpc.VectorsConfig(params=params)
    client.grpc_collections.Create(
        grpc.CreateCollection(
            collection_name=name, vectors_config=vectors, quantization_config=empty
        )
    )
    config = client.get_collection(name).config
    assert (config.quantization_config, config.params.vectors.quantization_config) == (None, None)
