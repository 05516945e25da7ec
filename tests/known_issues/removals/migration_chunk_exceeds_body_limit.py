"""`migrate --update` fails for a large point that shares a chunk of preconditions with another point.

The control changes only the large point.
"""

import os

from harness import Cluster, log_message, run_scenario

PAGE_COUNT = int(os.environ.get("PAGE_COUNT", "505"))


def check_update(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1)
    node.create_collection("source", shard_number=1)

    def upsert_point(id_: int, character: str, page_count: int) -> None:
        payload = {"pages": [character * 64_000] * page_count}
        node.upsert_points("source", [{"id": id_, "vector": [1, 1], "payload": payload}])

    def run_migration(*flags: str) -> int | None:
        command = ["migrate", "source", "--target-collection", "copy", "--source-url", node.url]
        exit_status, output = node.run_command(*command, *flags)
        log_message(f"{flags}: {exit_status} {output.split('Stack backtrace')[0][-300:]}")
        return exit_status

    upsert_point(1, "a", 30)
    upsert_point(2, "a", 30)
    assert run_migration() == 0
    upsert_point(1, "b", PAGE_COUNT)
    if not is_control:
        upsert_point(2, "b", 30)
    return (
        "--update fails 3 times" if all(run_migration("--update") != 0 for _ in range(3)) else None
    )


if __name__ == "__main__":
    run_scenario(check_update)
