"""Compares how liveshard and Qdrant read payload values.

Starts both servers, and sends the same generated filters, `order_by` queries, facets, groups and
formulas to them: over REST and gRPC, without an index and with each type of index. Exits with
status 1 if a result differs in a way that `filter_differences.py` does not list.
LIVESHARD_BINARY selects another binary than target/release/liveshard.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import httpx
from filter_cases import INDEXES, generate_cases, generate_payloads
from filter_clients import GrpcClient, Ports, RestClient
from filter_differences import Difference, classify_difference
from local_catalog import Node, find_free_ports, wait_until

CLIENT_CLASSES = {"rest": RestClient, "grpc": GrpcClient}
UNLISTED = "UNLISTED"


def start_qdrant(stack: contextlib.ExitStack, binary_path: Path, directory: Path) -> Ports:
    http_port, grpc_port = find_free_ports(2)
    environment = os.environ | {
        "QDRANT__SERVICE__HOST": "127.0.0.1",
        "QDRANT__SERVICE__HTTP_PORT": str(http_port),
        "QDRANT__SERVICE__GRPC_PORT": str(grpc_port),
        "QDRANT__STORAGE__OPTIMIZERS__DEFAULT_SEGMENT_NUMBER": "1",
        "QDRANT__TELEMETRY_DISABLED": "true",
    }
    process = subprocess.Popen(
        [binary_path.resolve()], cwd=directory, env=environment, stdout=subprocess.DEVNULL
    )
    stack.callback(stack.enter_context(process).kill)
    wait_until_ready(process, http_port)
    return http_port, grpc_port


def start_liveshard(stack: contextlib.ExitStack, directory: Path) -> Ports:
    node = Node(directory / "liveshard", None)
    node.start_process()
    stack.callback(node.kill_process)
    wait_until_ready(node.process, node.http_port)
    return node.http_port, node.grpc_port


def wait_until_ready(process: subprocess.Popen[bytes], port: int) -> None:
    def is_ready() -> bool:
        if process.poll() is not None:
            raise RuntimeError(f"{process.args!r} exited with status {process.returncode}")
        with contextlib.suppress(httpx.TransportError):
            return httpx.get(f"http://127.0.0.1:{port}/readyz", trust_env=False).is_success
        return False

    wait_until(is_ready)


def compare_collection(
    arguments: argparse.Namespace, server_ports: list[Ports], protocol: str, index_name: str
) -> tuple[int, list[Difference]]:
    """Returns the number of requests that both servers received, and the differences."""
    generator = random.Random(arguments.seed)
    payloads = generate_payloads(generator, arguments.random_count)
    cases = generate_cases(generator, arguments.random_count, len(payloads))
    clients = [
        CLIENT_CLASSES[protocol](ports, f"{protocol}-{index_name}") for ports in server_ports
    ]
    for client in clients:
        client.create_collection(INDEXES[index_name], payloads)
    request_count, differences = 0, []
    differing_subjects: list[set[object]] = []
    matching_subjects: list[set[object]] = []
    for case in cases:
        expected, actual = (client.run_case(case) for client in clients)
        request_count += actual.get(None) != "not encodable"
        subjects = {key for key in expected | actual if expected.get(key) != actual.get(key)}
        differing_subjects.append(subjects)
        matching_subjects.append(set(actual))
        # A difference in one condition is reported once, and not for each filter that has it.
        reported = set().union(*(differing_subjects[index] for index in case.operand_indexes))
        if None in reported:
            continue
        for subject in {None} if None in subjects else subjects - reported:
            point_id = case.body.get("id", None if case.kind == "facet" else subject)
            payload = None if point_id is None else payloads[point_id]
            matches = [subject in matching_subjects[index] for index in case.operand_indexes]
            outcomes = expected.get(subject), actual.get(subject)
            differences.append(
                Difference(protocol, index_name, case, subject, payload, *outcomes, matches)
            )
    return request_count, differences


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("qdrant_binary", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--random-count", type=int, default=60, help="random values and filters of each kind"
    )
    parser.add_argument("--indexes", nargs="+", choices=INDEXES, default=INDEXES)
    parser.add_argument("--protocols", nargs="+", choices=CLIENT_CLASSES, default=CLIENT_CLASSES)
    parser.add_argument("--jobs", type=int, default=4, help="collections compared in parallel")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ports = [
            start_qdrant(stack, arguments.qdrant_binary, directory),
            start_liveshard(stack, directory),
        ]
        pool = stack.enter_context(multiprocessing.Pool(arguments.jobs))
        jobs = itertools.product([arguments], [ports], arguments.protocols, arguments.indexes)
        results = pool.starmap(compare_collection, jobs, chunksize=1)
    counts: Counter[str] = Counter()
    for _, differences in results:
        for difference in differences:
            description = classify_difference(difference) or UNLISTED
            counts[description] += 1
            if description == UNLISTED:
                print(json.dumps(difference, default=vars))
    print(f"{sum(count for count, _ in results)} requests. Differing results:", file=sys.stderr)
    for description, count in counts.most_common():
        print(f"{count:8} {description}", file=sys.stderr)
    sys.exit(UNLISTED in counts)


if __name__ == "__main__":
    main()
