# An upsert of 17 MB ended a node of 2 GiB

**Found by** an independent, model-run test of extreme requests.

**Symptom.** 800,000 points of two dimensions in the `batch` form passed the budget, and the node was killed.

**Cause.** That form was charged 620 bytes per point. Parsing alone took 1.3 kB, and each later copy had a `BTreeMap` node of over 1 kB.

**Fix.** A `PointWrite` holds a list of vectors, which has the same encoding. Both forms of an upsert are charged alike.

**Cost.** A node of 2 GiB refuses a batch above about 350,000 points with 422.

**Test.** `batch_form_counts_like_a_list_of_points`.
