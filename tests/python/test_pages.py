"""Pages and ties of indexed searches, with each request sent to another node."""

import functools
import itertools
from collections.abc import Iterator

import numpy as np
import pytest
from conftest import RoundRobinClient
from dev_cluster import NODE_COUNT, DevCluster, fetch_result, wait_until
from qdrant_client import QdrantClient, models

COLLECTION_NAME = "paged-products"
POINT_COUNT = 24_000
DIMENSION = 96
QUERY_COUNT = 60
RESULT_COUNT = 100
# Every eighth point has the same vector, as do the 30 points of `RARE_COPY_IDS`.
COPY_IDS = range(0, POINT_COUNT, 8)
RARE_COPY_IDS = range(1, POINT_COUNT, 800)
VECTORS, QUERIES = np.split(
    np.random.default_rng(1).standard_normal((POINT_COUNT + QUERY_COUNT, DIMENSION)).round(3),
    [POINT_COUNT],
)
VECTORS[COPY_IDS] = VECTORS[0]
VECTORS[RARE_COPY_IDS] = VECTORS[1]


def require_remainder(key: str) -> models.Filter:
    """Matches the ids that are not multiples of 3."""
    return models.Filter(must=[models.FieldCondition(key=key, range=models.Range(gt=0))])


@pytest.fixture(name="client", scope="module")
def load_collection(cluster: DevCluster) -> Iterator[QdrantClient]:
    """With two replicas on three nodes, each coordinator divides the shards differently."""
    clients = [cluster.connect_client(index, "grpc") for index in range(NODE_COUNT)]
    client = RoundRobinClient(clients)
    client.create_collection(
        COLLECTION_NAME,
        models.VectorParams(size=DIMENSION, distance=models.Distance.COSINE),
        shard_number=6,
        replication_factor=2,
    )
    client.create_payload_index(COLLECTION_NAME, "indexed", models.PayloadSchemaType.INTEGER)
    for ids in np.split(np.random.default_rng(2).permutation(POINT_COUNT), 12):
        payloads = [dict.fromkeys(["indexed", "unindexed"], value) for value in (ids % 3).tolist()]
        batch = models.Batch(ids=ids.tolist(), vectors=VECTORS[ids].tolist(), payloads=payloads)
        client.upsert(COLLECTION_NAME, batch)
    for index in range(NODE_COUNT):
        wait_until(lambda index=index: is_indexed(cluster, index))
    yield client
    client.delete_collection(COLLECTION_NAME)
    for client in clients:
        client.close()


def is_indexed(cluster: DevCluster, node_index: int) -> bool:
    with cluster.connect_http(node_index) as http:
        info = fetch_result(http, f"/collections/{COLLECTION_NAME}")
    return info["status"] == "green" and info["indexed_vectors_count"] == POINT_COUNT


def read_pages(client: QdrantClient, page_size: int, **request: object) -> list[int]:
    ids = []
    for offset in range(0, RESULT_COUNT, page_size):
        hits = client.query_points(
            COLLECTION_NAME, offset=offset, limit=page_size, **request
        ).points
        assert len(hits) == page_size
        assert hits == sorted(hits, key=lambda hit: (-hit.score, hit.id))
        assert all(hit.payload["indexed"] == hit.id % 3 for hit in hits)
        ids += [hit.id for hit in hits]
    return ids


@pytest.mark.parametrize(
    ("page_size", "filter_key"), [(10, None), (50, None), (24, "indexed"), (15, "unindexed")]
)
def test_pages_repeat_no_point(
    client: QdrantClient, page_size: int, filter_key: str | None
) -> None:
    query_filter = filter_key and require_remainder(filter_key)
    results = [
        read_pages(client, page_size, query=query, query_filter=query_filter)
        for query in QUERIES.tolist()
    ]
    assert sum(len(set(ids)) < len(ids) for ids in results) < 0.02 * QUERY_COUNT


