"""`migrate --update` replaces a point that a client changes between its check and its write.

A proxy delays that write. In the control, the client writes before the pass, which then refuses.
A write that the migration lock refuses is not acknowledged, and must not take effect.
"""

from __future__ import annotations

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from sample_data import COLLECTION, build_point, create_collection, upsert_points
from storage_cluster import Cluster, require_condition, run_scenario

TARGET = "/collections/copy"
PROXY_PORT = 8000


def check_change(binary: str, is_control: bool, field: str, value: object) -> list[str]:
    with Cluster(binary, 1) as cluster:
        cluster.start_nodes()
        node = cluster.nodes[0]
        node_url = f"http://127.0.0.1:{node.http_port}"
        written_points: list[object] = []
        refusals: list[object] = []

        def write_as_client() -> None:
            point = build_point(1) | {field: value}
            status, response = node.send_request("PUT", f"{TARGET}/points", {"points": [point]})
            if status == 400 and "--unlock" in str(response) and not is_control:
                refusals.append(response)
                return
            require_condition(status == 200, "the client's write succeeds or meets the lock")
            written_points.append(node.get_result("GET", f"{TARGET}/points/1"))

        class Proxy(BaseHTTPRequestHandler):
            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                if self.command == "PUT" and self.path.startswith(f"{TARGET}/points"):
                    write_as_client()
                status, response = node.send_request(self.command, self.path, body or None)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(response).encode())

            do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = forward_request

        def run_migration(target_url: str, *flags: str) -> int:
            command = [binary, "migrate", "products", "--target-collection", "copy", *flags]
            command += ["--source-url", node_url, "--url", target_url]
            return subprocess.run(command, cwd=cluster.directory, check=False).returncode

        proxy = ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Proxy)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        create_collection(node, COLLECTION)
        upsert_points(node, range(3))
        require_condition(run_migration(node_url) == 0, "the first copy succeeds")
        upsert_points(node, [1], padding_bytes=1)
        if is_control:
            write_as_client()
        exit_status = run_migration(f"http://127.0.0.1:{PROXY_PORT}", "--update")
        proxy.shutdown()
        proxy.server_close()
        if refusals and not written_points:
            points = [node.get_result("GET", f"{path}/points/1") for path in (COLLECTION, TARGET)]
            is_copied = exit_status == 0 and points[0] == points[1]
            return [] if is_copied else [f"the refused {field} has disturbed the pass"]
        require_condition(bool(written_points), "the client has written")
        if node.get_result("GET", f"{TARGET}/points/1") != written_points[-1]:
            return [f"the client's {field} is reverted, and the pass exited with {exit_status}"]
        return []


def check_update(binary: str, is_control: bool) -> list[str]:
    vector = [-component for component in build_point(1)["vector"]]
    violations = check_change(binary, is_control, "payload", {"writer": "client"})
    return violations + check_change(binary, is_control, "vector", vector)


if __name__ == "__main__":
    run_scenario(check_update, __doc__)
