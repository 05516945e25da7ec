"""The layout of an unpacked fixture of the stored formats."""

import tarfile
from collections.abc import Callable
from pathlib import Path

import httpx
from dev_cluster import ARCHIVED_BASE_PORTS, BINARY_PATH, REPOSITORY_ROOT, DevCluster

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests/formats"


class FormatFixture:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.store_directory = directory / "backups"
        self.archive_path = directory / "products.snapshot"
        self.migration_state_path = directory / "liveshard-migrate.json"
        self.expectations_path = directory / "expected.json"
        self.cluster = DevCluster(directory / "cluster", f"--backup-store={self.store_directory}")

    def build_migration_command(self) -> list[str]:
        url = self.cluster.get_url(0)
        return [
            str(BINARY_PATH),
            "migrate",
            "events",
            "--target-collection=migrated",
            "--batch-size=1",
            f"--source-url={url}",
            f"--url={url}",
            f"--state-file={self.migration_state_path}",
        ]

    def save_collection(self, http: httpx.Client, name: str) -> None:
        """Creates a snapshot, its archive and a backup."""
        path = f"/collections/{name}"
        snapshot = http.post(f"{path}/snapshots").raise_for_status().json()["result"]
        response = http.get(f"{path}/snapshots/{snapshot['name']}").raise_for_status()
        self.archive_path.write_bytes(response.content)
        http.post(f"{path}/backups").raise_for_status()

    def fill_directory(self, fill_cluster: Callable[["FormatFixture"], None]) -> None:
        self.cluster.base_port = ARCHIVED_BASE_PORTS[0]
        self.cluster.start_nodes()
        try:
            fill_cluster(self)
        finally:
            self.cluster.kill_nodes()
        for path in [*self.cluster.data_directory.glob("*.log"), *self.directory.glob(".tmp*")]:
            path.unlink()

    def write_archive(self, output_path: Path) -> None:
        with tarfile.open(output_path, "x:xz", preset=9) as archive:
            archive.add(self.directory, ".")
