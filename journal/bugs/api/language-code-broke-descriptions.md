# A language code broke the description of its collection

**Found by** an independent, model-run test of queries.

**How it showed.** After an index with `"stopwords": "en"`, `get_collection` of the Python client raised a validation error.

**Cause.** The description returned the spelling of the request, and the client knows only the names.

**Fix.** `describe_index` replaces the codes. The report proposed to store the name instead, which would not repair existing indexes.

**Test.** `test_description_has_the_name_of_a_language_code`.

**A regression of that fix.** `migrate` from 0.4.0 then compared `en` in its source with `english` in its target, so `--verify` and `--update` failed.
An independent, model-run test found it. `normalize_index_params` replaces the codes too. Test: `language_code_equals_its_name`.
