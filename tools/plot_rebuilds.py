#!/usr/bin/env python3
"""Plot the p99 of each second from `liveshard-bench rebuild` reports, one line per report."""

import argparse
import json
from pathlib import Path

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

# A second in which over 1% of the requests failed has an infinite p99. It is drawn at this value.
FAILURE_MS = 20_000


def plot_report(axes: Axes, report_path: Path, operation: str) -> None:
    report = json.loads(report_path.read_text())
    before, after = report["steady"]["timeline"], report["rebuild"]["timeline"]
    axes.plot(
        [index + 0.5 for index in range(-len(before), len(after))],
        [second[operation]["p99_ms"] or FAILURE_MS for second in before + after],
        "o-",
        markevery=[-1],
        linewidth=1.2,
        label=report_path.stem,
    )


def write_plot(output_path: Path, report_paths: list[Path]) -> None:
    matplotlib.rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(10, 3.6), layout="constrained")
    for index, operation in enumerate(["searches", "writes"], start=1):
        axes = figure.add_subplot(1, 2, index)
        for path in report_paths:
            plot_report(axes, path, operation)
        axes.axvline(0, color="black", linestyle=":")
        axes.set(title=operation.capitalize(), ylabel="p99 of each second, ms", yscale="log")
        axes.set(xlabel="Seconds since the fault; a dot marks full redundancy")
        _, max_ms = axes.get_ylim()
        axes.set_yticks([1, 10, 100, 1000, FAILURE_MS], ["1", "10", "100", "1,000", "failed"])
        axes.set_ylim(1, max(100, max_ms))
        axes.minorticks_off()
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
    figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    parser.add_argument("report_paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    write_plot(arguments.output_path, arguments.report_paths)


if __name__ == "__main__":
    main()
