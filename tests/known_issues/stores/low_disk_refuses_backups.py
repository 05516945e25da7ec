"""No backup and no snapshot can be created while the disks are just below their reserve.

`--variant restore` fills one disk of three, and restores 6 kB. The control fills no disk.
"""

import argparse
import contextlib
import shutil
import time
from pathlib import Path

from backup_harness import Cluster, mount_ext4, run_command, run_scenario

# The reserve of a disk of 256 MiB is about 30 MiB.
FREE_BYTES = 24 << 20


def check_promise(arguments: argparse.Namespace, directory: Path) -> str | None:
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(mount_ext4(directory / f"node{i}", 256)) for i in range(3)]
        options = ["--backup-store", directory / "store"]
        node = stack.enter_context(Cluster(arguments.binary, directory, 3, options)).nodes[0]
        node.create_collection("source", 4, 2)
        node.upsert_points("source", range(100), 4)
        requests = [(f"/collections/source/{kind}", None) for kind in ("backups", "snapshots")]
        if arguments.variant == "restore":
            name = node.fetch_result("POST", "/collections/source/backups")["name"]
            requests = [(f"/backups/{name}/restore", {"collection_name": "target"})]
            disks = disks[2:]
        for disk in [] if arguments.control else disks:
            size_bytes = shutil.disk_usage(disk).free - FREE_BYTES
            run_command("fallocate", "-l", size_bytes, disk / "filler")
        time.sleep(3)
        responses = [node.send_request("POST", path, body) for path, body in requests]
        errors = [f"{r.url.path}: {r.status_code} {r.text[:200]}" for r in responses if r.is_error]
        return "\n".join(errors) or None


if __name__ == "__main__":
    run_scenario(check_promise)
