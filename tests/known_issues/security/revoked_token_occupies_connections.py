"""Connections with a revoked JWT are not closed at `max_connections`, so a valid key gets 429.

In the control, the token has a wrong signature.
"""

import base64
import hmac
import json
import time
from http.client import HTTPConnection

from harness import Cluster, JsonValue, SetupError, run_scenario

API_KEY, JWT_SECRET = "operator-key", "signing-secret"
MAX_CONNECTION_COUNT = 8


def encode_base64(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


def sign_token(claims: JsonValue, secret: str) -> str:
    parts = [{"alg": "HS256", "typ": "JWT"}, claims]
    message = ".".join(encode_base64(json.dumps(part).encode()) for part in parts)
    return f"{message}.{encode_base64(hmac.digest(secret.encode(), message.encode(), 'sha256'))}"


def check_promise(cluster: Cluster, is_control: bool) -> str | None:
    (node,) = cluster.start_nodes(1)
    node.create_collection("users", shard_number=1)
    node.stop_process()
    node.start_process(
        f"--api-key={API_KEY}",
        f"--jwt-secret={JWT_SECRET}",
        f"--max-connections={MAX_CONNECTION_COUNT}",
    )
    node.wait_until_ready()

    def fetch_status_on_new_connection(credential: str) -> int:
        """The connection stays open."""
        connection = HTTPConnection("127.0.0.1", node.http_port, timeout=60)
        cluster.exit_stack.callback(connection.close)
        connection.request("GET", "/collections", headers={"api-key": credential})
        response = connection.getresponse()
        response.read()
        return response.status

    condition = {"collection": "users", "matches": [{"key": "id", "value": 7}]}
    claims = {"access": "r", "value_exists": condition}
    token = sign_token(claims, "other-secret" if is_control else JWT_SECRET)
    statuses = [fetch_status_on_new_connection(token) for _ in range(MAX_CONNECTION_COUNT)]
    if 200 in statuses:
        raise SetupError(f"the token is not revoked: {statuses}")
    # A node closes no anonymous connection in its first second.
    time.sleep(3)
    status = fetch_status_on_new_connection(API_KEY)
    return None if status == 200 else f"after the statuses {statuses}, the API key gets {status}"


if __name__ == "__main__":
    run_scenario(check_promise)
