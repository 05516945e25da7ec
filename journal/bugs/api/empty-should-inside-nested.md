# An empty `should` inside `nested` deleted points that Qdrant keeps

**Found by** an independent, model-run test of clients.

**How it showed.** A deletion by `{"nested": {"key": "offers", "filter": {"should": []}}}` removed 100 of 100 points. Qdrant 1.18.3 removed none.

**Cause.** `Filter` cannot tell an empty `should` from an absent one. Qdrant treats it as false inside `nested`, at any depth, and as true elsewhere.

**Fix.** The REST parser carries whether a `nested` encloses it, and there gives an empty `should` one `has_id` without ids. Logged filters keep their
result, and a replica of 0.4.0 evaluates the new form. A marker that the enclosing condition rewrites was rejected, because a client can send
every form that could serve as one. A refusal would break a query that works on Qdrant.

**Test.** `test_empty_should_is_false_only_inside_nested`, which fails with release 0.4.0.

**Cost.** The parser is compiled twice. Under `must_not`, such a condition now selects more than before, as in Qdrant.
