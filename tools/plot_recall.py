#!/usr/bin/env python3
"""Plot recall against searches per CPU-second from `liveshard-bench steady` reports.

Each report needs the mix `effort-sweep`. The plot has one panel per dimension.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

Report = dict[str, Any]

COLORS = {"liveshard": "tab:blue", "qdrant": "tab:red"}


def plot_report(axes: Axes, report: Report) -> None:
    system = report["options"]["deployment"]["system"]
    shard_count = report["options"]["collection"]["shard_count"]
    windows = [window for window in report["windows"] if window["mix"] == "effort-sweep"]
    axes.plot(
        [window["recall"]["mean"] for window in windows],
        [window["server_cost"]["searches_per_cpu_second"] for window in windows],
        "o--" if shard_count == 1 else "o-",
        color=COLORS[system],
        label=f"{system}, shards: {shard_count}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    parser.add_argument("report_paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.report_paths]
    dimensions = sorted({report["dimension"] for report in reports})
    matplotlib.rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(5 * len(dimensions), 4), layout="constrained")
    for index, dimension in enumerate(dimensions, start=1):
        axes = figure.add_subplot(1, len(dimensions), index)
        for report in reports:
            if report["dimension"] == dimension:
                plot_report(axes, report)
        axes.set(title=f"{dimension} dimensions", xlabel="Recall", xlim=(0.85, 1.002))
        axes.set(ylabel="Searches per CPU-second", yscale="log")
        axes.grid(which="both", alpha=0.3)
        axes.legend()
    figure.savefig(arguments.output_path)


if __name__ == "__main__":
    main()
