# An empty `quantization_config` broke descriptions

**Found by** an independent, model-run test of clients.

**How it showed.** After a gRPC creation with an empty `QuantizationConfig`, the Python client could not convert the collection's description.

**Cause.** The message without a method was stored and returned.

**Fix.** A description omits it, for the collection and for each vector. A refusal of the creation would leave the existing collections broken.

**Test.** `test_quantization_without_a_method_is_absent`, which fails with release 0.4.0.

**Cost.** None.
