"""A node that detects its old disk after SIGTERM executes itself again, and keeps running."""

from __future__ import annotations

import shutil
import signal
import subprocess
import time

from cluster import Cluster, run_command, run_reproduction, wait_until

EXIT_TIMEOUT_SECONDS = 40


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, ["--shutdown-delay=5s"]) as cluster:
        first, _, node = cluster.nodes
        first.get_result("PUT", "/collections/items", {"vectors": {"size": 2, "distance": "Dot"}})
        copy_directory = node.directory / "copy"
        node.kill_process()
        run_command("cp", "-a", "--sparse=always", node.data_directory, copy_directory)
        cluster.start_node(node)
        wait_until(lambda: node.send_request("GET", "/readyz")[0] == 200, 30, "the node is ready")
        for index in range(20):
            points = [{"id": index, "vector": [index, 1]}]
            first.get_result("PUT", "/collections/items/points", {"points": points})
        time.sleep(2)
        node.kill_process()
        node.delete_boot_record()
        if not is_control:
            shutil.rmtree(node.data_directory)
            copy_directory.rename(node.data_directory)
        # The partition only orders the signal before the detection.
        cluster.set_blocked_links([(0, 2), (1, 2), (2, 0), (2, 1)])
        cluster.start_node(node)
        wait_until(lambda: node.send_request("GET", "/livez")[0] == 200, 30, "the node is live")
        time.sleep(0.5)
        node.send_signal(signal.SIGTERM)
        cluster.set_blocked_links([])
        try:
            print("exit status:", node.process.wait(EXIT_TIMEOUT_SECONDS))
        except subprocess.TimeoutExpired:
            readiness = node.send_request("GET", "/readyz")
            return f"the node runs {EXIT_TIMEOUT_SECONDS} s after SIGTERM; /readyz: {readiness}"
        return None


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
