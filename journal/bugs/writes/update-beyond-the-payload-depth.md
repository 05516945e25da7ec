# An update stored a payload that no upsert accepts

**Found** in an earlier list of untested leads, and confirmed by reading the validation.

**How it showed.** `set_payload` with a `key` stored up to 96 levels. An upsert of that point, and so `migrate`, was then refused, because the limit is 64.

**Cause.** The depth of the value and the steps of the key had separate limits.

**Fix.** Their sum must be at most 64. Only the validation of requests changed, so logged updates and stored payloads of up to 96 levels stay valid.

**Cost.** Such an update now gets an error. Payloads that are already too deep stay so.

**Test.** `deepest_accepted_update_leaves_a_parseable_payload`, which asserted that 96 levels are accepted.
