"""`migrate --update` cannot replace a large point, because its precondition exceeds the body limit.

In the control, the payload is 2.5 MB smaller.
"""

from __future__ import annotations

import subprocess

from sample_data import COLLECTION, build_point, create_collection
from storage_cluster import Cluster, require_condition, run_scenario


def check_update(binary: str, is_control: bool) -> list[str]:
    with Cluster(binary, 1) as cluster:
        cluster.start_nodes()
        node = cluster.nodes[0]
        url = f"http://127.0.0.1:{node.http_port}"

        def upsert_point(character: str) -> None:
            payload = {"pages": [character * 64_000] * (465 if is_control else 505)}
            body = {"points": [build_point(1) | {"payload": payload}]}
            node.get_result("PUT", f"{COLLECTION}/points?wait=true", body)

        def run_migration(*flags: str) -> int:
            command = [binary, "migrate", "products", "--target-collection", "copy", *flags]
            command += ["--source-url", url, "--url", url]
            return subprocess.run(command, cwd=cluster.directory, check=False).returncode

        create_collection(node)
        upsert_point("a")
        require_condition(run_migration() == 0, "the first copy succeeds")
        upsert_point("b")
        if all(run_migration("--update") for _ in range(2)):
            exit_status = run_migration("--update", "--overwrite")
            return [f"--update fails twice, and exits with {exit_status} under --overwrite"]
        return []


if __name__ == "__main__":
    run_scenario(check_update, __doc__)
