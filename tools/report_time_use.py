#!/usr/bin/env python3
"""Print Markdown tables of where the time went in each phase of `liveshard-bench distributed`.

The inputs are the reports of client 0, and one recording of `record_machine.py` per machine.
"""

import argparse
import contextlib
import gzip
import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

# A machine has finished a phase once it has done this share of its work in that phase.
FINISHED_SHARE = 0.99
# A machine with less than this share of the busiest one's work takes no part in the phase.
MIN_WORK_SHARE = 0.03
SLOWEST_MACHINE_COUNT = 4
STOLEN_CORE_BOUNDS = [0, 0.5, 1.5, 3, math.inf]


@dataclass
class Phase:
    name: str
    start_time: float
    end_time: float
    # The counter that measures a machine's work, if the phase has a fixed amount of it.
    work_counter: str | None = None
    window: dict[str, Any] | None = None


@dataclass
class Usage:
    """The changes of one machine's counters in one phase, or their sum over machines."""

    seconds: float = 0
    changes: Counter[str] = field(default_factory=Counter)

    def get_rate(self, *names: str) -> float:
        """Return the change per second in millions, which is cores for a time and MB/s for bytes."""
        return sum(self.changes[name] for name in names) / self.seconds / 1e6

    def list_buckets(self, stage: str) -> list[tuple[float, int]]:
        prefix = f"bucket.{stage}."
        buckets = (item for item in self.changes.items() if item[0].startswith(prefix))
        return sorted((float(name.removeprefix(prefix)), count) for name, count in buckets)

    def count_samples(self, stage: str) -> int:
        return sum(count for _, count in self.list_buckets(stage))

    def compute_mean_ms(self, stage: str) -> float:
        return self.changes[f"sum.{stage}"] / max(1, self.count_samples(stage)) / 1000

    def estimate_percentile_ms(self, stage: str, share: float) -> float:
        """Interpolate within the bucket."""
        rank, lower_bound = share * self.count_samples(stage), 0.0
        for upper_bound, count in self.list_buckets(stage):
            if rank <= count:
                return 1000 * (lower_bound + (upper_bound - lower_bound) * rank / count)
            rank, lower_bound = rank - count, upper_bound
        return math.nan


def sum_usages(usages: Iterable[Usage]) -> Usage:
    total = Usage()
    for usage in usages:
        total.seconds += usage.seconds
        total.changes.update(usage.changes)
    return total


@dataclass
class Machine:
    name: str
    lines: list[dict[str, Any]]

    def is_server(self) -> bool:
        return "process.wakeups" in self.lines[0]["changes"]

    def select_lines(self, phase: Phase) -> Iterator[tuple[float, dict[str, Any]]]:
        """Yield the length and the line of each interval whose middle is in the phase."""
        for previous, line in pairwise(self.lines):
            if phase.start_time <= (previous["time"] + line["time"]) / 2 < phase.end_time:
                yield line["time"] - previous["time"], line

    def measure_usage(self, phase: Phase) -> Usage:
        usage = Usage()
        for seconds, line in self.select_lines(phase):
            usage.seconds += seconds
            usage.changes.update(line["changes"])
        return usage

    def find_finish_seconds(self, phase: Phase) -> float:
        lines = [line for _, line in self.select_lines(phase)]
        totals = list(accumulate(line["changes"].get(phase.work_counter, 0) for line in lines))
        index = bisect_left(totals, FINISHED_SHARE * totals[-1])
        return float(lines[index]["time"] - phase.start_time)


def read_machine(path: Path) -> Machine:
    lines = []
    # The recording of a running or lost machine has no end.
    with gzip.open(path, "rt") as file, contextlib.suppress(EOFError, json.JSONDecodeError):
        for line in file:
            lines.append(json.loads(line))
    return Machine(path.name.split(".")[0], lines)


