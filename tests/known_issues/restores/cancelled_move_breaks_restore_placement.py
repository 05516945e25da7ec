"""A live restore that was planned behind a move makes its shard depend on one rack if that move
is cancelled. The control cancels the move before the restore.
"""

from __future__ import annotations

import time

from cluster_harness import Cluster, log_message, run_script, wait_until


def check_placement(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, ["--rebuild-delay=1h"]) as cluster:
        first, holder, _ = cluster.add_nodes(["a", "b", "c"])
        holder.create_collection("products", shard_count=1, replication_factor=3)
        holder.load_points("products", 500, payload_bytes=20_000)
        target, receiver = cluster.add_nodes(["d", "a"])
        path = "/collections/products/shards/0/snapshots"
        name = holder.get_result("POST", path)["name"]
        log_message(holder.run_command("transfers", "throttle", "1MiB"))
        peer_ids = {"from_peer_id": first.peer_id, "to_peer_id": target.peer_id}
        log_message("move:", holder.change_shard("products", "move_shard", 0, **peer_ids))
        if is_control:
            log_message("abort:", holder.change_shard("products", "abort_transfer", 0, **peer_ids))
        body = {"location": f"http://127.0.0.1:{receiver.http_port}{path}/{name}"}
        log_message("restore:", receiver.send_request("PUT", f"{path}/recover?wait=false", body))
        if not is_control:
            log_message("abort:", holder.change_shard("products", "abort_transfer", 0, **peer_ids))
        holder.run_command("transfers", "throttle", "off")
        wait_until(lambda: not holder.get_overview()["transfers"], "the transfers end")
        racks = [cluster.get_node(id_).rack for id_ in holder.get_placement("products")[0]]
        log_message(racks, holder.run_command("status"))
        first.stop_process()
        receiver.stop_process()
        time.sleep(4)
        status, response = holder.upsert_points("products", [1])
        return None if status == 200 else f"racks {racks}; without rack a: {status} {response}"


if __name__ == "__main__":
    run_script(check_placement)
