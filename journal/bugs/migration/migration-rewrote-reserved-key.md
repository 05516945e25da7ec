# `migrate` changed a payload with the reserved key

**Found by** an independent, model-run test of the operator's tools. `{"a": {"$serde_json::private::RawValue": "[1]"}}`
was copied as `{"a": [1]}`, and verified as equal.

**Cause.** `serde_json` evaluated the object while it parsed the response, before any validation.

**Fix.** The client prefixes that key in the text of a response. The server's validation refuses every key that contains
it, so the point is reported by its id. Payloads are forwarded as text.

Keeping the payload as a `RawValue` was not enough: `serde_json` refuses that key inside one, which failed the whole page
without naming the point.

The REST server had the same mistake: it acknowledged that payload and stored `{"a": [1]}`. It now searches the text of
a body for the key before it parses. A second independent test stored the wrong payload again by spelling `$` as `\u0024`,
so the server also decodes each key that has such an escape and a possible length.

**Tests.** `reserved_key_is_incompatible_and_the_same_text_as_a_value_is_not`,
`escaped_reserved_key_is_rejected_and_the_same_value_is_not` and `payloads_that_json_cannot_restore_are_rejected`.

**Cost.** One copy of each response in the commands, and two substring searches of each request body in the server.
A body with a `\u00` escape is also split at its quotes.
