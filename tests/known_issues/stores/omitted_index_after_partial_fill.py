"""After another program has briefly left 10 MiB free, a node with a snapshot refuses all upserts.

`--control` creates no snapshot.
"""

import contextlib
import os
import random
import shutil
import string
import time
from pathlib import Path

from backups.sample_collection import create_collection
from harness import Cluster, mount_ext4, run_scenario

DISK_MIB = 256
FULL_DISK_SECONDS = 20
RECOVERY_TIMEOUT_SECONDS = 60
REMAINING_BYTES = 10 << 20


def occupy_free_space(path: Path) -> None:
    """Keeps the free space at `REMAINING_BYTES` or less for `FULL_DISK_SECONDS`."""
    deadline = time.monotonic() + FULL_DISK_SECONDS
    with path.open("wb", buffering=0) as file:
        while time.monotonic() < deadline:
            if (excess_bytes := shutil.disk_usage(path).free - REMAINING_BYTES) > 0:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), path.stat().st_size, excess_bytes)
            time.sleep(0.01)
    path.unlink()


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=24)) for _ in range(2000)]
    (node,) = cluster.start_nodes(
        1, prepare_node=lambda node: mount_ext4(cluster, node.data_directory, DISK_MIB)
    )
    mount_point = node.data_directory
    for name in ("c", "other"):
        create_collection(node, name, 4, 1, 1)
    index = {"field_name": "text", "field_schema": {"type": "text", "tokenizer": "prefix"}}
    node.fetch_result("PUT", "/collections/c/index?wait=true", index)

    def upsert_batch(first_id: int) -> None:
        points = [
            {
                "id": point_id,
                "vector": [1, 2, 3, 4],
                "payload": {"text": " ".join(generator.choices(words, k=200))},
            }
            for point_id in range(first_id, first_id + 100)
        ]
        node.fetch_result("PUT", "/collections/c/points", {"points": points})

    for first_id in range(0, 1500, 100):
        upsert_batch(first_id)
    # The idle checkpoint saves the index.
    time.sleep(15)
    if not is_control:
        node.fetch_result("POST", "/collections/c/snapshots")
    time.sleep(3)
    print(f"{shutil.disk_usage(mount_point).free >> 20} MiB are free before the fault")
    # The index files of these points need more than `REMAINING_BYTES`.
    for first_id in (1500, 1600):
        upsert_batch(first_id)
    occupy_free_space(mount_point / "other-data")
    time.sleep(RECOVERY_TIMEOUT_SECONDS)
    body = {"points": [{"id": 1, "vector": [1, 2, 3, 4]}]}
    response = node.send_request("PUT", "/collections/other/points", body, 120)
    if response.status == 200:
        return None
    return (
        f"{RECOVERY_TIMEOUT_SECONDS} s after the fault, with {shutil.disk_usage(mount_point).free >> 20}"
        f" MiB free, an upsert got {response.status}: {response.body}"
    )


if __name__ == "__main__":
    run_scenario(check_promise)
