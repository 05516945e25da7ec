# A join evicted the only intact copy, because a waiting replica hid its corruption

**Found by** an independent, model-run check of joins.

**Symptom.** Of three replicas, one was corrupt and one far behind, and both rebooted. The third node started once without its volume. Its
join removed its former id, so the shard stayed unavailable when the volume returned.

**Cause.** The check of a join counts replicas that wait only for the replaced node, unless they report `corrupt`. A replica reports one
condition, and `recovering` took precedence.

**Fix.** The condition `recovering corrupt` reports both. Giving `corrupt` precedence was rejected by reasoning: `status` would count a
waiting replica as operational.

**Test.** `histories/join_evicts_only_intact_copy.py`.

**Cost.** A new value in the reports of cluster version 3. Such a join now needs `remove --force`. Lower cluster versions report no corruption.
