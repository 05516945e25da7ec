"""The CPU time of a server process on this machine, and the options that name the server."""

import argparse
import time

from local_catalog import wait_until

MAX_IDLE_CPU_SHARE = 0.05


def add_server_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pid", type=int, required=True, help="the process id of the server")
    parser.add_argument("--url", default="http://127.0.0.1:6333")
    parser.add_argument("--grpc-port", type=int, default=6334)


def read_cpu_seconds(pid: int) -> float:
    # This is the id that `clock_getcpuclockid` returns on Linux. /proc has a resolution of 10 ms.
    return time.clock_gettime(~pid << 3 | 2)


def wait_until_idle(pid: int) -> None:
    """Merges and recall checks continue after a collection is green."""

    def is_idle() -> bool:
        start_seconds = read_cpu_seconds(pid)
        time.sleep(3)
        return read_cpu_seconds(pid) - start_seconds < 3 * MAX_IDLE_CPU_SHARE

    wait_until(is_idle)
