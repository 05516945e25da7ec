"""In a cluster of three, an orderly reboot beside a dead node needs an operator.

The control restarts only the process.
"""

import signal
import time

from harness import Cluster, log_message, poll_until, run_scenario, wait_until

REBUILD_DELAY_SECONDS = 10


def check_reboots(cluster: Cluster, is_control: bool) -> str | None:
    rebooted_node, witness, dead_node = cluster.start_nodes(
        3, f"--rebuild-delay={REBUILD_DELAY_SECONDS}s", racks=["a", "b", "c"]
    )
    time.sleep(1)
    witness.create_collection("items", shard_number=1, replication_factor=3)
    wait_until(witness.is_cluster_healthy, 30, "the cluster is healthy")
    witness.upsert_ids("items", range(10))
    dead_node.stop_process()
    for reboot_number in (1, 2):
        time.sleep(REBUILD_DELAY_SECONDS + 1 if reboot_number == 1 else 3)
        rebooted_node.stop_process(signal.SIGTERM)
        if not is_control:
            rebooted_node.clear_boot_record()
        rebooted_node.start_process()
        if not poll_until(
            lambda: (
                witness.try_upsert_ids("items", [0], 3, wait=True)
                and witness.try_count_points("items", 20) == 10
            ),
            3 * REBUILD_DELAY_SECONDS,
        ):
            log_message(f"status:\n{witness.run_command('status').output}")
            return f"nothing is served {3 * REBUILD_DELAY_SECONDS} s after orderly reboot {reboot_number}"
        rebooted_node.wait_until_ready()
        log_message(f"the cluster serves after orderly reboot {reboot_number}")
    return None


if __name__ == "__main__":
    run_scenario(check_reboots)
