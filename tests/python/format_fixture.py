"""The layout of an unpacked fixture of the stored formats."""

from pathlib import Path

from dev_cluster import BINARY_PATH, REPOSITORY_ROOT, DevCluster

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
