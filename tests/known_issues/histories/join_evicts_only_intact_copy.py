"""An empty start evicts the only intact copy, because a waiting replica hides its corruption.

The control restarts only the processes, so the corrupt replica waits for no peer and the join is
refused.
"""

import shutil

from harness import Cluster, poll_until, run_scenario

from .only_intact_copy import check_intact_copy_returns, damage_other_replicas


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    intact_id = damage_other_replicas(cluster, is_reboot=not is_control)
    intact = cluster.nodes[2]
    shutil.move(intact.data_directory, intact.image_directory)
    intact.log_path.write_text("")
    intact.start_process()
    has_joined = poll_until(lambda: "joined the cluster node_id" in intact.read_log(), 20)
    print(f"has_joined: {has_joined}")
    print(intact.read_log_tail(2))
    intact.stop_process()
    shutil.rmtree(intact.data_directory)
    shutil.move(intact.image_directory, intact.data_directory)
    return check_intact_copy_returns(cluster, intact_id)


if __name__ == "__main__":
    run_scenario(reproduce_bug)