def list_phases(report_name: str, report: dict[str, Any]) -> Iterator[Phase]:
    if times := report["ingestion"]:
        yield Phase("Upload", times["upload_start"], times["upload_end"], "disk.written_bytes")
        yield Phase("Indexing", times["upload_end"], times["indexing_end"], "running.background")
    for load in report["loads"]:
        # Without a transfer, a degraded window shows only heartbeats that an overload has delayed.
        for window in load["windows"] if load["max_transfer_count"] else [load["total"]]:
            start_time = window["start_unix_seconds"]
            is_rebuild = load["max_transfer_count"] and not window["is_redundant"]
            state, counter = (", rebuild", "running.transfer") if is_rebuild else ("", None)
            name = f"{report_name}: {load['search_rate']:,}/s{state}"
            yield Phase(name, start_time, start_time + window["duration_seconds"], counter, window)


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def format_numbers(*values: float | None) -> str:
    def format_number(value: float | None) -> str:
        if value is None:
            return "failed"
        return f"{value:,.0f}" if value >= 10 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"

    return ", ".join(map(format_number, values))


def format_spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return format_numbers(*(get_percentile(ordered, share) for share in [0.5, 0.9, 1]))


def print_table(title: str, rows: list[dict[str, str]]) -> None:
    columns = list(dict.fromkeys(column for row in rows for column in row))
    print(f"\n### {title}\n")
    for row in [dict(zip(columns, columns, strict=True)), dict.fromkeys(columns, "---"), *rows]:
        print("|", " | ".join(row.get(column, "") for column in columns), "|")


def describe_window(window: dict[str, Any]) -> dict[str, str]:
    row = {}
    for kind in ["searches", "writes"]:
        summary = window[kind]
        success_count = summary["request_count"] - summary["error_count"]
        row[f"Successful {kind}/s"] = format_numbers(success_count / window["duration_seconds"])
        row[f"Failed {kind}"] = f"{summary['error_count']:,}"
        row[f"p50, p99 of {kind}, ms"] = format_numbers(summary["p50_ms"], summary["p99_ms"])
    return row | {"Send delay p99, ms": format_numbers(window["send_delay_p99_ms"])}


def list_resources(link: str) -> dict[str, Callable[[Usage], float]]:
    busy_states = [f"cpu.{state}" for state in ["user", "nice", "system", "irq", "softirq"]]
    server_states = ["process.user", "process.system"]
    return {
        "Server user": lambda usage: usage.get_rate("process.user"),
        "Server system": lambda usage: usage.get_rate("process.system"),
        "Other": lambda usage: usage.get_rate(*busy_states) - usage.get_rate(*server_states),
        "Steal": lambda usage: usage.get_rate("cpu.steal"),
        "Idle": lambda usage: usage.get_rate("cpu.idle", "cpu.iowait"),
        "Runnable": lambda usage: usage.get_rate("process.runnable"),
        "MB/s sent": lambda usage: usage.get_rate(f"link.{link}.sent_bytes"),
        "Packets/s": lambda usage: usage.get_rate(f"link.{link}.sent_packets") * 1e6,
        "Retransmits/s": lambda usage: usage.get_rate("tcp.retransmits") * 1e6,
        "Disk busy": lambda usage: usage.get_rate("disk.busy"),
        "Disk MB/s": lambda usage: usage.get_rate("disk.read_bytes", "disk.written_bytes"),
    }


def collect_round_trips_ms(machines: list[Machine], phase: Phase) -> dict[str, list[float]]:
    """Return the round trips from and to each machine."""
    round_trips = defaultdict(list)
    for machine in machines:
        for _, line in machine.select_lines(phase):
            for address, microseconds in line["round_trips"]:
                for name in [machine.name, address.rsplit(":", 1)[0]]:
                    round_trips[name].append(microseconds / 1000)
    return round_trips


def describe_stolen_time(
    usages: dict[str, Usage], round_trips: dict[str, list[float]]
) -> Iterator[dict[str, str]]:
    for low, high in pairwise(STOLEN_CORE_BOUNDS):
        names = [name for name in usages if low <= usages[name].get_rate("cpu.steal") < high]
        if names:
            usage = sum_usages(usages[name] for name in names)
            group_round_trips = (value for name in names for value in round_trips[name])
            row = {
                "Machines": len(names),
                "Idle cores": usage.get_rate("cpu.idle", "cpu.iowait"),
                "Scans/s": usage.count_samples("first_read") / usage.seconds,
                "Round trip p50": get_percentile(group_round_trips, 0.5),
            }
            for stage in ["first_read", "read_barrier", "part_service", "first_round", "search"]:
                row[stage] = usage.compute_mean_ms(stage)
            cells = {name: format_numbers(value) for name, value in row.items()}
            yield {"Stolen cores": f"{low} to {high}"} | cells


