# An expired read kept running, and blocked large requests

**Found by** an independent, model-run test of clients. Four counts with 60,000 conditions on arrays of 100,000 integers got 408 after 3 s, but
kept both CPUs of the node busy for minutes. An upsert of 1,000 vectors to another collection got no response.

**Cause.** A filter costs its conditions times the values of a payload, and a batch of payloads was tested in one step on the executor of expensive
requests. A request is cancelled, and lets others run, only between its steps.

**Fix.** The reference evaluation is a future, `Filter::evaluate_point`. It yields after about 256 KiB of work: between conditions, between the
elements of a nested condition, and between the points that a polygon tests. `Filter::matches_point` polls that future to its end, so there is still one
implementation. A formula checks for cancellation between the same steps, and its cost estimate includes the size of its payloads.

| Rejected option | Reason |
| --- | --- |
| A job with a cancellation check | It would end with its request, but occupy a thread of all expensive requests until then. |
| A limit on conditions times values | One large payload would make a valid filter fail for the whole collection. |

A review found two more products within one step. Both now take nearly linear time:

- A payload selector compared each path with each value. It now searches sorted paths.
- A phrase was compared at each word of a string, and tokenized again for each string. It is now a substring search in the joined tokens.

**Tests.** `large_filter_yields_within_one_payload` in `crates/query/tests/reference/isolation.rs` saw 2 polls before the fix.
`projection_of_many_paths_and_elements_ends` and `long_phrase_on_repeated_words_ends` in `crates/model/tests` were stopped after 60 s before it.
`formula_is_cancelled_within_one_condition` in `crates/model/tests/filters.rs` gets a score without the check between steps.

**Cost.** One allocation per nested filter and tested element. It was not measured.

**Still one step.** A formula holds its thread until it ends or expires. The evaluation of a filter on the payload indexes, one pass over one payload, and
a phrase under a prefix tokenizer before cluster version 3 cannot be interrupted.
