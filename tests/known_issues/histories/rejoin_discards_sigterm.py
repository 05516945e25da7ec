"""A node that detects its old disk after SIGTERM executes itself again, and keeps running."""

import signal
import subprocess
import time

from harness import Cluster, heal_network, run_scenario, split_network, wait_until

EXIT_TIMEOUT_SECONDS = 40


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    first, second, node = cluster.start_nodes_concurrently(3, "--shutdown-delay=5s")
    first.create_collection("items")
    node.stop_process()
    node.save_image()
    node.start_process()
    wait_until(node.is_ready, 30, "the node is ready")
    for index in range(20):
        points = [{"id": index, "vector": [index, 1]}]
        first.fetch_result("PUT", "/collections/items/points", {"points": points})
    time.sleep(2)
    node.stop_process()
    node.clear_boot_record()
    if not is_control:
        node.restore_image()
    # The partition only orders the signal before the detection.
    split_network([first, second], [node])
    node.start_process()
    wait_until(lambda: node.send_request("GET", "/livez").status == 200, 30, "the node is live")
    time.sleep(0.5)
    node.send_signal(signal.SIGTERM)
    heal_network()
    try:
        node.wait_for_exit(EXIT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        readiness = node.send_request("GET", "/readyz")
        return f"the node runs {EXIT_TIMEOUT_SECONDS} s after SIGTERM; /readyz: {readiness}"
    print("exit status:", node.get_exit_status())
    return None


if __name__ == "__main__":
    run_scenario(reproduce_bug)
