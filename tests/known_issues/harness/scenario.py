"""The command line, the isolation and the exit status of a script."""

import argparse
import os
import signal
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from enum import IntEnum
from pathlib import Path
from typing import NoReturn

from .cluster import Cluster
from .network import set_up_network
from .programs import run_program

NAMESPACE_OWNER_VARIABLE = "LIVESHARD_NAMESPACE_OWNER_PID"

Scenario = Callable[[Cluster, bool], str | None]


class ExitStatus(IntEnum):
    BUG_ABSENT = 0
    BUG_SHOWN = 1
    SETUP_FAILED = 2


def log_message(message: object) -> None:
    print(f"{time.strftime('%H:%M:%S')} {message}")


def get_release_binary(version: str) -> str:
    return os.path.abspath(os.environ[f"LIVESHARD_{version.replace('.', '_')}_BINARY"])


def enter_namespaces() -> None:
    """Executes this program again with private ports, packet rules, mounts and /dev/shm."""
    if os.environ.get(NAMESPACE_OWNER_VARIABLE) != str(os.getpid()):
        run_program("unshare", "--net", "--mount", "true")
        os.environ[NAMESPACE_OWNER_VARIABLE] = str(os.getpid())
        command = ["unshare", "--net", "--mount", sys.executable, "-u", *sys.orig_argv[1:]]
        os.execvp("unshare", command)
    set_up_network()
    run_program("mount", "--types=tmpfs", "tmpfs", "/dev/shm")


def find_violation(scenario: Scenario, arguments: argparse.Namespace) -> str | None:
    with tempfile.TemporaryDirectory(prefix="liveshard-") as directory, ExitStack() as exit_stack:
        cluster = Cluster(arguments.binary, Path(directory), exit_stack)
        try:
            return scenario(cluster, arguments.control)
        finally:
            cluster.stop_nodes()
            cluster.copy_logs(arguments.log_directory)


def run_scenario(scenario: Scenario) -> NoReturn:
    """Runs `scenario(cluster, is_control)`, which returns the violation that it observed, if any."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--binary", required=True, type=os.path.abspath)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--log-directory", type=Path, help="receives the logs of the nodes")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        enter_namespaces()
        # A binary under /dev/shm is hidden from here on.
        run_program(arguments.binary, "--version")
        violation = find_violation(scenario, arguments)
    except (Exception, KeyboardInterrupt) as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"COULD NOT RUN: {error!r}")
        sys.exit(ExitStatus.SETUP_FAILED)
    print(f"BUG: {violation}" if violation else "OK: the promise holds")
    sys.exit(ExitStatus.BUG_SHOWN if violation else ExitStatus.BUG_ABSENT)
