"""Measures wide searches and writes on 24 nodes, of which one is starved and then one dies.

`liveshard-bench distributed` sends the load and checks its answers. Each fault begins one second
into its window. The dead node shares its shards with the starved one, and gets no client requests.
Prints each window's latencies, and the scans and barrier times of each replica set.
"""

import argparse
import itertools
import json
import math
import os
import random
import re
import secrets
import statistics
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness import Cluster, CpuQuota, JsonValue, Node, split_network, throttle_packets
from harness.scenario import enter_namespaces
from harness.starvation import count_throttled_packets

NODE_COUNT, SHARD_COUNT = 24, 16
WARMUP_SECONDS, FAULT_DELAY_SECONDS = 2, 1
CHANGE_INTERVAL_SECONDS, CHANGE_TIMEOUT_SECONDS = 1, 30
COLLECTION_PATH = "/collections/benchmark_catalog"
STAGE_PATTERN = re.compile(r'liveshard_stage_duration_seconds_(\w+)\{stage="(\w+)"\} (\S+)')


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", required=True, type=os.path.abspath)
    add("--bench-binary", required=True, type=os.path.abspath)
    add("--role", choices=["leader", "follower"], default="leader", help="of the starved node")
    add("--search-rate", type=int, default=400, help="per second, beside 15 writes per 80")
    add("--window-seconds", type=int, default=15, help="of each of the three phases")
    add("--cpu-quota", type=float, default=0.3, help="of the starved node; the others have 1")
    add("--delay-ms", type=float, default=30, help="added to the starved node's round trips")
    add("--packet-rate", type=int, default=4000, help="per second, from and to the starved node")
    add("--skip-starved-coordinator", action="store_true", help="send it no client requests")
    add("--rebuild-delay", default="5m", help="of the nodes")
    add("--log-directory", type=Path, help="receives the logs of the nodes")
    return parser.parse_args()


def read_stage_totals(node: Node) -> dict[str, float]:
    """Returns values such as `read_barrier_sum` and `read_barrier_count`."""
    text = node.send_request("GET", "/metrics").body.decode()
    return {f"{stage}_{kind}": float(value) for kind, stage, value in STAGE_PATTERN.findall(text)}


def run_load(arguments: argparse.Namespace, nodes: list[Node], *bench_arguments: str) -> JsonValue:
    directory = nodes[0].cluster.directory
    command = [
        arguments.bench_binary, "distributed",
        f"--grpc-urls={','.join(f'http://127.0.0.1:{node.http_port + 1000}' for node in nodes)}",
        f"--http-urls={','.join(node.url for node in nodes)}",
        "--points=40000", "--dimension=64", f"--shards={SHARD_COUNT}", "--queries=200",
        f"--state-file={directory}/state", f"--output={directory}/report.json",
        f"--warmup={WARMUP_SECONDS}s", f"--duration={arguments.window_seconds}s",
        *bench_arguments,
    ]  # fmt: skip
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"liveshard-bench exited with {result.returncode}: {result.stderr}")
    return json.loads((directory / "report.json").read_text())


def measure_slowest_change(nodes: list[Node], starved_node: Node, load: Future[Any]) -> float:
    """Changes the collection during `load`, and times each change until `starved_node` shows it."""
    slowest_seconds = 0.0
    for node in itertools.cycle(nodes):
        if wait([load], CHANGE_INTERVAL_SECONDS).done:
            break
        start_time, value = time.monotonic(), 20_000 + random.randrange(10**9)
        change = {"optimizers_config": {"indexing_threshold": value}}
        if node.send_request("PATCH", COLLECTION_PATH, change).status != 200:
            return math.inf
        while str(value) not in str(starved_node.send_request("GET", COLLECTION_PATH).body):
            if time.monotonic() - start_time > CHANGE_TIMEOUT_SECONDS:
                return math.inf
        slowest_seconds = max(slowest_seconds, time.monotonic() - start_time)
    return slowest_seconds


