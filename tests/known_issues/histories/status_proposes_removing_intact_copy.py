"""status proposes the removal of the only intact copy. The control ignores the proposal."""

from harness import Cluster, SetupError, run_scenario

from .only_intact_copy import check_intact_copy_returns, damage_other_replicas


def reproduce_bug(cluster: Cluster, is_control: bool) -> str | None:
    intact_id = damage_other_replicas(cluster, is_reboot=True)
    lagging = cluster.nodes[1]
    exit_status, output = lagging.run_command("status")
    if exit_status is None:
        raise SetupError("the status command timed out")
    print(output)
    if f"remove {intact_id} --force" in output and not is_control:
        exit_status, output = lagging.run_command("remove", str(intact_id), "--force")
        if exit_status != 0:
            raise SetupError(f"remove exited with {exit_status}: {output}")
    return check_intact_copy_returns(cluster, intact_id)


if __name__ == "__main__":
    run_scenario(reproduce_bug)
