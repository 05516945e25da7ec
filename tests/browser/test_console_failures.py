"""The console shows failures as failures, and gaps where it has no data."""

import itertools
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from dev_cluster import DevCluster, wait_until
from generated_cluster import SHARD_BYTES, generate_overview
from playwright.sync_api import Page, Route, expect


def serve_history(page: Page, times: list[int], **fields: float | None) -> None:
    """Each interval has 100 fast searches, unless `fields` says otherwise."""
    point = {"request_count": 100, "failure_count": 0, "p50_seconds": 0.01, "p99_seconds": 0.059}
    searches = [point | fields | {"time": time} for time in times]
    history = {"interval_seconds": 5, "operations": {"search": searches, "read": [], "write": []}}
    page.route("**/cluster/history", lambda route: route.fulfill(json={"result": history}))


def test_failed_requests_are_not_shown_as_fast(cluster: DevCluster, page: Page) -> None:
    serve_history(page, [5, 10], failure_count=100, p50_seconds=None, p99_seconds=None)
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("span.p50").first).to_have_text("p50 failed")
    expect(page.locator("#latency span.warning")).to_contain_text("failures/s")
    expect(page.locator("path.p50").first).to_have_attribute("d", "")
    expect(page.locator("path.failures").first).to_have_attribute("d", re.compile("^M"))


def test_chart_has_axes_and_a_gap_where_no_node_ran(cluster: DevCluster, page: Page) -> None:
    serve_history(page, [5, 10, 25, 30])
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("path.p50").first).to_have_attribute(
        "d", re.compile("^M[^M]*L[^M]*M[^M]*L")
    )
    expect(page.locator("span.p99").first).to_have_text("p99 59 ms")
    expect(page.locator(".y-axis").first.locator("span")).to_have_text(["60 ms", "30 ms", "0"])
    expect(page.locator("#impact")).to_contain_text("None of 400 requests")


def test_page_is_stale_while_the_node_is_silent(cluster: DevCluster, page: Page) -> None:
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#summary")).to_contain_text("3 of 3")
    held_routes = []
    page.route("**/cluster/history", lambda route: held_routes.append(route), times=1)
    # The request's own timeout has another message.
    expect(page.get_by_role("alert")).to_contain_text("No update")
    expect(page.locator("#dashboard")).to_have_class("stale")
    while not held_routes:
        page.wait_for_timeout(100)
    held_routes[0].fallback()
    expect(page.get_by_role("alert")).to_be_hidden()


@pytest.mark.parametrize("cluster", [["--rebuild-delay=1h"]], indirect=True)
def test_page_opened_after_an_outage_shows_the_failures_on_a_dead_node(
    cluster: DevCluster, page: Page, tmp_path: Path
) -> None:
    url = f"{cluster.get_url(1)}/collections/products"
    parameters = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 3}

    def list_holder_ids() -> set[int]:
        overview = page.request.get(f"{cluster.get_url(1)}/cluster/overview").json()["result"]
        return {peer_id for shard in overview["shards"] for peer_id in shard["peer_ids"]}

    assert page.request.put(url, data=parameters | {"replication_factor": 1}).ok
    wait_until(lambda: len(list_holder_ids()) == 3)
    assert page.request.post(f"{url}/points/query", data={"query": [1, 1]}).ok
    os.kill(cluster.node_pids[2], signal.SIGKILL)
    assert not page.request.post(f"{url}/points/query?timeout=1", data={"query": [1, 1]}).ok

    def count_failures() -> int:
        history = page.request.get(f"{cluster.get_url(0)}/cluster/history").json()["result"]
        return sum(point["failure_count"] for point in history["operations"]["search"])

    wait_until(lambda: count_failures() > 0)
    os.kill(cluster.node_pids[1], signal.SIGKILL)

    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#impact")).to_contain_text(re.compile("^1 of 2 requests .* failed"))
    expect(page.locator("path.failures").first).to_have_attribute("d", re.compile("^M"))
    marks = page.locator("#latency > div").first.locator(".fault")
    expect(marks.filter(has_text="is unreachable")).not_to_have_count(0)
    expect(page.locator("#events")).to_contain_text('"products" has an unavailable shard')
    expect(page.locator("#progress")).to_contain_text(
        re.compile(r"rebuild delay .* ends in \d\d min")
    )
    expect(page.locator("#problems")).to_contain_text("Quorum: lost without peers")
    page.screenshot(path=tmp_path / "after-outage.png", full_page=True)


