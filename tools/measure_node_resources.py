#!/usr/bin/env python3
"""Measure one node's memory, reads and restarts on the output of `measure_scaling --export`.

`TMPDIR` must be on a disk, because tmpfs pages cannot be evicted.
"""

import argparse
import contextlib
import os
import time
from pathlib import Path

from local_catalog import BATCH_SIZE, Catalog, Node, run_nodes, wait_until
from vector_stream import Matrix, read_vectors

# Covers the last checkpoint, and the delay after which the allocator releases free pages.
IDLE_SECONDS = 30
QUERY_COUNT = 200
RESTART_COUNT = 3


def read_counter(node: Node, file_name: str, key: str) -> int:
    words = Path(f"/proc/{node.process.pid}/{file_name}").read_text().split()
    return int(words[words.index(f"{key}:") + 1])


def evict_files(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def report_reads(node: Node, catalog: Catalog, queries: Matrix) -> None:
    start_bytes = read_counter(node, "io", "read_bytes")
    for query in queries:
        evict_files(node.data_directory)
        catalog.search_ids(query)
    disk_kib = (read_counter(node, "io", "read_bytes") - start_bytes) / 1024 / len(queries)
    # An uncached read takes two system calls, so the calls are counted with a warm cache.
    for query in queries:
        catalog.search_ids(query)
    start_count = read_counter(node, "io", "syscr")
    for query in queries:
        catalog.search_ids(query)
    read_count = (read_counter(node, "io", "syscr") - start_count) / len(queries)
    print(f"per search: {read_count:.1f} reads, {disk_kib:.0f} KiB from the disk", flush=True)


def report_restart(node: Node, query: Matrix, is_cached: bool) -> None:
    node.kill_process()
    if not is_cached:
        evict_files(node.data_directory)
    start_time = time.monotonic()
    node.start_process()
    wait_until(node.is_ready)
    ready_seconds = time.monotonic() - start_time
    catalog = Catalog(node)
    catalog.search_ids(query)
    wait_until(catalog.is_green)
    print(
        f"restart, {is_cached=}: ready after {ready_seconds:.2f} s, "
        f"searched and green after {time.monotonic() - start_time:.2f} s, "
        f"{read_counter(node, 'io', 'rchar') / 1e6:.0f} MB read",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dimension", type=int, default=1536)
    parser.add_argument("--vector-count", type=int, default=1_000_000)
    parser.add_argument("--shard-count", type=int, default=64)
    arguments = parser.parse_args()
    with run_nodes(1) as [node]:
        empty_kib = read_counter(node, "status", "VmRSS")

        def report_memory(stage: str) -> None:
            time.sleep(IDLE_SECONDS)
            resident_kib = read_counter(node, "status", "VmRSS")
            point_bytes = 1024 * (resident_kib - empty_kib) / arguments.vector_count
            print(
                f"{stage}: {point_bytes:.0f} bytes per point above {empty_kib // 1024} MiB, "
                f"peak {read_counter(node, 'status', 'VmHWM') // 1024} MiB",
                flush=True,
            )

        catalog = Catalog(node)
        catalog.create_collection(arguments.dimension, "Cosine", arguments.shard_count)
        for first_id in range(0, arguments.vector_count, BATCH_SIZE):
            batch_size = min(BATCH_SIZE, arguments.vector_count - first_id)
            catalog.upsert_vectors(first_id, read_vectors(batch_size, arguments.dimension))
        queries = read_vectors(QUERY_COUNT, arguments.dimension)
        wait_until(catalog.is_green)
        report_memory("after loading")
        report_reads(node, catalog, queries)
        for is_cached in [False, True] * RESTART_COUNT:
            report_restart(node, queries[0], is_cached)
        report_memory("after a restart")


if __name__ == "__main__":
    main()
