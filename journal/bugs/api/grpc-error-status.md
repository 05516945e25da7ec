# Errors of expensive gRPC requests arrived as `UNKNOWN`

**Found by** an independent, model-run test of extreme requests.

**Symptom.** An upsert of 256 vectors of 1,536 dimensions into a missing collection raised
`UNKNOWN: Stream removed` in the Python client. So did a wrong dimension and a missing quorum, so the client could
not tell a refused write from an unconfirmed one. Small requests got the right status.

**Cause.** A gRPC error is one HEADERS frame that ends the stream. The response of an expensive request is produced on a
low-priority thread, behind a body that cannot know in advance that it is empty. hyper therefore sent the headers,
then an empty DATA frame, and no trailers. gRPC's C core discards such a status.

**Fix.** A body that has already ended is not wrapped. It costs nothing.

**Test.** `tests/python/test_statuses.py` expects 400, 404 and 503 through the official client, over both protocols and at
both sizes. Its three large gRPC cases fail on 0.2.0. Its first version waited for any 503 and then expected the text
about the majority, which the first refusal after a failure need not have. It now waits for that text.
