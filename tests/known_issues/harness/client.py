"""A client of the REST API of one node."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import httpx

from .waiting import SetupError

JsonValue = Any

NO_RESPONSE = 0
VECTOR_CONFIG: dict[str, JsonValue] = {"vectors": {"size": 2, "distance": "Dot"}}
UPSERT_BATCH_SIZE = 1000
# Each request opens a connection, so none reuses one to a process that has ended.
HTTP_CLIENT = httpx.Client(
    trust_env=False, limits=httpx.Limits(max_connections=None, max_keepalive_connections=0)
)


class Response(NamedTuple):
    status: int
    body: Any
    """Parsed JSON, other content as bytes, or the `httpx` exception with `NO_RESPONSE`."""


class Client:
    """The `try_` methods report a failed request, and `fetch_result` and its callers raise."""

    def __init__(self, url: str) -> None:
        self.url = url

    def send_request(
        self,
        method: str,
        path: str,
        body: JsonValue = None,
        timeout_seconds: float = 30,
        files: dict[str, bytes] | None = None,
    ) -> Response:
        try:
            response = HTTP_CLIENT.request(
                method, self.url + path, json=body, files=files, timeout=timeout_seconds
            )
        except httpx.TransportError as error:
            return Response(NO_RESPONSE, error)
        try:
            return Response(response.status_code, response.json())
        except ValueError:
            return Response(response.status_code, response.content)

    def fetch_result(
        self, method: str, path: str, body: JsonValue = None, files: dict[str, bytes] | None = None
    ) -> JsonValue:
        status, response = self.send_request(method, path, body, 60, files)
        if status != 200:
            raise SetupError(f"{method} {self.url}{path} returned {status}: {response!r}")
        return response["result"]

    def is_ready(self) -> bool:
        return self.send_request("GET", "/readyz", timeout_seconds=2).status == 200

    def try_fetch_overview(self, timeout_seconds: float = 5) -> JsonValue:
        """Returns `None` if the request fails."""
        status, response = self.send_request("GET", "/cluster/overview", None, timeout_seconds)
        return response["result"] if status == 200 else None

    def is_cluster_healthy(self) -> bool:
        overview = self.try_fetch_overview()
        return (
            overview is not None
            and overview["metadata_leader_id"] is not None
            and not overview["transfers"]
            and all(shard["health"].lower() == "healthy" for shard in overview["shards"])
        )

    def get_cluster_version(self) -> int | None:
        return (self.try_fetch_overview() or {}).get("cluster_version")

    def get_peer_id(self) -> int:
        return int(self.fetch_result("GET", "/cluster")["peer_id"])

    def list_voter_ids(self) -> list[int]:
        members = self.fetch_result("GET", "/cluster/overview")["nodes"]
        return [member["peer_id"] for member in members if member["is_metadata_voter"]]

    def list_local_shards(self, collection: str) -> list[JsonValue]:
        return list(self.fetch_result("GET", f"/collections/{collection}/cluster")["local_shards"])

    def create_collection(self, collection: str, **parameters: JsonValue) -> None:
        """`parameters` extend or replace `VECTOR_CONFIG`."""
        self.fetch_result("PUT", f"/collections/{collection}", VECTOR_CONFIG | parameters)

    def upsert_points(self, collection: str, points: Sequence[JsonValue]) -> None:
        for start in range(0, len(points), UPSERT_BATCH_SIZE):
            body = {"points": points[start : start + UPSERT_BATCH_SIZE]}
            self.fetch_result("PUT", f"/collections/{collection}/points?wait=true", body)

    def upsert_ids(self, collection: str, point_ids: Iterable[int]) -> None:
        self.upsert_points(collection, build_points(point_ids))

    def try_upsert_ids(
        self,
        collection: str,
        point_ids: Iterable[int],
        timeout_seconds: float = 10,
        wait: bool = False,
    ) -> bool:
        """Returns whether the write was acknowledged. `wait` is the query parameter."""
        path = f"/collections/{collection}/points" + ("?wait=true" if wait else "")
        body = {"points": build_points(point_ids)}
        return self.send_request("PUT", path, body, timeout_seconds).status == 200

    def count_points(self, collection: str, point_filter: JsonValue = None) -> int:
        path = f"/collections/{collection}/points/count"
        return int(self.fetch_result("POST", path, {"filter": point_filter})["count"])

    def try_count_points(self, collection: str, timeout_seconds: float = 5) -> int | None:
        """Returns `None` if the request fails."""
        path = f"/collections/{collection}/points/count"
        status, response = self.send_request("POST", path, {}, timeout_seconds)
        return response["result"]["count"] if status == 200 else None


def build_points(point_ids: Iterable[int]) -> list[JsonValue]:
    """Returns points without payloads for a collection with `VECTOR_CONFIG`."""
    return [{"id": point_id, "vector": [point_id, 1]} for point_id in point_ids]