@pytest.mark.parametrize("filter_key", [None, "indexed", "unindexed"])
def test_pages_of_any_sizes_partition_one_ranking(
    client: QdrantClient, filter_key: str | None
) -> None:
    offsets = [0, 7, 20, 30, 80, 95, 400, 1_000, 1_100, 1_500]
    for query in QUERIES[:15].tolist():
        read_page = functools.partial(
            client.query_points,
            COLLECTION_NAME,
            query,
            query_filter=filter_key and require_remainder(filter_key),
            # A low effort makes searches of different depths disagree.
            search_params=models.SearchParams(hnsw_ef=16),
            with_payload=False,
        )
        ids = [
            hit.id
            for start, end in itertools.pairwise(offsets)
            for hit in read_page(offset=start, limit=end - start).points
        ]
        assert len(set(ids)) == offsets[-1]
        assert set(ids) == {hit.id for hit in read_page(limit=offsets[-1]).points}


def test_all_coordinators_return_the_same_hits(client: QdrantClient) -> None:
    for query in QUERIES.tolist():
        results = [read_pages(client, RESULT_COUNT, query=query) for _ in range(NODE_COUNT)]
        assert results == results[:1] * NODE_COUNT


def list_requests(vector: list[float]) -> list[dict]:
    """In each request, the copies of `vector` tie for the best score."""
    pair = models.ContextPair(positive=vector, negative=[-value for value in vector])
    prefetch = models.Prefetch(query=vector, limit=2 * RESULT_COUNT)
    mmr = models.Mmr(diversity=0, candidates_limit=2 * RESULT_COUNT)
    queries = [
        vector,
        models.NearestQuery(nearest=vector, mmr=mmr),
        models.DiscoverQuery(discover=models.DiscoverInput(target=vector, context=[pair])),
        *(
            models.RecommendQuery(
                recommend=models.RecommendInput(positive=[vector], strategy=strategy)
            )
            for strategy in models.RecommendStrategy
        ),
    ]
    rerankings = [
        vector,
        models.FormulaQuery(formula="$score"),
        *(models.FusionQuery(fusion=fusion) for fusion in models.Fusion),
    ]
    return [{"query": query} for query in queries] + [
        {"query": query, "prefetch": prefetch} for query in rerankings
    ]


@pytest.mark.parametrize("copy_ids", [COPY_IDS, RARE_COPY_IDS])
@pytest.mark.parametrize("filter_key", [None, "indexed", "unindexed"])
def test_ties_are_in_id_order(
    client: QdrantClient, copy_ids: range, filter_key: str | None
) -> None:
    query_filter = filter_key and require_remainder(filter_key)
    expected = [point_id for point_id in copy_ids if not filter_key or point_id % 3][:RESULT_COUNT]
    for request in list_requests(VECTORS[copy_ids[0]].tolist()):
        ids = read_pages(client, 9, query_filter=query_filter, **request)
        assert ids[: len(expected)] == expected, request


def test_a_zero_query_returns_the_lowest_ids(client: QdrantClient) -> None:
    assert read_pages(client, 10, query=[0.0] * DIMENSION) == list(range(RESULT_COUNT))


def test_tied_groups_are_in_id_order(client: QdrantClient) -> None:
    for _ in range(NODE_COUNT):
        groups = client.query_points_groups(
            COLLECTION_NAME, "indexed", VECTORS[0].tolist(), limit=2, group_size=3
        ).groups
        assert [[hit.id for hit in group.hits] for group in groups] == [[0, 24, 48], [8, 32, 56]]


def test_points_that_satisfy_a_context_are_in_id_order(client: QdrantClient) -> None:
    pairs = [
        models.ContextPair(positive=positive, negative=negative)
        for positive, negative in QUERIES[:4].reshape(2, 2, DIMENSION).tolist()
    ]
    query = models.ContextQuery(context=pairs)
    expected = read_pages(client, 50, query=query, search_params=models.SearchParams(exact=True))
    assert expected == sorted(expected)
    assert read_pages(client, 10, query=query) == expected
