"""After old disks and one more restart, without a write, a shard restore returns 200 without its points.

`REPLICA_COUNT` defaults to 3. The control keeps the current disks.
"""

import os
from functools import partial

from harness import run_scenario

from .restore_on_old_disks import check_restore

RESTART_COUNT = int(os.environ.get("RESTART_COUNT", "1"))


if __name__ == "__main__":
    run_scenario(partial(check_restore, restart_count=RESTART_COUNT))
