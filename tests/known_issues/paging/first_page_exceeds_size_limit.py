"""A query whose result has 84 MB is refused for exceeding 512 MiB, on one node with one shard.

The control asks for the same hits with `exact`, which takes one search.
"""

from local_servers import run_reproduction, start_cluster

PATH = "/collections/documents"
POINT_COUNT, BATCH_SIZE, LIMIT, PAYLOAD_BYTES = 3_000, 500, 1_000_000, 28_000


def find_violations(binary: str, is_control: bool) -> list[str]:
    with start_cluster(binary, node_count=1) as (server,):
        config = {"vectors": {"size": 2, "distance": "Euclid"}, "shard_number": 1}
        server.send_request("PUT", PATH, config)
        for start in range(0, POINT_COUNT, BATCH_SIZE):
            points = [
                {"id": point_id, "vector": [point_id, 1], "payload": {"text": "x" * PAYLOAD_BYTES}}
                for point_id in range(start, start + BATCH_SIZE)
            ]
            server.send_request("PUT", f"{PATH}/points", {"points": points})
        body = {"query": [0, 1], "limit": LIMIT, "with_payload": True}
        response = server.http.post(
            f"{PATH}/points/query", json={**body, "params": {"exact": is_control}}
        )
        if response.status_code != 200:
            return [f"limit {LIMIT}: {response.status_code} {response.text[:200]}"]
    return []


if __name__ == "__main__":
    run_reproduction(find_violations)
