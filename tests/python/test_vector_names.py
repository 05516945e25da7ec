"""Adding and removing vector names on a live collection."""

from dev_cluster import DevCluster
from qdrant_client import QdrantClient, models
from reference import expect_error

SPARSE_VECTOR = models.SparseVector(indices=[3], values=[2.0])
MAX_SIM = models.MultiVectorConfig(comparator="max_sim")


def build_dense_config(size: int, **options: object) -> models.DenseVectorNameConfig:
    return models.DenseVectorNameConfig(
        dense=models.DenseVectorConfig(size=size, distance="Dot", **options)
    )


def create_collection(client: QdrantClient, name: str) -> None:
    client.create_collection(name, models.VectorParams(size=2, distance="Dot"), shard_number=3)
    client.upsert(name, models.Batch(ids=list(range(20)), vectors=[[1.0, 2.0]] * 20))


def test_readded_name_has_new_parameters_and_no_vectors(client: QdrantClient, name: str) -> None:
    create_collection(client, name)
    initial_params = client.get_collection(name).config.params
    sparse = models.SparseVectorConfig(modifier="idf", datatype="float16")
    has_vector = models.Filter(must=[models.HasVectorCondition(has_vector="new")])
    for config, vector in [
        (build_dense_config(3, datatype="uint8"), [1.0, 2.0, 3.0]),
        (build_dense_config(3), [1.5, 2.0, 3.0]),
        (models.SparseVectorNameConfig(sparse=sparse), SPARSE_VECTOR),
        (build_dense_config(1, multivector_config=MAX_SIM), [[1.0], [2.0]]),
    ]:
        client.create_vector_name(name, "new", config)
        assert client.count(name, has_vector).count == 0
        client.update_vectors(
            name, [models.PointVectors(id=key, vector={"new": vector}) for key in range(5)]
        )
        client.create_vector_name(name, "new", config)
        hits = client.query_points(name, vector, using="new", with_vectors=True).points
        assert [hit.vector for hit in hits] == [{"": [1.0, 2.0], "new": vector}] * 5
        params = client.get_collection(name).config.params
        if isinstance(config, models.DenseVectorNameConfig):
            assert config.dense.model_dump().items() <= params.vectors["new"].model_dump().items()
        else:
            actual = params.sparse_vectors["new"]
            assert (actual.modifier, actual.index.datatype) == ("idf", "float16")
        for _ in range(2):
            client.delete_vector_name(name, "new")
        assert client.get_collection(name).config.params == initial_params
        assert client.retrieve(name, [1], with_vectors=True)[0].vector == [1.0, 2.0]
        with expect_error(400, "Not existing vector name"):
            client.query_points(name, vector, using="new")
        with expect_error(400, "Not existing vector name"):
            client.upsert(name, [models.PointStruct(id=1, vector={"new": vector})])


def test_invalid_changes_have_no_effect(client: QdrantClient, name: str) -> None:
    create_collection(client, name)
    client.create_vector_name(name, "new", build_dense_config(3))
    expected_config = client.get_collection(name).config
    sparse_config = models.SparseVectorNameConfig(sparse=models.SparseVectorConfig())
    for vector_name, config, status, text in [
        ("new", build_dense_config(4), 400, "already exists with a different configuration"),
        ("new", sparse_config, 400, "already exists with a different configuration"),
        ("other", build_dense_config(0), 422, "vector size must be 1 or larger"),
        ("other", build_dense_config(65537), 422, "vector size must be 65536 or smaller"),
        ("a*b", build_dense_config(1), 422, "must not contain"),
    ]:
        with expect_error(status, text):
            client.create_vector_name(name, vector_name, config)
    with expect_error(404, "missing"):
        client.delete_vector_name("missing", "new")
    assert client.get_collection(name).config == expected_config


def test_number_of_names_is_limited(client: QdrantClient, name: str) -> None:
    config = {f"v{index}": models.VectorParams(size=1, distance="Dot") for index in range(64)}
    client.create_collection(name, config)
    with expect_error(422, "the number of named vectors must be 64 or smaller"):
        client.create_vector_name(name, "new", build_dense_config(1))
    client.delete_vector_name(name, "v7")
    client.create_vector_name(name, "new", build_dense_config(1))


def test_rest_removes_the_unnamed_vector_only_beside_another(
    cluster: DevCluster, name: str
) -> None:
    client = cluster.connect_client(0, "rest")
    create_collection(client, name)
    with expect_error(400, "the only vector"):
        client.delete_vector_name(name, "")
    client.create_vector_name(name, "new", build_dense_config(3))
    client.delete_vector_name(name, "")
    assert list(client.get_collection(name).config.params.vectors) == ["new"]
