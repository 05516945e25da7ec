"""Small file systems and storage faults."""

import ctypes
import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .cluster import Cluster
from .programs import run_program

MNT_DETACH = 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def mount_ext4(cluster: Cluster, directory: Path, size_mib: int) -> None:
    image_path = directory.with_suffix(".img")
    run_program("truncate", "--size", f"{size_mib}M", image_path)
    run_program("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path)
    _mount(cluster, directory, "--options=loop", image_path)
    (directory / "lost+found").rmdir()


def mount_tmpfs(cluster: Cluster, directory: Path, size_mib: int) -> None:
    _mount(cluster, directory, "--types=tmpfs", f"--options=size={size_mib}m", "tmpfs")


def _mount(cluster: Cluster, directory: Path, *arguments: object) -> None:
    run_program("mount", "--mkdir", *arguments, directory)
    cluster.exit_stack.callback(run_program, "umount", "--lazy", directory)


@contextmanager
def block_directory(path: Path) -> Iterator[None]:
    """Mounts FUSE without a server, which hangs like a hard NFS mount whose server is down."""
    libc = ctypes.CDLL(None, use_errno=True)
    try:
        with open("/dev/fuse", "r+b", buffering=0) as device:
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0,allow_other"
            if libc.mount(b"none", bytes(path), b"fuse", 0, options.encode()):
                raise OSError(ctypes.get_errno(), f"cannot mount {path}")
            yield
    finally:
        libc.umount2(bytes(path), MNT_DETACH)


@contextmanager
def freeze_file_system(mount_point: Path) -> Iterator[None]:
    """Blocks all writes to the file system of `mount_ext4`."""
    assert mount_point.is_mount(), f"{mount_point} is no mount point"
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, FIFREEZE)
        yield
    finally:
        fcntl.ioctl(descriptor, FITHAW)
        os.close(descriptor)


def overwrite_bytes(path: Path, offset: int, content: bytes = b"corrupt") -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)