def describe_phase(
    phase: Phase, machines: list[Machine], link: str
) -> Iterator[tuple[str, dict[str, str]]]:
    """Yield the title of a table and a row for it."""
    servers = [machine for machine in machines if machine.is_server()]
    row = {"Seconds": format_numbers(phase.end_time - phase.start_time)}
    finish_times = {}
    if phase.work_counter:
        amounts = [server.measure_usage(phase).changes[phase.work_counter] for server in servers]
        finish_times = {
            server.name: server.find_finish_seconds(phase)
            for server, amount in zip(servers, amounts, strict=True)
            if amount > MIN_WORK_SHARE * max(amounts)
        }
        row["Machines with work"] = str(len(finish_times))
        row["Finished: 50%, 90%, last"] = format_spread(finish_times.values())
    yield "Phases", row | (describe_window(phase.window) if phase.window else {})

    resources, round_trips = list_resources(link), collect_round_trips_ms(servers, phase)
    all_round_trips = [value for values in round_trips.values() for value in values]
    clients = [machine for machine in machines if not machine.is_server()]
    for title, group in [("Clients", clients), ("Servers", servers)]:
        usages = {machine.name: machine.measure_usage(phase) for machine in group}
        usages = {name: usage for name, usage in usages.items() if usage.seconds}
        row = {name: format_spread(map(get, usages.values())) for name, get in resources.items()}
        row["Round trip p50, p99, ms"] = format_numbers(
            *(get_percentile(all_round_trips, share) for share in [0.5, 0.99])
        )
        yield f"{title}: the median machine, the 90th percentile and the maximum; CPU in cores", row

    total = Usage(1, sum_usages(usages.values()).changes)
    search_count = total.changes["requests.search.ok"]
    if phase.window and search_count:
        stages = sorted(name[4:] for name in total.changes if name.startswith("sum."))
        row = {
            stage: f"{total.count_samples(stage) / search_count:.2g}x "
            + format_numbers(
                total.compute_mean_ms(stage),
                *(total.estimate_percentile_ms(stage, share) for share in [0.5, 0.99]),
            )
            for stage in stages
        }
        yield "Stages: occurrences per successful search, and the mean, p50 and p99 in ms", row
        costs = {name: get(total) / search_count for name, get in resources.items()}
        row = {
            "Server CPU, ms": format_numbers(1e3 * (costs["Server user"] + costs["Server system"])),
            "Other CPU, ms": format_numbers(1e3 * costs["Other"]),
            "kB": format_numbers(1e3 * costs["MB/s sent"]),
            "Packets": format_numbers(costs["Packets/s"]),
            "Wakeups": format_numbers(total.changes["process.wakeups"] / search_count),
        }
        yield "Cost of a successful search on all servers, with its share of the writes", row
        for row in describe_stolen_time(usages, round_trips):
            yield "Servers by the cores that their hosts took; mean times in ms", row

    lateness = finish_times or {
        name: usage.compute_mean_ms("part_service") + get_percentile(round_trips[name] or [0], 0.9)
        for name, usage in usages.items()
    }
    for name in sorted(lateness, key=lambda name: -lateness[name])[:SLOWEST_MACHINE_COUNT]:
        usage = usages[name]
        row = {"Machine": name} | {
            key: format_numbers(get(usage)) for key, get in resources.items()
        }
        row["Round trip p90, ms"] = format_numbers(get_percentile(round_trips[name], 0.9))
        row["Parts/s"] = format_numbers(usage.count_samples("part_service") / usage.seconds)
        for stage in ["part_service", "read_barrier", "first_read"]:
            row[f"Mean {stage}, ms"] = format_numbers(usage.compute_mean_ms(stage))
        yield "The last machines to finish, or those with the slowest parts", row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reports", type=Path, nargs="+", required=True)
    parser.add_argument("--recordings", type=Path, nargs="+", required=True)
    parser.add_argument("--link", default="eth0", help="the network interface between machines")
    arguments = parser.parse_args()

    machines = [machine for machine in map(read_machine, arguments.recordings) if machine.lines]
    tables = defaultdict(list)
    for path in arguments.reports:
        for phase in list_phases(path.stem, json.loads(path.read_text())):
            for title, row in describe_phase(phase, machines, arguments.link):
                tables[title].append({"Phase": phase.name} | row)
    for title, rows in tables.items():
        print_table(title, rows)


if __name__ == "__main__":
    main()
