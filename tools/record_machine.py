#!/usr/bin/env python3
"""Record each second where a machine's time goes, for `report_time_use.py`, until SIGTERM.

Each line of the output is a JSON object with the Unix time and the counters that have changed
since the previous line. Only the standard library is needed.
"""

import argparse
import contextlib
import gzip
import json
import os
import random
import re
import signal
import socket
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

INTERVAL_SECONDS = 1.0
PROBES_PER_SECOND = 5
PROBE_TIMEOUT_SECONDS = 1.0
MICROSECONDS_PER_TICK = 1_000_000 // os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRIC_PATTERN = re.compile(r"^liveshard_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)


def read_kernel_counters() -> Counter[str]:
    """Return times in microseconds, and the totals of all links and all disks."""
    counters = Counter[str]()
    ticks = Path("/proc/stat").read_text().split()[1:]
    for state, tick_count in zip(CPU_STATES, ticks, strict=False):
        counters[f"cpu.{state}"] = int(tick_count) * MICROSECONDS_PER_TICK
    for path in Path("/proc/pressure").glob("*"):
        with contextlib.suppress(OSError):
            counters[f"pressure.{path.name}"] = int(path.read_text().split()[4].split("=")[1])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *values = line.replace(":", " ").split()
        counters[f"link.{name}.received_bytes"] = int(values[0])
        counters[f"link.{name}.sent_bytes"] = int(values[8])
        counters[f"link.{name}.sent_packets"] = int(values[9])
    snmp_rows = map(str.split, Path("/proc/net/snmp").read_text().splitlines())
    tcp_counters = dict(zip(*(row for row in snmp_rows if row[0] == "Tcp:"), strict=True))
    counters["tcp.retransmits"] = int(tcp_counters["RetransSegs"])
    for device in Path("/sys/block").glob("*/device"):
        fields = list(map(int, (device.parent / "stat").read_text().split()))
        counters["disk.read_bytes"] += fields[2] * SECTOR_BYTES
        counters["disk.written_bytes"] += fields[6] * SECTOR_BYTES
        counters["disk.requests"] += fields[0] + fields[4]
        counters["disk.busy"] += fields[9] * 1000
    return counters


def read_process_counters(pid: int) -> Counter[str]:
    """Return the CPU time of the process, and by thread name the time running and runnable."""
    counters = Counter[str]()
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    counters["process.user"] = int(fields[11]) * MICROSECONDS_PER_TICK
    counters["process.system"] = int(fields[12]) * MICROSECONDS_PER_TICK
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text().strip()
            run_ns, wait_ns, slice_count = map(int, (thread / "schedstat").read_text().split())
            counters[f"running.{name}"] += run_ns // 1000
            counters["process.runnable"] += wait_ns // 1000
            counters["process.wakeups"] += slice_count
    return counters


def fetch_server_counters(http_url: str) -> Counter[str]:
    """Return the server's metrics. A histogram's sum is in microseconds, and its buckets are disjoint."""
    headers = {"api-key": os.environ.get("LIVESHARD_API_KEY", "")}
    request = urllib.request.Request(f"{http_url}/metrics", headers=headers)
    with urllib.request.urlopen(request, timeout=INTERVAL_SECONDS) as response:
        text = response.read().decode()
    counters, lower_count = Counter[str](), 0
    for name, label_text, value in METRIC_PATTERN.findall(text):
        labels = dict(re.findall(r'(\w+)="([^"]*)"', label_text))
        stage = labels.get("stage") or labels.get("operation")
        if name.endswith("_seconds_bucket"):
            counters[f"bucket.{stage}.{float(labels['le']):.3g}"] += int(value) - lower_count
            lower_count = 0 if labels["le"] == "+Inf" else int(value)
        elif name.endswith("_seconds_sum"):
            counters[f"sum.{stage}"] += round(float(value) * 1e6)
        elif name == "requests_total":
            counters[f"requests.{stage}.{labels['outcome']}"] += int(value)
        elif not labels:
            counters[name] = int(float(value))
    return counters


def probe_round_trips(addresses: list[str], round_trips: list[tuple[str, int]]) -> None:
    """Append the microseconds of TCP handshakes, which the peer's kernel answers, to round_trips."""
    while True:
        address = random.choice(addresses)
        host, port = address.rsplit(":", 1)
        start_time = time.monotonic()
        with contextlib.suppress(OSError):
            socket.create_connection((host, int(port)), PROBE_TIMEOUT_SECONDS).close()
            round_trips.append((address, round((time.monotonic() - start_time) * 1e6)))
        time.sleep(1 / PROBES_PER_SECOND)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="NAME.jsonl.gz")
    parser.add_argument("--pid", type=int, help="the server's process; omit it on a client")
    parser.add_argument("--http-url", help="the server's REST URL; the key is LIVESHARD_API_KEY")
    parser.add_argument("--probe", nargs="+", metavar="NAME:PORT", help="other servers' REST ports")
    arguments = parser.parse_args()

    stop_event, round_trips = threading.Event(), list[tuple[str, int]]()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    if arguments.probe:
        probe_arguments = (arguments.probe, round_trips)
        threading.Thread(target=probe_round_trips, args=probe_arguments, daemon=True).start()
    totals = dict[str, int]()
    with gzip.open(arguments.output, "wt") as output:
        while not stop_event.wait(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS):
            unix_time, counters = time.time(), read_kernel_counters()
            # The next line includes what an unresponsive server has not reported.
            with contextlib.suppress(OSError):
                counters.update(read_process_counters(arguments.pid) if arguments.pid else {})
                if arguments.http_url:
                    counters.update(fetch_server_counters(arguments.http_url))
            changes = {name: value - totals.get(name, 0) for name, value in counters.items()}
            totals.update(counters)
            line = {
                "time": round(unix_time, 3),
                "changes": {name: change for name, change in changes.items() if change},
                "round_trips": [round_trips.pop() for _ in range(len(round_trips))],
            }
            print(json.dumps(line, separators=(",", ":")), file=output, flush=True)


if __name__ == "__main__":
    main()
