"""Runs external programs."""

import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple


class CommandResult(NamedTuple):
    exit_status: int | None
    """`None` after a timeout."""
    output: str


def run_program(*command: object, input_text: str | None = None) -> None:
    """Raises `CalledProcessError` if the program fails."""
    subprocess.run(list(map(str, command)), input=input_text, text=True, check=True)


def capture_output(
    command: Sequence[str], working_directory: Path, timeout_seconds: float
) -> CommandResult:
    try:
        result = subprocess.run(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            cwd=working_directory,
            timeout=timeout_seconds,
            check=False,
        )
    except subprocess.TimeoutExpired as error:
        return CommandResult(None, (error.output or b"").decode().strip())
    return CommandResult(result.returncode, result.stdout.decode().strip())
