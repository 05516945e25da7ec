#!/usr/bin/env python3
"""Kill a node of Qdrant and of liveshard in alternating runs, and plot and tabulate the results.

The first run measures Qdrant's capacity, which sets the load of all runs. Requires root.
"""

import argparse
import json
import sys
from pathlib import Path

from measure_rebuilds import print_table, run_scenario
from plot_rebuilds import write_plot

RUN_COUNT = 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("qdrant_path", type=Path, help="Qdrant's server binary")
    parser.add_argument("dataset_directory", type=Path, help="written by build_embeddings.py")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    arguments = parser.parse_args()
    output_directory: Path = arguments.output_directory
    if output_directory.exists():
        parser.error(f"{output_directory} exists")
    output_directory.mkdir(parents=True)
    common_arguments = [f"--dataset={arguments.dataset_directory}"]
    common_arguments += ["--cpus-per-node=2", "--rebuild-delay=5s"]
    arguments_by_system = {
        "qdrant": ["--system=qdrant", f"--binary={arguments.qdrant_path}", "--target-recall=0.95"],
        "liveshard": [],
    }
    for run_index in range(RUN_COUNT):
        for system, system_arguments in arguments_by_system.items():
            # A run with wrong answers still has a report, which counts them.
            run_scenario(system, output_directory, common_arguments + system_arguments)
            report = (output_directory / f"{system}.{run_index}.json").read_text()
            if not report:
                sys.exit(1)
            common_arguments.append(f"--search-rate={json.loads(report)['searches_per_second']}")
    write_plot(output_directory / "rebuild-p99.svg", sorted(output_directory.glob("*.json")))
    print_table(output_directory)


if __name__ == "__main__":
    main()
