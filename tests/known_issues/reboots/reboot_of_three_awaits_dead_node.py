"""In a cluster of three, an orderly reboot beside a dead node needs an operator.

The control restarts only the process.
"""

from __future__ import annotations

import signal
import time

from cluster_harness import (
    Cluster,
    count_points,
    create_collection,
    log_message,
    require_upsert,
    run_scenario,
    upsert_points,
    wait_until,
)

REBUILD_DELAY_SECONDS = 10


def check_reboots(cluster: Cluster, is_control: bool) -> str | None:
    rebooted_node, witness, dead_node = cluster.start_nodes(
        ["a", "b", "c"], "--rebuild-delay", f"{REBUILD_DELAY_SECONDS}s"
    )
    create_collection(witness, "items", shard_count=1)
    require_upsert(witness, "items", range(10))
    dead_node.stop_process()
    for reboot_number in (1, 2):
        time.sleep(REBUILD_DELAY_SECONDS + 1 if reboot_number == 1 else 3)
        rebooted_node.stop_process(signal.SIGTERM)
        if not is_control:
            rebooted_node.clear_boot_record()
        rebooted_node.start_process()
        if not wait_until(
            lambda: (
                upsert_points(witness, "items", [0], 3)[0] == 200
                and count_points(witness, "items") == 10
            ),
            3 * REBUILD_DELAY_SECONDS,
        ):
            log_message(f"status:\n{witness.run_command('status')[1]}")
            return f"nothing is served {3 * REBUILD_DELAY_SECONDS} s after orderly reboot {reboot_number}"
        rebooted_node.wait_until_ready()
        log_message(f"the cluster serves after orderly reboot {reboot_number}")
    return None


if __name__ == "__main__":
    run_scenario(check_reboots)
