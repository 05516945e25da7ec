"""After a return to an old disk, `backup verify` and `latest` report a lost segment in an intact archive.

The control restarts on the current disk.
"""

import signal
import time

from harness import Cluster, Node, log_message, run_scenario, wait_until

SCHEDULE_PATH = "/collections/products/backups/schedule"


def list_backup_names(node: Node) -> list[str]:
    backups = node.fetch_result("GET", "/backups")
    return sorted(backup["name"] for backup in backups if backup["status"] == "complete")


def set_interval(node: Node, seconds: int) -> None:
    policy = {"interval_seconds": seconds, "retention_seconds": 3600}
    node.fetch_result("PUT", SCHEDULE_PATH, policy)


def restart_node(node: Node) -> None:
    node.start_process()
    node.wait_until_ready()


def check_reports(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1, f"--backup-store={cluster.directory}/store")
    node.create_collection("products", shard_number=1)
    set_interval(node, 3600)
    node.upsert_ids("products", range(100))
    node.stop_process(signal.SIGTERM)
    node.save_image()
    restart_node(node)
    node.upsert_ids("products", range(100, 200))
    time.sleep(10)
    set_interval(node, 10)
    wait_until(lambda: len(list_backup_names(node)) > 1, 30, "a second backup")
    set_interval(node, 3600)
    name = list_backup_names(node)[-1]
    node.upsert_ids("products", range(200, 300))
    time.sleep(6)
    node.stop_process(signal.SIGTERM)
    if not is_control:
        node.restore_image()
        node.clear_boot_record()
    restart_node(node)
    time.sleep(10)

    violations = []
    restore = ("restore", "products", "restored", "--to-time", "latest", "--source-backup", name)
    for command in (("backup", "verify", name), restore):
        result = node.run_command(*command)
        output = result.output.partition("Stack")[0].strip()
        log_message(f"{command}: exit status {result.exit_status}: {output}")
        if result.exit_status != 0:
            violations.append(output)
    return f"the archive is intact, but: {violations}" if violations else None


if __name__ == "__main__":
    run_scenario(check_reports)
