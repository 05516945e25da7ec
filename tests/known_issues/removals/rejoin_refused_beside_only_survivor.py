"""After one start without the flag, --rejoin-if-wal-corrupt is refused beside an only survivor.

The control omits the first start.
"""

from harness import Cluster, log_message, poll_until, run_scenario

from .wal_corruption import lose_collection_by_recovery


def check_rejoin(cluster: Cluster, is_control: bool) -> str | None:
    holder, _ = lose_collection_by_recovery(cluster)
    if not is_control:
        holder.start_process()
        holder.wait_for_exit()
    holder.start_process("--rejoin-if-wal-corrupt")
    poll_until(lambda: holder.is_ready() or not holder.is_running(), 45)
    for line in holder.read_log().splitlines():
        if line.startswith("Error:"):
            log_message(line)
    return None if holder.is_ready() else "the removed node cannot rejoin"


if __name__ == "__main__":
    run_scenario(check_rejoin)
