"""After a payload update that gets status 404, a recreated shard refuses its restore.

The control sends no update.
"""

from harness import Cluster, Node, SetupError, run_scenario

from .restore_undoes_delete_by_filter import POINT_IDS, restore_after_write


def update_lost_point(node: Node) -> None:
    records = node.fetch_result("POST", "/collections/c/points", {"ids": list(POINT_IDS)})
    lost_id = min(set(POINT_IDS) - {record["id"] for record in records})
    body = {"points": [lost_id], "payload": {"price": 1}}
    if (status := node.send_request("POST", "/collections/c/points/payload", body).status) != 404:
        raise SetupError(f"the update of point {lost_id} returned {status}, expected 404")


def check_shard_restore(cluster: Cluster, is_control: bool) -> str | None:
    status = restore_after_write(cluster, (lambda _: None) if is_control else update_lost_point)
    return None if status == 200 else f"no write succeeded, but the restore got {status}"


if __name__ == "__main__":
    run_scenario(check_shard_restore)
