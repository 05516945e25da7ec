"""The overview of a large cluster in which one rack has failed."""

NODE_COUNT = 120
RACK_COUNT = 6
SHARD_COUNT = 1024
SHARD_BYTES = 3 << 30


def is_reachable(peer_id: int) -> bool:
    return peer_id % RACK_COUNT != 4


def generate_overview(collection_name: str) -> dict:
    shards, transfers = [], []
    for shard_id in range(SHARD_COUNT):
        key = {"collection_name": collection_name, "shard_id": shard_id}
        peer_ids = [(shard_id * 7 + offset) % NODE_COUNT + 1 for offset in range(3)]
        lost_ids = [peer_id for peer_id in peer_ids if not is_reachable(peer_id)]
        health = "degraded" if lost_ids else "healthy"
        state = {"health": health, "peer_ids": peer_ids, "waiting_copy_count": 0}
        shards.append(key | state | {"size_bytes": SHARD_BYTES})
        for lost_id in lost_ids:
            transfer = {
                "transfer_id": len(transfers) + 1,
                "removed_peer_id": lost_id,
                "added_peer_id": lost_id - 3,
                "cause": "rebuild",
                "stage": "running",
                "is_cancellable": True,
                "staged_bytes": SHARD_BYTES * ((len(transfers) + 2) % 8) // 8,
                "total_bytes": SHARD_BYTES,
            }
            transfers.append(key | transfer)
    nodes = [
        {
            "peer_id": peer_id,
            "peer_address": f"node-{peer_id}.example:6335",
            "rack": f"rack-{(peer_id - 1) % RACK_COUNT + 1}",
            "is_reachable": is_reachable(peer_id),
            "relay_peer_id": None,
            "is_metadata_voter": peer_id <= 5,
            "is_draining": peer_id == 13,
            "is_fill_pending": peer_id == NODE_COUNT,
            "max_downtime_seconds": 600 if peer_id == 32 else None,
            "replica_count": sum(peer_id in shard["peer_ids"] for shard in shards),
            "free_bytes": 800 << 30 if is_reachable(peer_id) else None,
        }
        for peer_id in range(1, NODE_COUNT + 1)
    ]
    return {
        "map_version": 4711,
        "metadata_leader_id": 2,
        "throttle_bytes_per_second": 200 << 20,
        "nodes": nodes,
        "shards": shards,
        "transfers": transfers,
        "placement_problems": [],
        "outdated_peer_ids": [],
        "warnings": [],
        "splits": [],
    }
