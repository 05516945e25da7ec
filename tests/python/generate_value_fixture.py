"""Writes the fixture of `test_value_rules.py`. LIVESHARD_BINARY must be release 0.1.0."""

import json
import tempfile
from pathlib import Path

from dev_cluster import wait_until
from format_fixture import FormatFixture
from value_cases import CONDITIONS, FIXTURE_PATH, create_collection, post_request


def fill_cluster(fixture: FormatFixture) -> None:
    http = fixture.cluster.connect_http(0)
    create_collection(http, "indexed")
    fixture.save_collection(http, "indexed")
    # A snapshot saves a checkpoint on one replica. The others save theirs once they are idle.
    manifest_paths = list(fixture.cluster.data_directory.glob("*/replicas/*/manifest"))
    wait_until(lambda: all(b"datetime" in path.read_bytes() for path in manifest_paths))
    # This collection has no checkpoint, so a restart evaluates these filters again.
    create_collection(http, "logged")
    for index, (condition, _) in enumerate(CONDITIONS):
        for clause in ["must", "must_not"]:
            payload = {f"{clause}-{index}": True}
            post_request(
                http, "logged", "points/payload", payload=payload, filter={clause: condition}
            )
    points = post_request(http, "logged", "points/scroll", limit=100)["points"]
    fixture.expectations_path.write_text(json.dumps(points))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        new_fixture = FormatFixture(Path(directory))
        new_fixture.fill_directory(fill_cluster)
        new_fixture.write_archive(FIXTURE_PATH)
