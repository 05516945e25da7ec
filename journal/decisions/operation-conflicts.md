# Conflicts of long operations

## Problem

Five files of `shard-map/src/apply` decided which commands a split, a restore, a migration or an operator's transfer excludes. Two of those functions accepted
every command that they did not list. A model-run review found two unhandled pairs, and nothing showed which pairs had been considered.

## Decision

`apply/conflicts.rs` classifies each command, and `find_conflict` has an arm for every kind of command under every running operation. A new variant of
`Command`, a new kind or a new operation does not compile until its pairs are decided.

`tests/shard_map/conflicts.rs` has the outcome of 10 commands in 12 states. That table was written first, and passed on the earlier code.

| Option | Assessment |
| --- | --- |
| One status for all conflicts | Not done. A restore during a split gets 503, and a split during a restore 400. Clients of released versions see those statuses. |
| Apply the rule of restores and transfers to every command | Not done. Only `Command::Guarded` has had it, and a logged command keeps its outcome. |
| Include captures and writes | Not done. They are no commands of the map, and check it again after their work. A backup [follows a split](../bugs/backups/split-ended-a-backup-retry.md) instead of excluding it. |

## Cost

The check now precedes the command's validation, so a command that is both invalid and excluded can get the other error. The same commands are accepted.
