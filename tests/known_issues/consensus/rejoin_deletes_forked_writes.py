"""A founder with an old disk acknowledges writes alone, and its rejoin deletes their only copy.

The control stops the founder before it reaches its peers.
"""

import time

from harness import Cluster, SetupError, heal_network, run_scenario, split_network, wait_until


def check_forked_writes(cluster: Cluster, is_control: bool) -> str | None:
    founder, peer, _ = [cluster.create_node() for _ in range(3)]
    directory = founder.data_directory
    founder.join_nodes = [founder]
    founder.start_process("--bootstrap")
    founder.wait_until_ready()
    founder.create_collection("items", shard_number=1)
    founder.upsert_ids("items", range(10))
    founder.stop_process()
    founder.save_image()
    replica_id = next(directory.glob("replicas/*")).name
    founder.join_nodes = cluster.nodes
    for node in cluster.nodes:
        node.start_process()
        node.wait_until_ready()
    wait_until(founder.is_cluster_healthy, 30, "the shard has three replicas")
    wait_until(lambda: len(peer.list_voter_ids()) == 3, 30, "all nodes vote")
    founder.upsert_ids("items", range(100))
    time.sleep(1)

    founder.stop_process()
    founder.clear_boot_record()
    founder.restore_image()
    # The settings are rolled back too, so that nothing outside the disk names a peer.
    founder.join_nodes = [founder]
    time.sleep(3)
    split_network([founder], cluster.nodes[1:])
    founder.start_process()
    wait_until(
        lambda: founder.try_upsert_ids("items", range(1000, 1007), 2, wait=True),
        30,
        "the founder acknowledges a write alone",
    )
    if is_control:
        return None
    heal_network()

    def has_released_old_files() -> bool:
        if not founder.is_running():
            founder.start_process()
        old_paths = [directory / "replicas" / replica_id, directory / "outdated"]
        return peer.is_cluster_healthy() and not any(path.exists() for path in old_paths)

    wait_until(has_released_old_files, 90, "the founder is rebuilt")
    manifest = next(directory.glob(f"orphaned/**/{replica_id}/manifest"), None)
    if manifest is None:
        return "the only copy of 7 acknowledged writes was deleted"
    exit_status, output = cluster.run_command(
        "export-orphan", str(manifest.parent), "--output", "items.snapshot"
    )
    if exit_status != 0:
        raise SetupError(f"export-orphan exited with {exit_status}: {output}")
    return None if ": 17 points" in output else f"expected an orphan with 17 points: {output}"


if __name__ == "__main__":
    run_scenario(check_forked_writes)
