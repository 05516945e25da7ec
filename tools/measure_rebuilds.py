#!/usr/bin/env python3
"""Run named scenarios of `liveshard-bench rebuild`, and print their figures as a Markdown table.

Requires root, for the throttled disks. Arguments after `--` are passed to every run, and replace
the scenario's own values. Without scenario names, it only tabulates the existing reports.
"""

import argparse
import json
import math
import operator
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Report = dict[str, Any]

RELEASE_DIRECTORY = Path(__file__).resolve().parent.parent / "target" / "release"
# The load is 60% of the capacity of the nodes that survive. One failed node of six leaves about
# 70% of the capacity, because two replicas then serve the searches of three.
COMMON_ARGUMENTS = (
    "--nodes=6 --shards=6 --points=300000 --queries=1000 --cpus-per-node=1 "
    "--disk-mib-per-second=20 --load-percent=42 "
    "--steady-duration=30s --rebuild-delay=20s --recovered-duration=10s --rebuild-timeout=10m "
    "--work-directory=/dev/shm"
)
SYNTHETIC_DATA = "--dimension=1536"
ALL_SURVIVE = "--load-percent=60"
TWO_THIRDS_SURVIVE = "--load-percent=40"
RACK_FAILURE = f"--whole-rack --racks=3 {TWO_THIRDS_SURVIVE}"
# With a shorter rebuild delay, the cluster would fill the spare nodes during the steady window.
RACK_REPLACEMENT = (
    "--fault=drain --whole-rack --nodes=15 --racks=3 --spare-nodes=5 --shards=20 "
    f"--rebuild-delay=1m {ALL_SURVIVE}"
)
SECOND_FAILURE = f"--fault=drain {TWO_THIRDS_SURVIVE} --transfer-fault"
MEMORY_CAP = "--page-cache-mib=300 --disk-mib-per-second=60"
LARGE_SHARDS = f"--nodes=4 --shards=1 --points=330000 {TWO_THIRDS_SURVIVE}"
# A second fault would move that collection, and `backup` moves none of the measured one.
UNMOVED_COLLECTION = "--unmoved-points=10000"
ARGUMENTS_WITHOUT_UNMOVED_COLLECTION = ("--transfer-fault", "--fault=restore-backup")
SCENARIOS = {
    "kill": "",
    "kill-2gb": LARGE_SHARDS,
    "kill-capped": MEMORY_CAP,
    "kill-fast-disk": "--disk-mib-per-second=200",
    "kill-from-backup": "--rebuild-from-backup",
    "kill-full-load": "--load-percent=70",
    "pause": "--fault=pause",
    "pause-capped": f"--fault=pause {MEMORY_CAP}",
    "drop-packets": "--fault=drop-packets",
    "drop-packets-capped": f"--fault=drop-packets {MEMORY_CAP}",
    "kill-rack": RACK_FAILURE,
    "kill-rack-capped": f"{RACK_FAILURE} {MEMORY_CAP}",
    "replace-rack": RACK_REPLACEMENT,
    "replace-rack-capped": f"{RACK_REPLACEMENT} {MEMORY_CAP} --page-cache-mib=200",
    "snapshot": f"--fault=restore-snapshot {ALL_SURVIVE}",
    "backup": f"--fault=restore-backup --points=120000 {ALL_SURVIVE}",
    "kill-source": f"{SECOND_FAILURE}=kill-source",
    "kill-target": f"{SECOND_FAILURE}=kill-target",
    "kill-leader": f"{SECOND_FAILURE}=kill-metadata-leader --failed-node=1",
    "slow-source": "--transfer-fault=slow-source --disk-mib-per-second=60 --transfer-fault-delay=1s",
    "slow-target": "--transfer-fault=slow-target --disk-mib-per-second=60 --transfer-fault-delay=1s",
    "restart": "--fault=rolling-restart --rebuild-delay=1m",
    "retrain": f"--fault=retrain --points=100000 {ALL_SURVIVE}",
    "cutover": "--fault=drain --probe-writes --points=60000 --search-rate=20",
}


def list_target_values(report: Report, name: str) -> list[float]:
    return [target[name] for target in report["targets"] if target["replica_mib"] > 0]


def get_steady_p99_ms(report: Report) -> float:
    return float(report["steady"]["searches"]["p99_ms"] or math.inf)


def get_baseline_p99_ms(report: Report) -> float:
    return float(report["baseline"]["search_p99_ms"] or math.inf)


def compute_worst_second_ratio(report: Report) -> float:
    return (report["worst_second_after_failover_ms"] or math.inf) / get_baseline_p99_ms(report)


def list_phase_ratios(report: Report, name: str) -> list[float]:
    """Return the phase's search p99 as a ratio to the baseline, if the run had that phase."""
    phase = report["phases"][name]
    if not phase:
        return []
    return [(phase["searches"]["p99_ms"] or math.inf) / get_baseline_p99_ms(report)]


def list_alternation_ratios(report: Report) -> Iterable[float]:
    running, paused = list_phase_ratios(report, "running"), list_phase_ratios(report, "paused")
    return map(operator.truediv, running, paused)


