"""One corrupt live record of an only replica keeps all later, intact files from being compacted.

Each write overwrites 20 large points and inserts one small point. The control flips no bit.
"""

from __future__ import annotations

import json
import signal

from sample_data import (
    COLLECTION,
    build_point,
    create_collection,
    flip_bit,
    locate_payload,
    upsert_points,
)
from storage_cluster import Cluster, log_message, require_condition, run_scenario, wait_until

POINT_ID = 7
OTHER_COLLECTION = "/collections/other"
DISK_MIB = 512
WRITE_COUNT = 700


def check_disk_usage(binary: str, is_control: bool) -> list[str]:
    with Cluster(binary, 1, DISK_MIB) as cluster:
        cluster.start_nodes()
        node = cluster.nodes[0]
        create_collection(node)
        create_collection(node, OTHER_COLLECTION)
        upsert_points(node, range(20))
        node.stop_process(signal.SIGTERM)
        node.start_process()
        require_condition(wait_until(node.is_ready, 60), "the node is ready after its restart")
        if not is_control:
            flip_bit(*locate_payload(node, POINT_ID))

        large_points = [build_point(i, 100_000) for i in range(100, 120)]
        for write_count in range(WRITE_COUNT):
            body = json.dumps({"points": [*large_points, build_point(1000 + write_count)]})

            def is_write_accepted(body: str = body) -> bool:
                return node.send_request("PUT", f"{COLLECTION}/points?wait=true", body)[0] == 200

            if not wait_until(is_write_accepted, 30, interval=1):
                log_message(node.get_status_text())
                size_mib = sum(path.stat().st_size for path in node.list_replica_files()) >> 20
                status, _ = node.send_request("PUT", f"{OTHER_COLLECTION}/points", body)
                message = (
                    f"after {write_count} writes, 3 MiB of live points take {size_mib} MiB; writes "
                    f"have failed for 30 s, and one to another collection gets {status}"
                )
                return [message]
        return []


if __name__ == "__main__":
    run_scenario(check_disk_usage, __doc__)
