"""Signs the JWTs of a cluster that runs with `JWT_SECRET`."""

import base64
import hmac
import json

JWT_SECRET = "secret"


def create_token(**claims: object) -> str:
    def encode_part(content: bytes) -> bytes:
        return base64.urlsafe_b64encode(content).rstrip(b"=")

    header = {"alg": "HS256", "typ": "JWT"}
    message = b".".join(encode_part(json.dumps(part).encode()) for part in [header, claims])
    signature = hmac.digest(JWT_SECRET.encode(), message, "sha256")
    return (message + b"." + encode_part(signature)).decode()
