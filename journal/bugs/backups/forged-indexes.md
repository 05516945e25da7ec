# A forged index in a snapshot hid points

**Found by** a model's reading of the validation of uploads.

**Symptom.** An archive declared the index of one field as that of another. After its restore, a filter missed the point
with the value, and matched it for a value that it did not have. The same worked with a backup, and with vector codes.

**Cause.** A restore checked the structure of index files, but not their content.

**Fix.** Before a replica commits an upload or a backup, it encodes each payload and vector again, and compares. It removes
an index that differs from the manifest, and builds it in the background like any missing index.

| Option | Why not |
| --- | --- |
| Refuse the restore | Vector codes can depend on the CPU and the release, so a valid backup could become unrestorable. |
| Always drop the indexes | Every restored collection would start with exact scans. |
| Compare after the install's commit, where backups were validated | A restore can complete without a slow replica, which would keep the forged index. |

A codebook is not derived from the points deterministically, so nothing can be compared with it. A forged one affects only
approximate searches, until the next training. See [the attempts](forged-codebook.md).

**Tests.** `forged_payload_index_hides_no_point` failed before the fix. `crates/storage/tests/storage/imports.rs` covers
vector codes, and shows that valid indexes stay.

**Cost.** Each replica loads its shard once more, reads the records twice, and encodes each vector, which takes about 28 µs
at 384 dimensions. Uploads were parsed on one node only. The time of a whole restore was not measured. Snapshots that the
cluster holds are exempt, and nodes of earlier releases compare nothing.
