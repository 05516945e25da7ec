# A revoked token was authenticated

**Found by** a comparison with Qdrant's source, and then reproduced.

**How it showed.** Eight connections with a JWT whose `value_exists` point was deleted got 401, and then kept all of `--max-connections=8`. The operator's key got 429.

**Cause.** The connection layer took a valid signature as proof, and lifted the limits on anonymous connections before the guard had looked for the point. That check
also preceded the request's timeout and the meter of its body. So it ignored `timeout`, and HTTP/2 buffered up to 32 MiB per connection meanwhile, outside all limits.

**Fix.** A token with `value_exists` authenticates its connection only after the check. The check runs within the timeout and after the memory backstop, and
an HTTP/2 body is read through its meter meanwhile.

Counting every unchecked request as anonymous was rejected by reasoning: behind a proxy, clients without a key could use up that limit and lock out valid tokens.
A fixed charge of one stream window per check would refuse bursts of small calls on a small node.

**What remains.** A connection that a token authenticated stays so after the revocation, as after its `exp`. Its requests get 401. Each request of a revoked token
costs one read.

**Tests.** `security/revoked_token_occupies_connections`; `check_of_a_token_ends_at_the_timeout_of_its_request`, `body_counts_as_in_flight_during_the_check_of_its_token`.
`checked_token_protects_its_connection_from_eviction` covers the valid token.
