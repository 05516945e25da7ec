# Long vectors were missed, and the low recall caused no training

**Found by** an independent, model-run test of the clients.

**Symptom.** After 400 vectors of length 3 were added to 100,000 unit vectors, dot product recall@10 stayed at 0.58.

**Causes.** A codebook of equal lengths had no length list. And the trainer treated every training as a failed attempt to
raise the recall, until it had measured 0.95.

**Fix.** From cluster version 3, every dot product codebook has a list for vectors longer than the usual ones, which every
search scans. A search also scans each further length list whose lengths can change its result. An earlier release
would rank all lists differently under such a codebook. So earlier versions get length lists once the sample has outliers.

Only a training for low recall now lowers the recall that the trainer expects. It trains again whenever the misses
grow by a factor of 1.8 from there.

**Cost.** When the cluster version reaches 3, each dot product collection of equal lengths is trained and indexed once
more. The file format is unchanged.

**Tests.** Three tests of `fault-tests/tests/codebooks.rs` fail without the fix. The test of a fall of recall used to inject
its misses through a failpoint. It now causes real misses in cluster version 2, compares the estimate with a client's
recall, and requires that the training restores it. Its first run restored only 0.942, which led to the rule for outliers.
