# A coordinator deleted its complete backup

**Found by** an independent, model-run test of backups. The coordinator lost its link to S3 with the response to
its last write. A retention job verified the new backup through another node, and deleted the previous one. When
the link returned, the coordinator deleted the new one.

**Cause.** Any error of the completion counted as a failure, although its outcome was unknown.

**Fix.** The coordinator decides once, before it writes `completed/`. After that it retries only the completion.

**Test.** `backup_is_not_deleted_after_a_failed_write_of_its_completion`.

**Cost.** Such a request gets 504 instead of 503, and its backup can become complete up to 24 hours later.
