"""A legal query with a chain of prefetches gets status 500 if a shard is on another node.

The control has a chain of 16 prefetches instead of 17.
"""

from harness import Cluster, JsonValue, log_message, run_scenario

MAX_FILTER_DEPTH = 32


def build_query(prefetch_count: int, filter_depth: int) -> JsonValue:
    point_filter: JsonValue = {"must": [{"key": "parity", "match": {"value": 1}}]}
    for _ in range(filter_depth - 1):
        point_filter = {"must": [point_filter]}
    query: JsonValue = {"query": [1, 1], "limit": 5, "filter": point_filter}
    for _ in range(prefetch_count):
        query = {"query": [1, 1], "limit": 5, "prefetch": query}
    return query


def check_queries(cluster: Cluster, is_control: bool) -> str | None:
    node = cluster.start_nodes(3)[0]
    node.create_collection("products", shard_number=3, replication_factor=1)
    points = [{"id": n, "vector": [n, 1], "payload": {"parity": n % 2}} for n in range(100)]
    node.upsert_points("products", points)
    violation = None
    for prefetch_count, filter_depth in ((17, MAX_FILTER_DEPTH), (33, 1)):
        query = build_query(prefetch_count - is_control, filter_depth)
        status, body = node.send_request("POST", "/collections/products/points/query", query)
        log_message(f"filter depth {filter_depth}: status {status}")
        if status != 200:
            violation = f"a legal query got status {status}: {body}"
    return violation


if __name__ == "__main__":
    run_scenario(check_queries)
