# Every local user could read the data

**Symptom.** Under umask 022, data and backup directories had mode 0755, and their files 0644. Only the systemd unit created a private directory.

| Option | Result |
| --- | --- |
| Create the two root directories with mode 0750 | Rejected by reasoning. An operator usually creates or mounts them first, and `object_store` sets no mode below them. |
| Change the mode of an existing root | Rejected by reasoning. It may be `.`, or a directory that other programs share. |
| Add `007` to the umask at the start | Chosen. It covers every file of every library, and leaves the group's access to the operator. |

Files of earlier releases keep their modes.

**Test.** `other_users_have_no_access_to_data_and_backups` fails with release 0.3.0.
