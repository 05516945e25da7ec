"""Runs the scripts that show the open bugs, as expected failures, and those of `fixed_bugs.toml`.
Requires root and cgroup v1.

LIVESHARD_BINARY names a release build, and LIVESHARD_0_3_0_BINARY and LIVESHARD_0_4_0_BINARY
those releases.
"""

import os
import queue
import subprocess
import sys
import tempfile
import time
import tomllib
import warnings
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness.scenario import ExitStatus

DIRECTORY = Path(__file__).absolute().parent
SCRIPT_NAMES_BY_TITLE = tomllib.loads((DIRECTORY / "open_bugs.toml").read_text())
SCRIPT_NAMES = [name for names in SCRIPT_NAMES_BY_TITLE.values() for name in names]
FIXED_SCRIPT_NAMES, DETERMINISTIC_SCRIPT_NAMES = (
    tomllib.loads((DIRECTORY / name).read_text())["scripts"]
    for name in ["fixed_bugs.toml", "deterministic_scripts.toml"]
)
# A node's thread count grows with its CPUs, and unpinned clusters can exhaust `pid_max`.
CPUS_PER_SCRIPT = 4
JOB_COUNT = max(len(os.sched_getaffinity(0)) // 2, 1)
TIMEOUT_SECONDS = 600
MAX_SETUP_ATTEMPT_COUNT = 3


@dataclass
class ScriptResult:
    exit_status: int
    last_line: str

    def has_verdict(self) -> bool:
        return self.exit_status in (ExitStatus.BUG_ABSENT, ExitStatus.BUG_SHOWN)


def run_script(name: str, cpu_ids: list[int]) -> ScriptResult:
    # SIGINT lets the script remove its mounts and cgroups.
    command = ["timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_SECONDS)]
    command += ["taskset", "--cpu-list", ",".join(map(str, cpu_ids))]
    command += [sys.executable, "-B", "-m", name.replace("/", ".")]
    command += ["--binary", os.path.abspath(os.environ["LIVESHARD_BINARY"])]
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        start_time = time.monotonic()
        exit_status = subprocess.call(
            command, cwd=DIRECTORY, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
        print(f"{name} exited with {exit_status} after {time.monotonic() - start_time:.0f} s")
        log.seek(0)
        return ScriptResult(exit_status, log.read().strip().rpartition("\n")[2])


def run_script_until_triggered(name: str, cpu_ids: list[int]) -> ScriptResult:
    """Repeats a setup that missed the race that it needs. A verdict or a timeout is final."""
    for _ in range(1 if name in DETERMINISTIC_SCRIPT_NAMES else MAX_SETUP_ATTEMPT_COUNT):
        result = run_script(name, cpu_ids)
        if result.exit_status != ExitStatus.SETUP_FAILED:
            break
        warnings.warn(f"the setup of {name} failed: {result.last_line}", stacklevel=1)
    return result


@pytest.fixture(name="results", scope="module")
def run_selected_scripts(request: pytest.FixtureRequest) -> dict[str, ScriptResult]:
    """The scripts mostly wait, so their CPU sets overlap."""
    cpu_ids = sorted(os.sched_getaffinity(0))
    free_cpu_sets: queue.Queue[list[int]] = queue.Queue()
    for job_index in range(JOB_COUNT):
        index = job_index * len(cpu_ids) // JOB_COUNT
        free_cpu_sets.put((cpu_ids[index:] + cpu_ids[:index])[:CPUS_PER_SCRIPT])

    def run_job(name: str) -> ScriptResult:
        cpu_set = free_cpu_sets.get()
        try:
            return run_script_until_triggered(name, cpu_set)
        finally:
            free_cpu_sets.put(cpu_set)

    items = [item for item in request.session.items if isinstance(item, pytest.Function)]
    names = [
        str(item.callspec.params["script_name"])
        for item in items
        if "script_name" in item.fixturenames
    ]
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        return dict(zip(names, executor.map(run_job, names), strict=True))


def mark_expected_failure(name: str) -> object:
    """A race does not show in every run, so only a deterministic script must fail."""
    is_strict = name in DETERMINISTIC_SCRIPT_NAMES
    mark = pytest.mark.xfail(raises=AssertionError, strict=is_strict, reason="known issue")
    return pytest.param(name, marks=mark)


@pytest.mark.parametrize(
    "script_name",
    [mark_expected_failure(name) for name in SCRIPT_NAMES] + FIXED_SCRIPT_NAMES,
)
def test_bug_is_absent(results: dict[str, ScriptResult], script_name: str) -> None:
    result = results[script_name]
    if not result.has_verdict():
        pytest.fail(f"{script_name} timed out or could not run: {result}")
    assert result.exit_status == ExitStatus.BUG_ABSENT, result.last_line


def test_manual_describes_each_bug() -> None:
    paths = [DIRECTORY.parents[1] / name for name in ["README.md", "docs/known-issues.md"]]
    text = "".join(path.read_text() for path in paths)
    assert [title for title in SCRIPT_NAMES_BY_TITLE if f"**{title}.**" not in text] == []


def test_each_script_exists() -> None:
    names = SCRIPT_NAMES + FIXED_SCRIPT_NAMES + DETERMINISTIC_SCRIPT_NAMES
    assert [name for name in names if not (DIRECTORY / f"{name}.py").exists()] == []
