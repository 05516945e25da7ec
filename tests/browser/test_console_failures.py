"""The console shows failures as failures, and gaps where it has no data."""

import itertools
import re

import pytest
from dev_cluster import DevCluster
from generated_cluster import generate_overview
from playwright.sync_api import Page, expect


def serve_metrics(page: Page, outcome: str) -> None:
    """Each scrape adds 100 fast searches."""
    counts = itertools.count(0, 100)

    def format_metrics(count: int) -> str:
        bucket = 'liveshard_request_duration_seconds_bucket{operation="search"'
        lines = [f'{bucket},le="{bound}"}} {count}' for bound in ("0.001", "+Inf")]
        lines.append(f'liveshard_requests_total{{operation="search",outcome="{outcome}"}} {count}')
        return "\n".join(lines)

    page.route("**/metrics", lambda route: route.fulfill(body=format_metrics(next(counts))))


@pytest.mark.parametrize("outcome", ["server_error", "cancelled"])
def test_failed_requests_are_not_shown_as_fast(
    cluster: DevCluster, page: Page, outcome: str
) -> None:
    serve_metrics(page, outcome)
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("span.p50").first).to_have_text("p50 failed")
    expect(page.locator("#latency span.warning")).to_contain_text("failures/s")
    expect(page.locator("path.p50").first).to_have_attribute("d", "")
    expect(page.locator("path.failures").first).to_have_attribute("d", re.compile("^M"))


def test_chart_has_a_gap_while_the_node_is_silent(cluster: DevCluster, page: Page) -> None:
    serve_metrics(page, "ok")
    page.goto(f"{cluster.get_url(0)}/console")
    line = page.locator("path.p50").first
    expect(line).to_have_attribute("d", re.compile("L"))
    held_routes = []
    page.route("**/metrics", lambda route: held_routes.append(route), times=1)
    # The request's own timeout has another message.
    expect(page.get_by_role("alert")).to_contain_text("No update")
    expect(page.locator("#dashboard")).to_have_class("stale")
    while not held_routes:
        page.wait_for_timeout(100)
    held_routes[0].fallback()
    expect(line).to_have_attribute("d", re.compile("L.*M"))
    expect(page.get_by_role("alert")).to_be_hidden()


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
    overview |= {
        "cluster_conflicts": ["Another cluster has joined."],
        "critical_racks": ["rack-6"],
        "disk_waits": [{"waiting_peer_ids": [7], "advice": "Start peer 9.", "remedy": remedy}],
        "majority_loss": {"unreachable_peer_ids": [8], "advice": "Start peer 8.", "remedy": None},
    }
    overview["shards"][0] |= {"health": "unavailable", "size_bytes": 0}
    page.route("**/cluster/overview", lambda route: route.fulfill(json={"result": overview}))
    page.goto(f"{cluster.get_url(0)}/console")
    for peer_id, state in enumerate(changes_by_state, 1):
        expect(page.locator(f"#peer-{peer_id} small")).to_have_text(state)
    for text in ["Another cluster", "rack-6", "Start peer 9.", "Start peer 8.", *remedy.values()]:
        expect(page.locator("#problems")).to_contain_text(text)
    expect(page.locator("#shards h3")).to_contain_text("at least")


def test_events_keep_the_combining_marks_of_names(cluster: DevCluster, page: Page) -> None:
    name = "मेरा-संग्रह"
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#summary")).to_contain_text("3 of 3")
    cluster.connect_client(0, "rest").create_collection(name, {})
    expect(page.locator("#events")).to_contain_text(name)


def test_fast_failures_do_not_lower_the_median(cluster: DevCluster, page: Page) -> None:
    scrape_indexes = itertools.count()

    def format_metrics(index: int) -> str:
        bucket = 'liveshard_request_duration_seconds_bucket{operation="search"'
        counts = {"0.001": 40, "0.007": 40, "0.013": 100, "+Inf": 100}
        lines = [f'{bucket},le="{bound}"}} {index * count}' for bound, count in counts.items()]
        failures = 'liveshard_requests_total{operation="search",outcome="refused"}'
        return "\n".join([*lines, f"{failures} {index * 40}"])

    page.route("**/metrics", lambda route: route.fulfill(body=format_metrics(next(scrape_indexes))))
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("span.p50").first).to_have_text("p50 12 ms")