def describe_latencies(load: JsonValue, change_seconds: float) -> str:
    """A failed request has an infinite latency, which the report stores as null."""
    window = load["total"]
    lines = [
        f"{kind}: p50 {window[kind]['p50_ms'] or math.inf:.0f} ms, "
        f"p99 {window[kind]['p99_ms'] or math.inf:.0f} ms, "
        f"{window[kind]['error_count']} of {window[kind]['request_count']} failed, "
        f"{window[kind]['retry_count']} retried"
        for kind in ("searches", "writes")
    ]
    p99s_ms = [second["searches"]["p99_ms"] or math.inf for second in window["timeline"]]
    lines.append(
        f"search p99 of the median second {statistics.median(p99s_ms):.0f} ms, "
        f"recall {load['recall']:.3f}, slowest collection change {1000 * change_seconds:.0f} ms"
    )
    lines += window["error_examples"].values()
    return "\n  ".join(lines)


def describe_stages(before: dict[str, float], after: dict[str, float]) -> str:
    added = {name: value - before[name] for name, value in after.items()}
    barrier_ms = 1000 * added["read_barrier_sum"] / max(added["read_barrier_count"], 1)
    return (
        f"{added['first_read_count']:5.0f} scans {barrier_ms:5.1f} ms "
        f"{added['write_commit_count']:4.0f} commits"
    )


def measure_phases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    quotas: dict[Node, CpuQuota] = {}
    nodes = cluster.start_nodes(
        NODE_COUNT,
        f"--rebuild-delay={arguments.rebuild_delay}",
        f"--cluster-secret={secrets.token_hex()}",
        racks="abc",
        prepare_node=lambda node: quotas.setdefault(node, CpuQuota(node)).set_quota(1),
    )
    run_load(arguments, nodes, "--defer-verification")
    shards = nodes[0].try_fetch_overview()["shards"]
    placements = [[nodes[peer_id - 1] for peer_id in shard["peer_ids"]] for shard in shards]
    replica_sets = {frozenset(placement): placement for placement in placements}.values()
    leader_counts = Counter(placement[0] for placement in placements)
    members = sorted(placements[0], key=lambda node: -leader_counts[node])
    starved_index, dead_index = (0, 2) if arguments.role == "leader" else (2, 0)
    starved_node, dead_node = members[starved_index], members[dead_index]
    print(f"starved: {starved_node.name}, leading {leader_counts[starved_node]} shards")
    print(f"dead: {dead_node.name}, leading {leader_counts[dead_node]} shards")
    live_nodes = [node for node in nodes if node is not dead_node]
    coordinators = live_nodes.copy()
    if arguments.skip_starved_coordinator:
        coordinators.remove(starved_node)

    def starve_node() -> None:
        quotas[starved_node].set_quota(arguments.cpu_quota)
        throttle_packets(starved_node, arguments.delay_ms / 1000, arguments.packet_rate)

    phases: dict[str, Callable[[], None]] = {
        "no fault": lambda: None,
        f"starved {arguments.role}": starve_node,
        "starved beside dead": lambda: split_network([dead_node], live_nodes),
    }
    for name, inject_fault in phases.items():
        before = {node: read_stage_totals(node) for node in nodes}
        packet_count = count_throttled_packets()
        threading.Timer(WARMUP_SECONDS + FAULT_DELAY_SECONDS, inject_fault).start()
        rate_argument = f"--search-rate={arguments.search_rate}"
        with ThreadPoolExecutor() as executor:
            load = executor.submit(
                run_load, arguments, coordinators, rate_argument, "--defer-verification"
            )
            change_seconds = measure_slowest_change(coordinators, starved_node, load)
        print(f"{name}:\n  {describe_latencies(load.result()['loads'][0], change_seconds)}")
        print(f"  {count_throttled_packets() - packet_count} packets of the starved node")
        for replica_set in replica_sets:
            cells = (
                f"{node.number:2}: {describe_stages(before[node], read_stage_totals(node))}"
                for node in replica_set
            )
            print("  *" if starved_node in replica_set else "   ", " | ".join(cells))
    print(f"verified {run_load(arguments, coordinators)['checked_point_count']} points")


def main() -> None:
    arguments = parse_arguments()
    enter_namespaces()
    with TemporaryDirectory(prefix="liveshard-") as directory, ExitStack() as exit_stack:
        cluster = Cluster(arguments.binary, Path(directory), exit_stack)
        try:
            measure_phases(cluster, arguments)
        finally:
            cluster.stop_nodes()
            cluster.copy_logs(arguments.log_directory)


if __name__ == "__main__":
    main()
