"""Steps that the scenarios of `recover metadata` share."""

import shutil
import signal
import time

from harness import Node, wait_until


def recover_metadata(node: Node) -> None:
    path = "/cluster/metadata/recover?accept_data_loss=true"
    wait_until(lambda: node.send_request("POST", path).status == 200, 40, "the recovery")


def start_and_recover(node: Node) -> None:
    node.start_process()
    time.sleep(6)
    recover_metadata(node)
    node.wait_until_ready(30)


def copy_running_node(source: Node) -> Node:
    """Returns a stopped node with a crash-consistent copy of the disk of `source`."""
    copy = source.cluster.create_node()
    source.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(source.data_directory, copy.data_directory)
    source.send_signal(signal.SIGCONT)
    return copy
