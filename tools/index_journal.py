"""Writes the index in `journal/README.md`. With `--check`, fails if that index is outdated."""

import argparse
import itertools
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
INDEX_PATH = JOURNAL_DIRECTORY / "README.md"
MARKER = "<!-- tools/index_journal.py writes the rest of this file. -->\n"


def format_index() -> str:
    paths = [path for path in JOURNAL_DIRECTORY.rglob("*.md") if path.name != INDEX_PATH.name]
    entries = [path.relative_to(JOURNAL_DIRECTORY) for path in paths]
    entries.sort(key=lambda entry: (entry.parts[0] != "decisions", entry))
    lines = []
    for directory, group in itertools.groupby(entries, lambda entry: entry.parent):
        lines.append(f"\n## {directory}\n")
        for entry in group:
            if not directory.name:
                sys.exit(f"journal/{entry} must be in a subdirectory")
            title = (JOURNAL_DIRECTORY / entry).read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{title}]({entry})")
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    actual = INDEX_PATH.read_text()
    expected = actual.partition(MARKER)[0] + MARKER + format_index()
    if not parser.parse_args().check:
        INDEX_PATH.write_text(expected)
    elif actual != expected:
        sys.exit("journal/README.md is outdated; run tools/index_journal.py")


if __name__ == "__main__":
    main()
