# Every local user could read the data

**Symptom.** Under umask 022, data and backup directories had mode 0755, and their files 0644. Only the systemd unit created a private directory.

| Option | Result |
| --- | --- |
| Create the two root directories with mode 0750 | Rejected by reasoning. An operator usually creates or mounts them first, and `object_store` sets no mode below them. |
| Change the mode of an existing root | At first rejected, since it may be `.`, or a directory that other programs share. Added for the data directory in 0.5.0. |
| Add `007` to the umask at the start | Chosen. It covers every file of every library, and leaves the group's access to the operator. |

The umask alone left the files of earlier releases readable after an upgrade. So a node now removes the access of other users from the data directory that it has
locked, which covers all files below it. It skips a directory with the sticky bit, such as `/tmp`, and warns if it is not the owner. A backup directory is shared
with other nodes and programs, and keeps its mode.

**Test.** `other_users_have_no_access_to_data_and_backups` fails with release 0.3.0. Its check of the data directory itself fails with 0.4.0.
