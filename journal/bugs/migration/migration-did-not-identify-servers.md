# `migrate` wrote to Qdrant, and compared it with itself

**Found by** an independent, model-run test of the operator's tools. With transposed URLs, `--update` deleted 500 points
from Qdrant. Without `--url`, whose default is Qdrant's too, `--verify` reported "equal" without contacting liveshard.

**Cause.** The only check compared two URL strings.

**Fix.** The target's `GET /` must have `liveshard_version`. If the source is liveshard too, the two are refused if they
have a common peer, the same name after resolving aliases, and the same migration metadata. Every pass prints both locations.

**Tests.** `qdrant_is_refused_as_the_target` and `collection_is_not_compared_with_itself_through_an_alias_or_another_url`.

**Cost.** The API shows no cluster id. Between two clusters with the same peer id and address, a target that
the operator has prepared needs another name than the source.