def test_time_left_includes_the_waiting_copies(cluster: DevCluster, page: Page) -> None:
    overview = generate_overview("products")
    overview["transfers"] = overview["transfers"][:1]
    overview["shards"][0]["waiting_copy_count"] = 2
    staged_byte_counts = itertools.count(0, SHARD_BYTES // 10_000)

    def serve_overview(route: Route) -> None:
        overview["transfers"][0]["staged_bytes"] = next(staged_byte_counts)
        route.fulfill(json={"result": overview})

    page.route("**/cluster/overview", serve_overview)
    page.goto(f"{cluster.get_url(0)}/console")
    pattern = r"2 transfers waiting\. 9 GiB left to copy: about [\d.]+ h at [\d.]+ KiB/s"
    expect(page.locator("#progress")).to_contain_text(re.compile(pattern))


def test_time_left_counts_short_transfers_but_no_delay(cluster: DevCluster, page: Page) -> None:
    overview = generate_overview("products") | {"transfers": []}
    copy_counts = itertools.chain([1000] * 3, itertools.count(999, -1))

    def serve_overview(route: Route) -> None:
        overview["shards"][0]["waiting_copy_count"] = next(copy_counts)
        route.fulfill(json={"result": overview})

    page.route("**/cluster/overview", serve_overview)
    # Each overview is then 2 s after the previous one, whatever the machine's load.
    page.add_init_script("let pollCount = 0; performance.now = () => 2000 * pollCount++")
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#progress")).to_contain_text("about")
    assert "about 33 min at 1.5 GiB/s" in page.locator("#progress").inner_text()


def test_states_agree_with_the_commands(cluster: DevCluster, page: Page) -> None:
    overview = generate_overview("products")
    changes_by_state = {
        "unreachable, maintenance": {"is_reachable": False, "max_downtime_seconds": 60},
        "drained": {"is_draining": True, "replica_count": 0, "is_metadata_voter": False},
        "new": {"is_fill_pending": True},
        "disk hung": {"is_reachable": True, "is_disk_hung": True},
    }
    for node, changes in zip(overview["nodes"], changes_by_state.values(), strict=False):
        node |= changes
    remedy = {"command": "liveshard remove 9", "risk": "Writes can be lost."}
    warning = {"label": "Waiting", "message": "peers [7]", "advice": "Start 9.", "remedy": remedy}
    overview |= {"warnings": [warning], "outdated_peer_ids": [4, 5]}
    overview["shards"][0] |= {"health": "unavailable", "size_bytes": 0}
    page.route("**/cluster/overview", lambda route: route.fulfill(json={"result": overview}))
    page.goto(f"{cluster.get_url(0)}/console")
    for peer_id, state in enumerate(changes_by_state, 1):
        expect(page.locator(f"#peer-{peer_id} small")).to_have_text(state)
    for text in ["Waiting: peers [7]", "Start 9.", "upgrade: 4, 5", *remedy.values()]:
        expect(page.locator("#problems")).to_contain_text(text)
    expect(page.locator("#shards h3")).to_contain_text("at least")

    page.context.grant_permissions(["clipboard-read"])
    page.get_by_role("button", name="Copy").click()
    expected_command = f"{remedy['command']} --url {cluster.get_url(0)}"
    assert page.evaluate("navigator.clipboard.readText()") == expected_command


def test_events_keep_the_combining_marks_of_names(cluster: DevCluster, page: Page) -> None:
    name = "मेरा-संग्रह"
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#summary")).to_contain_text("3 of 3")
    cluster.connect_client(0, "rest").create_collection(name, {})
    expect(page.locator("#events")).to_contain_text(name)


def test_restarted_node_shows_its_earlier_requests(cluster: DevCluster, page: Page) -> None:
    client = cluster.connect_client(1, "rest")
    client.create_collection("products", {})
    client.count("products")
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#impact")).to_contain_text("None of 1 requests")

    process_directory = Path(f"/proc/{cluster.node_pids[1]}")
    command = (process_directory / "cmdline").read_text().split("\0")[:-1]
    os.kill(cluster.node_pids[1], signal.SIGKILL)
    expect(page.locator("#racks .unreachable")).to_have_count(1)
    with subprocess.Popen(command) as process:
        try:
            expect(page.locator("#racks .unreachable")).to_have_count(0)
            page.goto(f"{cluster.get_url(1)}/console")
            expect(page.locator("#impact")).to_contain_text("None of 1 requests")
        finally:
            process.kill()


@pytest.mark.parametrize("cluster", [["--rebuild-delay=1h"]], indirect=True)
def test_dead_node_of_three_stalls_a_split(cluster: DevCluster, page: Page) -> None:
    url = f"{cluster.get_url(0)}/collections/products"
    parameters = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}
    assert page.request.put(url, data=parameters | {"replication_factor": 3}).ok
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#shards .healthy")).to_have_count(1)
    wait_until(lambda: page.request.get(f"{cluster.get_url(2)}/readyz").ok)
    os.kill(cluster.node_pids[2], signal.SIGKILL)
    expect(page.locator("#progress")).to_contain_text("No node can take the replicas of peers")

    assert page.request.post(f"{url}/split", data={"shard_number": 2}).ok
    expect(page.locator("#progress")).to_contain_text("into 2 shards is preparing, and waits for")
    expect(page.locator("#events")).to_contain_text("into 2 shards started")
    assert page.request.delete(f"{url}/split").ok
    expect(page.locator("#events")).to_contain_text("into 2 shards was cancelled")
