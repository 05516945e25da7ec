"""A restore to a time in a machine's pause has later writes, if another node is dead.

The paused machine's sample of the dead node's clock is too early, and outvotes the third clock.
In the control, the paused machine's clocks continue. Requires libfaketime.
"""

from functools import partial

from harness import run_scenario

from .paused_leader_dates_write_too_early import check_promise

if __name__ == "__main__":
    run_scenario(partial(check_promise, has_dead_node=True))
