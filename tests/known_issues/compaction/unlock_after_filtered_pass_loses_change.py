"""A filtered pass with `--keep-lock`, and then `--unlock`, omit the changes of a writer whose clock
is behind. One insertion also hides one deletion. In the control, the writer's clock is correct.
"""

import json
from collections.abc import Iterable

from harness import Cluster, JsonValue, Node, SetupError, run_scenario

from .sample_data import COLLECTION, build_point, create_collection, run_migration

PASS_START_TIME = 1000


def upsert_points(node: Node, point_ids: Iterable[int], update_time: int) -> None:
    payload = {"payload": {"updated_at": update_time}}
    node.upsert_points("products", [build_point(point_id) | payload for point_id in point_ids])


def fetch_payloads(node: Node, collection: str) -> dict[int, JsonValue]:
    page = node.fetch_result("POST", f"/collections/{collection}/points/scroll", {"limit": 100})
    return {point["id"]: point["payload"] for point in page["points"]}


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1)
    create_collection(node)
    index = {"field_name": "updated_at", "field_schema": "integer"}
    node.fetch_result("PUT", f"{COLLECTION}/index?wait=true", index)
    upsert_points(node, range(10), 0)
    if exit_status := run_migration(node, node.url, "--keep-lock"):
        raise SetupError(f"the first pass exited with {exit_status}")

    upsert_points(node, [5, 10], PASS_START_TIME + (60 if is_control else -60))
    node.fetch_result("POST", f"{COLLECTION}/points/delete?wait=true", {"points": [7]})
    point_filter = json.dumps({"must": [{"key": "updated_at", "range": {"gte": PASS_START_TIME}}]})
    exit_status = run_migration(node, node.url, "--update", "--keep-lock", "--filter", point_filter)
    if exit_status:
        raise SetupError(f"the filtered pass exited with {exit_status}")
    result = node.run_command("migrate", "copy", "--unlock", "--accept-data-loss")
    if result.exit_status != 0:
        raise SetupError(f"`--unlock` failed: {result}")

    expected, actual = fetch_payloads(node, "products"), fetch_payloads(node, "copy")
    point_ids = sorted(key for key in expected | actual if expected.get(key) != actual.get(key))
    return f"the target is unlocked, but points {point_ids} differ" if point_ids else None


if __name__ == "__main__":
    run_scenario(check_promise)
