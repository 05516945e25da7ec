"""Sends the cases of `filter_cases.py` over REST or gRPC, and reduces responses to outcomes."""

import contextlib
from typing import Any

import grpc  # type: ignore[import-untyped]
import httpx
from filter_cases import KEYS, Case, JsonObject
from pydantic import BaseModel
from qdrant_client import QdrantClient, models
from qdrant_client.conversions.conversion import RestToGrpc

# The outcome for each point id or facet value in a response. The key `None` holds an error class.
Outcomes = dict[Any, Any]
# The REST port and the gRPC port.
Ports = tuple[int, int]

LIMIT = 10_000
TIMEOUT_SECONDS = 120


class RestClient:
    """Sends plain JSON, because the official client rounds bounds and rewrites datetimes."""

    def __init__(self, ports: Ports, collection_name: str) -> None:
        self.path = f"/collections/{collection_name}"
        self.http = httpx.Client(
            base_url=f"http://127.0.0.1:{ports[0]}", timeout=TIMEOUT_SECONDS, trust_env=False
        )

    def create_collection(self, index: JsonObject | None, payloads: list[JsonObject]) -> None:
        body = {"vectors": {"size": 1, "distance": "Dot"}, "shard_number": 2}
        self.http.put(self.path, json=body).raise_for_status()
        for key in KEYS if index else []:
            field = {"field_name": key, "field_schema": index}
            self.http.put(f"{self.path}/index?wait=true", json=field).raise_for_status()
        self.upsert_points(
            [
                {"id": point_id, "vector": [point_id], "payload": payload}
                for point_id, payload in enumerate(payloads)
            ]
        )

    def upsert_points(self, points: list[JsonObject]) -> None:
        self.http.put(f"{self.path}/points?wait=true", json={"points": points}).raise_for_status()

    def send_request(self, endpoint: str, body: JsonObject) -> JsonObject | str:
        """Returns the result, or the class of the error as a string."""
        response = self.http.post(f"{self.path}/{endpoint}", json=body)
        if response.is_error:
            return "rejected" if response.is_client_error else "failed"
        return dict(response.json()["result"])

    def run_case(self, case: Case) -> Outcomes:
        result = self.send_request(*build_request(case))
        if isinstance(result, str):
            return {None: result}
        if case.kind == "facet":
            return {hit["value"]: hit["count"] for hit in result["hits"]}
        if case.kind == "formula":
            return {point["id"]: float(f"{point['score']:.5e}") for point in result["points"]}
        outcomes: Outcomes = {}
        for group in sorted(result.get("groups", []), key=lambda group: repr(group["id"])):
            for point in group["hits"]:
                outcomes.setdefault(point["id"], []).append(group["id"])
        for point in result.get("points", []):
            outcomes.setdefault(point["id"], []).append(point.get("order_value", "match"))
        if case.kind == "order_by":
            values = [point["order_value"] for point in result["points"]]
            if not is_sorted(values, case.body["direction"]):
                return {None: "unsorted"}
        return outcomes


class GrpcClient(RestClient):
    """Converts the same requests with the official client."""

    def __init__(self, ports: Ports, collection_name: str) -> None:
        super().__init__(ports, collection_name)
        self.name = collection_name
        self.client = QdrantClient(
            host="127.0.0.1",
            port=ports[0],
            grpc_port=ports[1],
            prefer_grpc=True,
            timeout=TIMEOUT_SECONDS,
            check_compatibility=False,
        )

    def upsert_points(self, points: list[JsonObject]) -> None:
        # The protocol has no unsigned integers.
        encodable_points = []
        for point in points:
            with contextlib.suppress(ValueError):
                encodable_points.append(
                    RestToGrpc.convert_point_struct(models.PointStruct(**point))
                )
        self.client.upsert(self.name, encodable_points)

    def send_request(self, endpoint: str, body: JsonObject) -> JsonObject | str:
        try:
            return self.call_method(endpoint, body).model_dump(exclude_none=True)
        except (ValueError, OverflowError):
            return "not encodable"
        except grpc.RpcError as error:
            return "rejected" if error.code() == grpc.StatusCode.INVALID_ARGUMENT else "failed"

    def call_method(self, endpoint: str, body: JsonObject) -> BaseModel:
        if endpoint == "facet":
            return self.client.facet(self.name, **body)
        if endpoint == "points/query/groups":
            return self.client.query_points_groups(self.name, **body, with_payload=False)
        request = models.QueryRequest(**body, with_payload=False)
        return self.client.query_batch_points(self.name, [request])[0]


def is_sorted(values: list[float], direction: str) -> bool:
    return values == sorted(values, reverse=direction == "desc")


def build_request(case: Case) -> tuple[str, JsonObject]:
    body: JsonObject
    match case.kind:
        case "facet":
            return "facet", case.body | {"exact": True, "limit": LIMIT}
        case "groups":
            body = {"query": [1.0], "group_by": case.body["key"], "group_size": 30, "limit": 1000}
            return "points/query/groups", body
        case "formula":
            prefetch = {"filter": {"must": [{"has_id": [case.body["id"]]}]}, "query": [1.0]}
            body = {"prefetch": [prefetch], "query": {"formula": case.body["formula"]}}
        case "order_by":
            body = {"query": {"order_by": case.body}}
        case "nested":
            body = {"filter": {"must": [{"nested": {"key": "a", "filter": {"must": [case.body]}}}]}}
        case _:
            body = {"filter": {"must": [case.body]}}
    return "points/query", body | {"limit": LIMIT}
