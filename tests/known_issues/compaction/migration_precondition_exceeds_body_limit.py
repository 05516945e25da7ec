"""`migrate --update` cannot replace a large point, because its precondition exceeds the body limit.

In the control, the payload is 2.5 MB smaller.
"""

from harness import Cluster, run_scenario

from .sample_data import COLLECTION, build_point, create_collection, run_migration


def check_update(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1)

    def upsert_point(character: str) -> None:
        payload = {"pages": [character * 64_000] * (465 if is_control else 505)}
        body = {"points": [build_point(1) | {"payload": payload}]}
        node.fetch_result("PUT", f"{COLLECTION}/points?wait=true", body)

    create_collection(node)
    upsert_point("a")
    assert run_migration(node, node.url) == 0, "the first copy succeeds"
    upsert_point("b")
    if all(run_migration(node, node.url, "--update") != 0 for _ in range(2)):
        exit_status = run_migration(node, node.url, "--update", "--overwrite")
        return f"--update fails twice, and exits with {exit_status} under --overwrite"
    return None


if __name__ == "__main__":
    run_scenario(check_update)
