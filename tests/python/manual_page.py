"""Runs the commands of one page of the manual."""

import os
import re
import subprocess
from pathlib import Path

from dev_cluster import BINARY_PATH, REPOSITORY_ROOT, TIMEOUT_SECONDS

COMMAND_PATTERN = re.compile(r"(target/release/)?liveshard |curl |openssl ")


class ManualPage:
    def __init__(self, path: str, working_directory: Path) -> None:
        self.text = (REPOSITORY_ROOT / path).read_text()
        self.working_directory = working_directory
        self.environment = {"PATH": f"{BINARY_PATH.parent}:{os.environ['PATH']}"}
        # Maps the page's example addresses, paths and names to those of the test.
        self.replacements: dict[str, str] = {}
        self.executed_commands: set[str] = set()
        # An indented line continues a command.
        lines = re.split(r"\n(?! )", "".join(self.list_blocks("sh")))
        lines += re.findall(r"`([^`\n]+)`", self.text)
        self.commands = [
            line.split(" #")[0].strip() for line in lines if COMMAND_PATTERN.match(line)
        ]

    def list_blocks(self, language: str) -> list[str]:
        return re.findall(f"```{language}\n(.*?)```", self.text, re.DOTALL)

    def replace_examples(self, text: str) -> str:
        for example, value in self.replacements.items():
            text = text.replace(example, value)
        assert not re.search(r":633[345]\b", text), f"{text} would use a default port"
        return text

    def start_command(self, prefix: str, **options: object) -> subprocess.Popen:
        """Starts the shortest command of the page that begins with `prefix`."""
        matches = [command for command in self.commands if command.startswith(prefix)]
        assert matches, f"the page has no command that begins with {prefix}"
        command = min(matches, key=len)
        self.executed_commands.add(command)
        defaults = {"cwd": self.working_directory, "stdout": subprocess.PIPE, "text": True}
        arguments = ["bash", "-c", f"exec {self.replace_examples(command)}"]
        return subprocess.Popen(arguments, env=self.environment, **defaults | options)

    def run_command(self, prefix: str, expected_status: int = 0) -> str:
        with self.start_command(prefix) as process:
            try:
                output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
            finally:
                process.kill()
        assert process.returncode == expected_status, f"{prefix}: {output}"
        assert not prefix.startswith("curl") or '"status":"ok"' in output, f"{prefix}: {output}"
        return output

    def assert_all_commands_ran(self) -> None:
        """The name of a command, such as `liveshard backup`, is a prefix of one that ran."""
        for command in self.commands:
            assert any(other.startswith(command) for other in self.executed_commands), command
