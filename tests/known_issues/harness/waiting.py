"""Polls conditions."""

import time
from collections.abc import Callable

POLL_INTERVAL_SECONDS = 0.1


class SetupError(Exception):
    """The scenario did not reach the state that it tests."""


def poll_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """Returns whether `condition` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def wait_until(condition: Callable[[], object], timeout_seconds: float, description: str) -> None:
    """Raises `SetupError` unless `condition` becomes true within `timeout_seconds`."""
    if not poll_until(condition, timeout_seconds):
        raise SetupError(f"timeout of {timeout_seconds} s while waiting for: {description}")