def list_first_attempt_maxima(report: Report) -> list[float | None]:
    return [report["rebuild"][kind]["first_attempt_max_ms"] for kind in ("searches", "writes")]


def list_unmoved_ratios(report: Report) -> list[float | None]:
    collection = report.get("unmoved_collection")
    return [collection["search_p99_ratio"]] if collection else []


def list_cutover_maxima(report: Report) -> list[float | None]:
    probe = report["write_probe"]
    return [probe["at_cutovers"]["max_ms"]] if probe else []


Column = tuple[Callable[[Iterable[float]], float], str, Callable[[Report], Iterable[float | None]]]
# The function that selects the worst value, its format, and the values of one run.
COLUMNS: dict[str, Column] = {
    "Searches/s": (min, ",.0f", lambda run: [run["searches_per_second"]]),
    "Steady p99, ms": (max, ".1f", lambda run: [get_steady_p99_ms(run)]),
    "Baseline p99, ms": (max, ".1f", lambda run: [get_baseline_p99_ms(run)]),
    "Search p99": (max, ".2f", lambda run: [run["search_p99_ratio"]]),
    "Other shards": (max, ".2f", list_unmoved_ratios),
    "Control": (max, ".2f", lambda run: list_phase_ratios(run, "control")),
    "Transfers": (max, ".2f", lambda run: list_phase_ratios(run, "transfers")),
    "Recovered": (max, ".2f", lambda run: list_phase_ratios(run, "recovered")),
    "Running/paused": (max, ".2f", list_alternation_ratios),
    "Worst second": (max, ".1f", lambda run: [compute_worst_second_ratio(run)]),
    "Write p99": (max, ".2f", lambda run: [run["write_p99_ratio"]]),
    "Failed": (sum, ".0f", lambda run: [run["failed_request_count"]]),
    "Wrong": (
        sum,
        ".0f",
        lambda run: [kind["count"] for kind in run["violations"].values()] or [0],
    ),
    "Stall, ms": (max, ".0f", lambda run: [run["rebuild"]["longest_search_stall_ms"]]),
    "Slowest, ms": (max, ".0f", list_first_attempt_maxima),
    "Cutover, ms": (max, ".1f", list_cutover_maxima),
    "Change, ms": (max, ".0f", lambda run: run["collection_change_ms"]),
    "Seconds": (max, ".0f", lambda run: [run["seconds_until_redundancy"]]),
    "Bandwidth": (min, ".0%", lambda run: list_target_values(run, "spare_bandwidth_share")),
    "Written": (max, ".2f", lambda run: list_target_values(run, "write_amplification")),
    "Memory, MiB": (max, ".0f", lambda run: list_target_values(run, "staging_memory_mib")),
}


def run_scenario(name: str, output_directory: Path, extra_arguments: list[str]) -> bool:
    """Return whether the run finished without a wrong answer."""
    run_index = len(list(output_directory.glob(f"{name}.*.log")))
    prefix = output_directory / f"{name}.{run_index}"
    command = [
        str(RELEASE_DIRECTORY / "liveshard-bench"),
        "rebuild",
        f"--binary={RELEASE_DIRECTORY / 'liveshard'}",
        f"--output={prefix}.json",
        *COMMON_ARGUMENTS.split(),
        *extra_arguments,
    ]
    if not any(argument.startswith(ARGUMENTS_WITHOUT_UNMOVED_COLLECTION) for argument in command):
        command.append(UNMOVED_COLLECTION)
    with Path(f"{prefix}.log").open("x") as log:
        exit_status = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
    if exit_status != 0:
        print(f"{name} failed with status {exit_status}: see {log.name}", file=sys.stderr)
    return exit_status == 0


def format_cell(column: Column, reports: list[Report]) -> str:
    select_worst, number_format, list_values = column
    # JSON has no infinity, so the benchmark writes null.
    values = [math.inf if value is None else value for run in reports for value in list_values(run)]
    return format(select_worst(values), number_format) if values else ""


def print_table(output_directory: Path) -> None:
    reports_by_scenario = defaultdict(list)
    for path in sorted(output_directory.glob("*.json")):
        if content := path.read_text():
            reports_by_scenario[path.name.split(".")[0]].append(json.loads(content))
        else:
            print(f"{path} is empty: its run is unfinished or has failed", file=sys.stderr)
    rows = [["Scenario", "Runs", *COLUMNS], ["---"] * (2 + len(COLUMNS))]
    for name, reports in reports_by_scenario.items():
        cells = [format_cell(column, reports) for column in COLUMNS.values()]
        rows.append([name, str(len(reports)), *cells])
    for row in rows:
        print("|", " | ".join(row), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives a report and a log per run")
    parser.add_argument("scenarios", nargs="*", help=f"any of: {', '.join(SCENARIOS)}")
    separator_index = [*sys.argv, "--"].index("--")
    arguments = parser.parse_args(sys.argv[1:separator_index])
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    outcomes = [
        run_scenario(
            name,
            arguments.output_directory,
            [SYNTHETIC_DATA, *SCENARIOS[name].split(), *sys.argv[separator_index + 1 :]],
        )
        for name in arguments.scenarios
    ]
    print_table(arguments.output_directory)
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
