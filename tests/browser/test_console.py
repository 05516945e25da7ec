"""The web console in Chromium. The tests leave screenshots under pytest's `--basetemp`."""

import functools
import os
import re
import signal
import threading
from collections.abc import Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from dev_cluster import DevCluster
from generated_cluster import NODE_COUNT, RACK_COUNT, SHARD_COUNT, generate_overview
from playwright.sync_api import Page, expect
from tokens import JWT_SECRET, create_token

MARKUP = "<img src=x>&amp;\"'"
COLLECTION_PARAMETERS = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 6}


@pytest.fixture(name="other_origin")
def serve_other_origin(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    handler = functools.partial(SimpleHTTPRequestHandler, directory=tmp_path_factory.mktemp("site"))
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def create_collection(page: Page, cluster: DevCluster) -> str:
    """Returns the URL of a new collection that contains point 1."""
    url = f"{cluster.get_url(0)}/collections/products"
    assert page.request.put(url, data=COLLECTION_PARAMETERS).ok
    assert page.request.put(f"{url}/points", data={"points": [{"id": 1, "vector": [1, 0]}]}).ok
    return url


def test_live_cluster_and_node_failures(cluster: DevCluster, page: Page, tmp_path: Path) -> None:
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#summary")).to_contain_text("3 of 3")
    url = create_collection(page, cluster)
    assert page.request.post(f"{url}/points/query", data={"query": [1, 1]}).ok
    expect(page.locator("#shards .healthy")).to_have_count(6)
    expect(page.locator("#events")).to_contain_text('collection "products" was created')
    expect(page.locator("#latency > div").first).to_contain_text(re.compile(r"peak p99 [\d.]+ ms"))

    os.kill(cluster.node_pids[2], signal.SIGKILL)
    expect(page.locator("#racks .unreachable")).to_have_count(1)
    expect(page.locator("#shards .degraded")).to_have_count(6)
    expect(page.locator("#events")).to_contain_text("is unreachable")
    page.screenshot(path=tmp_path / "3-nodes.png", full_page=True)

    os.kill(cluster.node_pids[0], signal.SIGKILL)
    expect(page.get_by_role("alert")).to_contain_text("Cannot update")
    expect(page.locator("#dashboard")).to_have_class("stale")
    assert all(url.startswith(f"{cluster.get_url(0)}/") for url in requested_urls)


@pytest.mark.parametrize(
    "cluster", [["--api-key=writer", "--read-only-api-key=reader"]], indirect=True
)
def test_sign_in_with_the_read_only_key(cluster: DevCluster, page: Page) -> None:
    page.goto(f"{cluster.get_url(0)}/console")
    key_input = page.get_by_label("API key")
    key_input.fill("wrong")
    key_input.press("Enter")
    expect(page.get_by_role("alert")).to_have_text("Invalid API key.")
    key_input.fill("reader")
    key_input.press("Enter")
    expect(page.locator("#summary")).to_contain_text("3 of 3")
    page.reload()
    expect(page.locator("#summary")).to_contain_text("3 of 3")
    assert "reader" not in f"{page.url} {page.context.storage_state()}"
    page.get_by_role("button", name="Sign out").click()
    expect(key_input).to_be_visible()
    expect(page.locator("#dashboard")).to_be_hidden()


@pytest.mark.parametrize(
    "cluster", [["--api-key=writer", f"--jwt-secret={JWT_SECRET}"]], indirect=True
)
def test_token_for_one_collection_is_refused(cluster: DevCluster, page: Page) -> None:
    page.goto(f"{cluster.get_url(0)}/console")
    key_input = page.get_by_label("API key")
    key_input.fill(create_token(access=[{"collection": "products", "access": "rw"}]))
    key_input.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("Forbidden")
    key_input.fill("writer")
    key_input.press("Enter")
    expect(page.locator("#summary")).to_contain_text("3 of 3")


def test_large_cluster(cluster: DevCluster, page: Page, tmp_path: Path) -> None:
    overview = generate_overview("products")
    page.route("**/cluster/overview", lambda route: route.fulfill(json={"result": overview}))
    page.goto(f"{cluster.get_url(0)}/console")
    expect(page.locator("#racks h3")).to_have_count(RACK_COUNT)
    expect(page.locator("#racks .tile")).to_have_count(NODE_COUNT)
    expect(page.locator("#shards .tile")).to_have_count(SHARD_COUNT)
    expect(page.locator("#summary")).to_contain_text("Map version4711")
    expect(page.locator("#transfers tr").nth(1)).to_contain_text("running25% of 3 GiB")
    for width, color_scheme in [(390, "dark"), (1440, "light")]:
        page.set_viewport_size({"width": width, "height": 900})
        page.emulate_media(color_scheme=color_scheme)
        assert page.evaluate("document.documentElement.scrollWidth") == width
        for table in page.locator("#transfers, #events").all():
            assert table.evaluate("(table) => table.scrollWidth <= table.clientWidth")
        page.screenshot(path=tmp_path / f"120-nodes-{width}.png", full_page=True)

    page.locator("#peer-4").click()
    replica_count = overview["nodes"][3]["replica_count"]
    expect(page.locator("#shards .tile")).to_have_count(replica_count)
    expect(page.locator("#transfers progress")).to_have_count(replica_count)


def test_names_stay_text(cluster: DevCluster, page: Page) -> None:
    overview = generate_overview(MARKUP)
    overview["nodes"][0] |= {"rack": MARKUP, "peer_address": MARKUP}
    overview["placement_problems"] = [{"collection_name": MARKUP, "shard_id": 0, "reason": MARKUP}]
    remedy = {"command": MARKUP, "risk": MARKUP}
    overview["warnings"] = [{"label": "", "message": MARKUP, "advice": MARKUP, "remedy": remedy}]
    event = {"time": "2027-01-01T00:00:00Z", "map_version": 1, "level": "info", "message": MARKUP}
    page.route("**/cluster/overview", lambda route: route.fulfill(json={"result": overview}))
    page.route("**/cluster/events", lambda route: route.fulfill(json={"result": [event]}))
    page.goto(f"{cluster.get_url(0)}/console")
    page.locator("#peer-1").click()
    for element_id in ["racks", "selection", "shards", "problems", "transfers", "events"]:
        expect(page.locator(f"#{element_id}")).to_contain_text(MARKUP)
    expect(page.locator("main img")).to_have_count(0)


def test_page_of_another_origin_cannot_use_the_server(
    cluster: DevCluster, other_origin: str, page: Page
) -> None:
    url = create_collection(page, cluster)

    def request_deletion() -> int:
        # A `no-cors` request has no preflight, so only the server can refuse it.
        with page.expect_response(f"{url}/points/delete") as response:
            options = {"method": "POST", "mode": "no-cors", "body": '{"points": [1]}'}
            page.evaluate(
                "([url, options]) => { fetch(url, options); }", [f"{url}/points/delete", options]
            )
        return response.value.status

    page.goto(other_origin)
    assert request_deletion() == 403
    assert page.request.get(f"{url}/points/1").status == 200
    assert page.evaluate("(url) => fetch(url).then(() => true, () => false)", url) is False
    with page.expect_console_message(lambda message: "frame-ancestors" in message.text):
        page.set_content(f'<iframe src="{cluster.get_url(0)}/console/"></iframe>')

    page.goto(f"{cluster.get_url(0)}/console")
    assert request_deletion() == 200
    assert page.request.get(f"{url}/points/1").status == 404
