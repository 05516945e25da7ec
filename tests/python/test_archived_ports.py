"""The nodes of an unpacked archive must not reach the cluster of another test."""

import re
import tarfile
from pathlib import Path

import pytest
from dev_cluster import PORT_COUNT, REPOSITORY_ROOT, list_base_ports


@pytest.mark.parametrize("path", sorted(REPOSITORY_ROOT.glob("tests/*/*.tar.xz")), ids=str)
def test_no_cluster_listens_on_an_archived_peer_port(path: Path) -> None:
    with tarfile.open(path) as archive:
        identities = [
            archive.extractfile(member) for member in archive if member.name.endswith("/node")
        ]
        content = b"".join(identity.read() for identity in identities if identity)
    archived_ports = set(map(int, re.findall(rb"127\.0\.0\.1:(\d{5})", content)))
    assert archived_ports
    for base_port in list_base_ports():
        assert archived_ports.isdisjoint(range(base_port, base_port + PORT_COUNT))
