"""Creates nodes, and founds clusters of them."""

import shutil
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

from .node import Node
from .programs import CommandResult, capture_output
from .waiting import wait_until

DEFAULT_RACK = "default"
COMMAND_TIMEOUT_SECONDS = 90


class Cluster:
    def __init__(self, binary: str, directory: Path, exit_stack: ExitStack) -> None:
        self.binary = binary
        self.directory = directory
        self.exit_stack = exit_stack
        """Releases mounts and cgroups after the nodes have stopped."""
        self.nodes: list[Node] = []
        """The nodes since the last founding, and the default of `Node.join_nodes`."""
        self.all_nodes: list[Node] = []
        self.serve_arguments: Sequence[str] = ()
        self.peer_subnet_prefix = "127.0.1"

    def create_node(self, rack: str = DEFAULT_RACK, binary: str | None = None) -> Node:
        """Does not start its process."""
        node = Node(self, len(self.all_nodes) + 1, binary or self.binary, rack)
        self.nodes.append(node)
        self.all_nodes.append(node)
        return node

    def start_nodes(
        self,
        node_count: int,
        *serve_arguments: str,
        binary: str | None = None,
        racks: Sequence[str] = (DEFAULT_RACK,),
        prepare_node: Callable[[Node], object] = lambda _: None,
    ) -> list[Node]:
        """Founds a cluster whose Nth node gets peer id N. The nodes alternate between `racks`.

        At its first start, a node has only itself and the earlier nodes in `--join`.
        """
        self.nodes, self.serve_arguments = [], serve_arguments
        for index in range(node_count):
            node = self.create_node(racks[index % len(racks)], binary)
            prepare_node(node)
            node.start_process(*([] if index else ["--bootstrap"]))
            node.wait_until_ready()
        return self._wait_until_formed()

    def start_nodes_concurrently(
        self,
        node_count: int,
        *serve_arguments: str,
        prepare_node: Callable[[Node], object] = lambda _: None,
    ) -> list[Node]:
        """Founds a cluster of nodes that have each other in `--join`, and any order of peer ids."""
        self.nodes, self.serve_arguments = [], serve_arguments
        for index, node in enumerate([self.create_node() for _ in range(node_count)]):
            prepare_node(node)
            node.start_process(*([] if index else ["--bootstrap"]))
        for node in self.nodes:
            node.wait_until_ready()
        return self._wait_until_formed()

    def _wait_until_formed(self) -> list[Node]:
        node_count = len(self.nodes)
        voter_count = 1 if node_count < 3 else 3 if node_count < 5 else 5

        def has_all_peers(node: Node) -> bool:
            peers = node.fetch_result("GET", "/cluster")["peers"].values()
            return (
                sum(1 for peer in peers if peer["reachable"]) == node_count
                and sum(1 for peer in peers if peer["is_voter"]) >= voter_count
            )

        description = f"{node_count} reachable nodes and at least {voter_count} metadata voters"
        wait_until(lambda: all(map(has_all_peers, self.nodes)), 60, description)
        return list(self.nodes)

    def partition_by_vote(self) -> tuple[list[Node], list[Node]]:
        """Returns the metadata voters and the other nodes."""
        voter_ids = self.nodes[0].list_voter_ids()
        voters = [node for node in self.nodes if node.get_peer_id() in voter_ids]
        return voters, [node for node in self.nodes if node not in voters]

    def stop_nodes(self) -> None:
        for node in self.all_nodes:
            node.stop_process()

    def copy_logs(self, output_directory: Path | None) -> None:
        if output_directory:
            output_directory.mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)

    def run_command(self, *arguments: str) -> CommandResult:
        """Runs a subcommand of the binary under test in `directory`."""
        return capture_output([self.binary, *arguments], self.directory, COMMAND_TIMEOUT_SECONDS)
