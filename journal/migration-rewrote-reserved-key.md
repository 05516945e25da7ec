# `migrate` changed a payload with the reserved key

**Found by** an independent, model-run test of the operator's tools. `{"a": {"$serde_json::private::RawValue": "[1]"}}`
was copied as `{"a": [1]}`, and verified as equal.

**Cause.** `serde_json` evaluated the object while it parsed the response, before any validation.

**Fix.** The client prefixes that key in the text of a response. The server's validation refuses every key that contains
it, so the point is reported by its id. Payloads are forwarded as text.

Keeping the payload as a `RawValue` was not enough: `serde_json` refuses that key inside one, which failed the whole page
without naming the point.

**Test.** `reserved_key_is_incompatible_and_the_same_text_as_a_value_is_not`.

**Cost.** One copy of each response.
