# A large upsert used the latest analyzer during an upgrade

**Found by** an independent, model-run test, by reading. No release has it, and it was not reproduced on real processes.

**Effect.** At cluster version 4, the BM25 documents of a large gRPC upsert could get the tokens of version 5, which the queries of a 0.4.0 coordinator lack.

**Cause.** A large conversion runs on a blocking thread. That had no request scope, and outside one the cluster version reads as the latest.

**Fix.** The conversion runs in the scope of its request.

**Test.** `large_conversion_has_the_cluster_version_of_its_node`.
