# A description revealed the token that passes a migration lock

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A JWT with `prw` read the token from the collection's metadata, and wrote to the locked collection with it.

**Cause.** `migration_token` was accepted with any grant, as if it were a secret.

**Fix.** It requires the access `m`, which can release the lock anyway. Storing a hash was the alternative, but the markers of 0.4.0 have plain tokens, and
a global reader gets the token from `GET /collections/{name}/migration`.

**Test.** `test_migration_token_requires_the_access_of_the_lock`, which fails with release 0.4.0.

**Cost.** None. A node of 0.4.0 accepts the token until it is upgraded.
