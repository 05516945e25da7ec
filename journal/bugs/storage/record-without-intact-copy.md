# A record without an intact copy blocks other work

**Found by** the fixes in [corrupt-record-blocked-its-extent.md](corrupt-record-blocked-its-extent.md) and [update-of-a-corrupt-point.md](update-of-a-corrupt-point.md), which listed it as a limit.

**How it shows.** With one flipped bit in a payload of an only replica, an index build, a move and a backup do not complete. If a restart
replays an update of that point, the shard serves no point.

**Cause.** Each of them needs the content of the record, and no format can say that a point exists but is unreadable.

**Why it stays.** Without such a marker, each way to continue gives a wrong answer or a silent loss: an index without the point omits it
from filters, a copy without it loses it, and a skipped update loses the changes of the other points of its entry. A marker would have to
fail every filter that may match the point, in record files, indexes and backups. That was not attempted.

**Tests.** The four tests of `fault-tests/tests/recovery/lost_records.rs` are expected to fail. Each first passes without the damage.
