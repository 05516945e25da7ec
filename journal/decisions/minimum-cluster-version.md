# No node serves below cluster version 3

## Problem

Many fixes of 0.3.0 need its commands and map fields, so a cluster at version 1 or 2 kept their bugs. One dead member
was enough to hold it there, because a rise needed the acceptance of every member. A review counted 82 version
comparisons in 11 crates, and CI built two old releases to test them.

## Options

| Option | Assessment |
| --- | --- |
| Refuse older directories, so that users pass through 0.3.0 | Not built. It needs a second binary, and 0.3.0 cannot raise the version until a dead member is removed. |
| An offline command rewrites the map in each directory | Not built. The directories have different map versions and unapplied log suffixes. Old entries would replay under new rules, and one map version would have two contents. |
| **Raise each directory at its start, and the map through the metadata log** | Chosen. It needs no new command or format, and old entries replay on the old map. |

A process uses the messages and formats of version 3 from its start. It first rewrites the version of the file `node`.
The metadata leader then commits the existing `RaiseClusterVersion` without asking anyone: a member that can connect has
rewritten that file. It refuses other commands until then, since an older map cannot encode the fields that they set.

A node whose map is below version 3 is not ready, and refuses clients. It still answers `status`, `remove` and
`recover metadata`, because the rise needs a quorum that only those may restore.

## Traps

- **The version range of a handshake is not enough.** Release 0.3.0 at cluster version 2 announces `2..=3`, which overlaps
  `3..=4`. So the lower bound must be 3 too. But 0.3.0 also announces `1..=3` while it has no map, so a join request and
  a member's probe are exempt.
- **A rolling upgrade by habit would strand its first node.** Its peers refuse it, and its old release refuses its directory.
  So a node first probes the members, and exits without a change if one runs below version 3. It cannot detect unreachable ones.
- **A restart beside a dead member is still a restart.** Without a matching boot record, G8 makes the replicas wait. The
  upgrade does not waive that: a restored copy of an old directory is the usual way to retry a failed upgrade.

## What remains of versions 1 and 2

The decoders of maps, field files and hard states, the version comparisons in `apply_command`, `PhraseV1` and
`DatetimeRangeV1`, the retraining of a dot codebook without a length list, and the answer that tells a removed node of
any release about its removal. Stamp messages keep four empty fields, which 0.3.0 decodes.

A [witnessed stop](../bugs/upgrades/upgrade-ignored-a-witnessed-stop.md) of 0.2.0 is ignored again. It was an obligation toward peers that
run 0.2.0, and the procedure stops all of them.

## Tests

`removals/old_cluster_version_serves.py`, `removals/consecutive_removals_beside_old_release.py`, `test_formats.py`,
`version_below_the_minimum_rises_before_any_other_change` and `member_below_the_minimum_version_is_refused`.
One in four seeds of the random simulation starts at version 3, and rises to 4 under faults.

Nine clusters of the real releases were upgraded once each, with debug builds and one writer running until the stop. All kept
their 1,263 to 1,917 acknowledged points, and reached version 4.

| Release | Stop | Result |
| --- | --- | --- |
| 0.1.0, 0.2.0 | SIGKILL, after a refused upgrade of one node | Ready after 1.5 s |
| 0.1.0, 0.2.0 | SIGKILL or SIGTERM, beside a dead member | Ready at version 3 after 0.8 to 1.1 s. The member served nothing with its old release, and caught up with the new one. |
| 0.1.0 | Reboot beside a dead member | Ready with `--assume-current-disk`, or after `remove --force` |
| 0.2.0 | The same | Ready after an empty node joined at its address |

**A wrong guess.** The script first required that a returning member of 0.3.0 at version 1 serves nothing. It served: the response
to its probe gave it the map of version 3, which it supports. The script now requires that version instead.
