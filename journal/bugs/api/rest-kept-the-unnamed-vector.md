# REST could not remove the unnamed vector

**Found by** an independent, model-run test of the manual's procedures.

**How it showed.** After a change of model, `delete_vector_name("products", "")` got 404 through REST, and succeeded through gRPC.

**Cause.** A path parameter matches no empty segment.

**Fix.** `DELETE /collections/{name}/vectors/` has its own route. An unset variable in a script gives the same path, so it refuses to remove a collection's only vector.

**Test.** `test_rest_removes_the_unnamed_vector_only_beside_another`, which fails with release 0.4.0.

**Cost.** In a collection that also has a named vector, such a script now removes the unnamed one, as it does through gRPC.
