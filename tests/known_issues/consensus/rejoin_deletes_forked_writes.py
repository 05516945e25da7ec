"""A founder with an old disk acknowledges writes alone, and its rejoin deletes their only copy.

The control stops the founder before it reaches its peers.
"""

from __future__ import annotations

import shutil
import subprocess
import time

from cluster_harness import (
    Cluster,
    is_healthy,
    require_upsert,
    require_within,
    run_scenario,
    upsert_points,
)

PARAMETERS = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}


def check_forked_writes(cluster: Cluster, is_control: bool) -> str | None:
    founder, peer, _ = [cluster.create_node() for _ in range(3)]
    directory = founder.data_directory
    founder.join_nodes = [founder]
    founder.start_process("--bootstrap")
    founder.wait_until_ready()
    founder.fetch_result("PUT", "/collections/items", PARAMETERS)
    require_upsert(founder, "items", range(10))
    founder.stop_process()
    image = shutil.copytree(directory, cluster.directory / "image")
    replica_id = next(directory.glob("replicas/*")).name
    for node in cluster.nodes:
        node.start_process()
        node.wait_until_ready()
    require_within(lambda: is_healthy(founder), 30, "the shard has three replicas")
    require_within(lambda: len(cluster.list_voter_ids(peer)) == 3, 30, "all nodes vote")
    require_upsert(founder, "items", range(100))
    time.sleep(1)

    founder.stop_process()
    founder.clear_boot_record()
    shutil.rmtree(directory)
    image.rename(directory)
    time.sleep(3)
    cluster.isolate_nodes([founder])
    founder.start_process("--bootstrap")
    require_within(
        lambda: upsert_points(founder, "items", range(1000, 1007), 2)[0] == 200,
        30,
        "the founder acknowledges a write alone",
    )
    if is_control:
        return None
    cluster.block_links([])

    def has_released_old_files() -> bool:
        if not founder.is_running():
            founder.start_process("--bootstrap")
        old_paths = [directory / "replicas" / replica_id, directory / "outdated"]
        return is_healthy(peer) and not any(path.exists() for path in old_paths)

    require_within(has_released_old_files, 90, "the founder is rebuilt")
    manifest = next(directory.glob(f"orphaned/**/{replica_id}/manifest"), None)
    if manifest is None:
        return "the only copy of 7 acknowledged writes was deleted"
    command = [cluster.binary, "export-orphan", manifest.parent, "--output", "items.snapshot"]
    output = subprocess.check_output(command, cwd=cluster.directory, text=True)
    return None if ": 17 points" in output else f"expected an orphan with 17 points: {output}"


if __name__ == "__main__":
    run_scenario(check_forked_writes)
