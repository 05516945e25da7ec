"""`migrate --update` replaces a point that a client changes between its check and its write.

A proxy delays that write. In the control, the client writes before the pass, which then refuses.
A write that the migration lock refuses is not acknowledged, and must not take effect.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Cluster, run_scenario

from .sample_data import COLLECTION, build_point, create_collection, run_migration

TARGET = "/collections/copy"
PROXY_PORT = 8000


def check_change(cluster: Cluster, is_control: bool, field: str, value: object) -> str | None:
    (node,) = cluster.start_nodes(1)
    written_points: list[object] = []
    refusals: list[object] = []

    def write_as_client() -> None:
        point = build_point(1) | {field: value}
        status, response = node.send_request("PUT", f"{TARGET}/points", {"points": [point]})
        if status == 400 and "--unlock" in str(response) and not is_control:
            refusals.append(response)
            return
        assert status == 200, "the client's write succeeds or meets the lock"
        written_points.append(node.fetch_result("GET", f"{TARGET}/points/1"))

    class Proxy(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if self.command == "PUT" and self.path.startswith(f"{TARGET}/points"):
                write_as_client()
            status, response = node.send_request(
                self.command, self.path, json.loads(body or "null")
            )
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())

        do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = forward_request

    proxy = ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    create_collection(node)
    node.upsert_points("products", [build_point(point_id) for point_id in range(3)])
    assert run_migration(node, node.url) == 0, "the first copy succeeds"
    node.upsert_points("products", [build_point(1, padding_bytes=1)])
    if is_control:
        write_as_client()
    exit_status = run_migration(node, f"http://127.0.0.1:{PROXY_PORT}", "--update")
    proxy.shutdown()
    proxy.server_close()
    if refusals and not written_points:
        points = [node.fetch_result("GET", f"{path}/points/1") for path in (COLLECTION, TARGET)]
        is_copied = exit_status == 0 and points[0] == points[1]
        return None if is_copied else f"the refused {field} has disturbed the pass"
    assert written_points, "the client has written"
    if node.fetch_result("GET", f"{TARGET}/points/1") != written_points[-1]:
        return f"the client's {field} is reverted, and the pass exited with {exit_status}"
    return None


def check_update(cluster: Cluster, is_control: bool) -> str | None:
    vector = [-component for component in build_point(1)["vector"]]
    violations = []
    for field, value in [("payload", {"writer": "client"}), ("vector", vector)]:
        violations.append(check_change(cluster, is_control, field, value))
        cluster.stop_nodes()
    return "; ".join(filter(None, violations)) or None


if __name__ == "__main__":
    run_scenario(check_update)
