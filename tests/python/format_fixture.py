"""The layout of an unpacked fixture of the stored formats."""

import shutil
import struct
import tarfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx
from dev_cluster import ARCHIVED_BASE_PORTS, BINARY_PATH, REPOSITORY_ROOT, DevCluster

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests/formats"
WAL_BLOCK_BYTES = 4096
# The checksum, the payload's size, the salt, the batch number and the first sequence.
WAL_BATCH_HEADER = struct.Struct("<IIQQQ")


def list_mirrored_batches(wal_content: bytes) -> list[slice]:
    """Returns the byte range of each batch that precedes a copy with the inverted salt."""
    ranges = []
    for start in range(WAL_BLOCK_BYTES, len(wal_content), WAL_BLOCK_BYTES):
        _, payload_bytes, salt, *position = WAL_BATCH_HEADER.unpack_from(wal_content, start)
        end = start + WAL_BATCH_HEADER.size + payload_bytes
        mirror_start = end + -end % WAL_BLOCK_BYTES
        if mirror_start < len(wal_content):
            _, *fields = WAL_BATCH_HEADER.unpack_from(wal_content, mirror_start)
            if fields == [payload_bytes, salt ^ (2**64 - 1), *position]:
                ranges.append(slice(start, end))
    return ranges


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

    def list_wal_paths(self) -> list[Path]:
        return sorted(self.cluster.data_directory.glob("*/wal/*.log"))

    @contextmanager
    def roll_back_cluster(self) -> Iterator[None]:
        """Returns all data directories to their state before the block. The store keeps its objects."""
        data_directory, image_directory = self.cluster.data_directory, self.directory / "image"
        self.cluster.kill_nodes()
        shutil.copytree(data_directory, image_directory)
        self.cluster.start_nodes()
        yield
        self.cluster.kill_nodes()
        shutil.rmtree(data_directory)
        image_directory.rename(data_directory)
        self.cluster.start_nodes()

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
