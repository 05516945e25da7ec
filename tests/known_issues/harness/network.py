"""Gives each node its own IP address, and drops packets between these addresses."""

from collections.abc import Iterable
from itertools import product
from typing import Protocol

from .programs import run_program

PEER_PORT = 6335


class Host(Protocol):
    peer_host: str


def set_up_network() -> None:
    run_program("ip", "link", "set", "lo", "up")
    # The rules of `add_host` must precede the table of local routes.
    run_program("ip", "rule", "add", "pref", 1000, "table", "local")
    run_program("ip", "rule", "del", "pref", 0)


def add_host(address: str, user_id: int) -> None:
    """Makes `address` the source of the connections that `user_id` opens to its /24 subnet."""
    subnet = f"{address.rpartition('.')[0]}.0/24"
    commands = f"""
        address add {address}/32 dev lo
        route add local {subnet} dev lo src {address} table {user_id}
        rule add pref 10 uidrange {user_id}-{user_id} table {user_id}
    """
    run_program("ip", "-batch", "-", input_text=commands)


def drop_packets(links: Iterable[tuple[Host, Host]], condition: str = "") -> None:
    """Drops the packets of each (source, destination) that match the nftables `condition`.

    Replaces all earlier faults. Clients are not affected.
    """
    rules = "\n".join(
        f"ip saddr {source.peer_host} ip daddr {destination.peer_host} {condition} drop"
        for source, destination in links
    )
    script = f"""
        table ip faults
        delete table ip faults
        table ip faults {{
            chain input {{
                type filter hook input priority 0
                {rules}
            }}
        }}
    """
    run_program("nft", "-f", "-", input_text=script)


def split_network(first: Iterable[Host], second: Iterable[Host], condition: str = "") -> None:
    """Applies `drop_packets` to both directions of each link between `first` and `second`."""
    links = list(product(first, second))
    drop_packets(links + [(destination, source) for source, destination in links], condition)


def heal_network() -> None:
    drop_packets([])
