"""Fixtures: headless Chromium, and a cluster of three nodes."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from dev_cluster import TIMEOUT_SECONDS, DevCluster
from playwright.sync_api import Browser, Page, expect, sync_playwright

CHROMIUM_FLAGS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
]

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(name="browser", scope="session")
def launch_browser() -> Iterator[Browser]:
    path = shutil.which(os.environ.get("CHROMIUM_BINARY", "chromium"))
    assert path, "cannot find the browser; install chromium or set CHROMIUM_BINARY"
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=path, args=CHROMIUM_FLAGS) as browser,
    ):
        yield browser


@pytest.fixture(name="page")
def open_page(browser: Browser) -> Iterator[Page]:
    """Fails the test after an uncaught exception or a content security policy violation."""
    errors = []
    with browser.new_page(viewport={"width": 1440, "height": 900}) as page:
        page.set_default_timeout(TIMEOUT_SECONDS * 1000)
        page.on("pageerror", lambda error: errors.append(error))
        page.expose_function("reportViolation", lambda directive: errors.append(directive))
        page.add_init_script(
            "addEventListener('securitypolicyviolation',"
            " (event) => reportViolation(event.effectiveDirective))"
        )
        yield page
    assert errors == []


@pytest.fixture(name="cluster")
def run_cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[DevCluster]:
    """An indirect parameter is the list of arguments for `liveshard serve`."""
    cluster = DevCluster(tmp_path / "cluster", *getattr(request, "param", []))
    cluster.start_nodes()
    yield cluster
    cluster.stop_nodes()
