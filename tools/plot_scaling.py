#!/usr/bin/env python3
"""Plot CPU time per search and index memory against the number of points.

The input is the CSV of the example `measure_scaling`, with any rows of `measure_hnsw.py` appended.
"""

import argparse
import csv
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

Row = dict[str, str]


def plot_column(axes: Axes, rows: list[Row], column: str, divisor: float, style: str) -> None:
    """Draws the median of each size, and the range of its repetitions."""
    values_by_count = defaultdict(list)
    for row in rows:
        values_by_count[int(row["vector_count"])].append(float(row[column]) / divisor)
    counts, values = zip(*sorted(values_by_count.items()), strict=True)
    label = "{system}, {dimension}-d, shards: {shard_count}".format(**rows[0])
    [line] = axes.plot(counts, list(map(statistics.median, values)), style, label=label)
    axes.vlines(counts, list(map(min, values)), list(map(max, values)), color=line.get_color())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    parser.add_argument("csv_path", type=Path)
    arguments = parser.parse_args()
    series = defaultdict(list)
    for row in csv.DictReader(arguments.csv_path.read_text().splitlines()):
        series[(row["system"], row["dimension"]), row["shard_count"]].append(row)
    indexes = list(dict.fromkeys(index for index, _ in series))
    matplotlib.rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(10, 4.5), layout="constrained")
    cpu_axes, memory_axes = figure.subplots(1, 2)
    for (index, shard_count), rows in series.items():
        style = f"C{indexes.index(index)}.{'--' if shard_count == '1' else '-'}"
        plot_column(cpu_axes, rows, "cpu_us", 1, style)
        plot_column(memory_axes, rows, "index_bytes", 1e6, style)
    for axes, label in [(cpu_axes, "CPU µs per search"), (memory_axes, "Index MB")]:
        axes.set(xlabel="Points", xscale="log", ylabel=label, yscale="log")
        axes.grid(alpha=0.3)
    figure.legend(handles=cpu_axes.lines, loc="outside lower center", ncols=len(indexes))
    figure.savefig(arguments.output_path, metadata={"Date": None})


if __name__ == "__main__":
    main()
