# A list of one stop word language blocked later passes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With `{"languages": ["english"]}` in Qdrant, `--update` reported a foreign write, and `--verify` an unnamed index that differed.

**Cause.** Qdrant returns the form that it was given, liveshard returns `"english"`, and `migrate` compared the JSON.

**Fix.** Both sides, and the forms that 0.4.0 has recorded, pass through the server's own parser and encoder. A read-only pass names each differing index.

**Test.** `index_equals_its_copy_in_every_form_of_its_stop_words`, which fails with release 0.4.0.

**Cost.** None.
