"""The collection of a format fixture that has text analysis, all vector kinds, a split and a schedule.

The client library's in-memory implementation lacks these, so the expected results are the
answers of the release that wrote the fixture.
"""

import itertools
import time
from datetime import UTC, datetime

import httpx
from dev_cluster import fetch_result, wait_until
from format_fixture import FormatFixture

COLLECTION_PATH = "/collections/hybrid"
DECADE_SECONDS = 3650 * 86_400
TITLES = [
    "Lord of the Rings",
    "Lord of the Rings official theme",
    "Tapis très épais de 4 m² à côté",
    "Running shoes «Trail» for the əsas path",
    "红色羊毛大衣 wool coats",
]
TEXT_OPTIONS = {
    "prefixes": {"tokenizer": "prefix", "stopwords": "english"},
    "folded": {"ascii_folding": True, "stopwords": "french", "phrase_matching": True},
    "stems": {"stemmer": {"type": "snowball", "language": "english"}, "scoring": True},
    "languages": {"tokenizer": "multilingual"},
}
CONDITIONS = [
    {"key": "prefixes", "match": {"text": "lor"}},
    {"key": "folded", "match": {"text": "epais m²"}},
    {"key": "folded", "match": {"phrase": "running shoes"}},
    {"key": "stems", "match": {"text": "run"}},
    {"key": "languages", "match": {"text": "羊毛"}},
    {"key": "code", "match": {"prefix": "code-1"}},
]


def build_document(text: str) -> dict:
    return {"text": text, "model": "qdrant/bm25", "options": {"ascii_folding": True}}


def generate_point(index: int) -> dict:
    title = TITLES[index % len(TITLES)]
    vector = {
        "half": [index / 8, 1],
        "byte": [index % 256, 2],
        "tokens": [[index, 1], [1, -index]],
        "words": build_document(title),
    }
    payload = dict.fromkeys(TEXT_OPTIONS, title) | {"code": f"code-{index}"}
    return {"id": index, "vector": vector, "payload": payload}


def send_request(http: httpx.Client, method: str, path: str, body: dict) -> dict:
    response = http.request(method, COLLECTION_PATH + path, json=body, params={"wait": True})
    assert response.is_success, response.text
    return response.json()["result"]


def apply_writes(http: httpx.Client, first_id: int) -> None:
    """A replay of the last deletion selects the same points only with the same tokens."""
    ids = list(range(first_id, first_id + 20))
    send_request(http, "PUT", "/points", {"points": list(map(generate_point, ids))})
    conditions = [
        {"key": "prefixes", "match": {"phrase": TITLES[0]}},
        {"key": "folded", "match": {"text": "m2"}},
    ]
    selection = {"must": [{"has_id": ids[:10]}], "should": conditions}
    send_request(http, "POST", "/points/delete", {"filter": selection})


def record_reads(http: httpx.Client) -> list[dict]:
    scrolls = [{"with_vector": True}]
    scrolls += [
        {"filter": {"must": [condition]}, "with_payload": False} for condition in CONDITIONS
    ]
    queries = [{"query": build_document(text), "using": "words"} for text in ["m²", "əsas", "ring"]]
    queries += [
        {"query": {"text": "shoe"}, "using": "stems"},
        {"query": [1, 0], "using": "half"},
        {"query": [[1, 0]], "using": "tokens"},
    ]
    reads = []
    for operation, body in itertools.chain(
        zip(itertools.repeat("scroll"), scrolls), zip(itertools.repeat("query"), queries)
    ):
        request = body | {"limit": 1000}
        points = send_request(http, "POST", f"/points/{operation}", request)["points"]
        assert points, request
        reads.append({"operation": operation, "request": request, "points": points})
    return reads


def fill_hybrid_collection(fixture: FormatFixture) -> dict:
    """Returns the expectations, with times to restore around a split and in both histories of a fork."""
    http = fixture.cluster.connect_http(0)
    dense = {"size": 2, "distance": "Dot"}
    params = {
        "vectors": {
            "half": dense | {"datatype": "float16"},
            "byte": dense | {"datatype": "uint8"},
            "tokens": dense | {"multivector_config": {"comparator": "max_sim"}},
            "removed": dense,
        },
        "sparse_vectors": {"words": {"modifier": "idf"}},
        "shard_number": 1,
    }
    send_request(http, "PUT", "", params)
    schemas = {key: {"type": "text"} | options for key, options in TEXT_OPTIONS.items()}
    for key, schema in (schemas | {"code": {"type": "keyword", "prefix": True}}).items():
        send_request(http, "PUT", "/index", {"field_name": key, "field_schema": schema})
    apply_writes(http, 0)
    policy = {"interval_seconds": DECADE_SECONDS, "retention_seconds": DECADE_SECONDS}
    send_request(http, "PUT", "/backups/schedule", policy)
    apply_writes(http, 20)
    send_request(http, "DELETE", "/vectors/removed", {})
    restores = [record_restore(http)]
    send_request(http, "POST", "/split", {"shard_number": 2})
    wait_until(lambda: fetch_result(http, f"{COLLECTION_PATH}/split") is None)
    apply_writes(http, 40)
    restores.append(record_restore(http))
    with fixture.roll_back_cluster():
        apply_writes(http, 60)
        restores.append(record_restore(http))
    apply_writes(http, 80)
    restores.append(record_restore(http))
    apply_writes(http, 100)
    return {"reads": record_reads(http), "restores": restores}


def record_restore(http: httpx.Client) -> dict:
    """Waits until the store has the present, and returns that time with its reads."""
    # Timestamps have milliseconds, so the last write must precede the time by at least one.
    time.sleep(0.1)
    restore_time = datetime.now(UTC)

    def is_archived() -> bool:
        windows = fetch_result(http, f"{COLLECTION_PATH}/backups/windows")
        return datetime.fromisoformat(windows[-1]["end_time"]) > restore_time

    wait_until(is_archived)
    return {"time": restore_time.isoformat(), "reads": record_reads(http)}
