# A training ended a node, and again at every start

**Found by** a model-run test of the sizing model, during the [attempt to refuse writes](points-fill-memory.md).

**Symptom.** The model gives 504 MiB for 280,000 points of 1536 dimensions. Nodes of 512 and 640 MiB accepted them all with 221 and 295 MiB in
use. They were then killed while idle, and again after a restart.

**Cause.** The size of a training sample depended only on the collection. Here it took 312 MB, besides the jobs and the calibration.

**Fix.** A sample has at most one vector per `3 d + 512` bytes of available memory, but is not reduced below 16,384 vectors. That divisor is
an estimate. The node logs each reduction, and there is none above 2.7 GB of available memory at 1536 dimensions.

**Result.** These are single runs with two shards, on four heavily shared cores.

| Limit | Before | After |
| --- | --- | --- |
| 640 MiB | Killed, also after a restart | Survives with 81,816 of 167,936 sampled vectors. Recall@10 is 1.0 on 60 queries of clustered data, as with 3 GiB. |
| 512 MiB | Killed, also after a restart | One of three runs survives. Two are killed during the load, one of them beside a training. Both serve reads a minute after a restart. |

**Cost.** A smaller sample can give fewer lists: 3,611 instead of about 5,900 at 512 MiB. That lasts until the next
training. The effects on search time and on the recall of real embeddings were not measured.

**Limits.** The memory is read once and not reserved, so concurrent writes or the trainings of other collections can still exhaust it. Both
surviving nodes reached their limit with their resident set.

**Test.** `training_with_little_memory_uses_a_smaller_sample_and_keeps_the_recall`.
