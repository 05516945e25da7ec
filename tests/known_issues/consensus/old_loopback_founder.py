"""The scenario of `known_old_founder` on loopback, where a founder needs no `--join` to grow."""

from harness import Cluster, run_scenario

from .known_old_founder import run_attempts


def check_founder(cluster: Cluster, is_control: bool) -> str | None:
    for _ in range(3):
        cluster.create_node()
    return run_attempts(cluster, is_control)


if __name__ == "__main__":
    run_scenario(check_founder)
