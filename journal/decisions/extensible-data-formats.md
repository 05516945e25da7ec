# Extensible formats for shard data

## Problem

Shard logs, peer messages, manifests and codebooks contained domain types with derived postcard encodings.

- `Vector` was a bare byte string, with no tag for a sparse, multi-vector or float16 value.
- After [tagged metadata](tagged-metadata.md), `VectorParams` and `TextParams` could gain fields. A manifest, a codebook
  or a logged filter with such a field would have failed to encode.
- `ListId` was both a varint and a field of three fixed-width layouts.
- Only the fixtures and the rolling upgrade test would have detected a reordered variant, and only for those that they use.

## Options

Only the last was built, and none was timed.

| Option | Drawback |
| --- | --- |
| A frozen twin of each type, with conversions | `Filter`, `ShardWrite` and their parts are over 20 types. A conversion allocates again for each point of a write |
| `Tagged` around every command and message | MessagePack is written to its own buffer, which copies every vector once more, and names take space in each point |
| New variants such as `UpsertV4` | Each of the three writes that carry points, `Record` and every search needs a twin |
| An unused value of the released encoding, at the one type that changes | Each such type needs a small hand-written codec |

## Decision

| Type | Unused value | Followed by |
| --- | --- | --- |
| `Vector` | A byte string of length 1; released lengths are multiples of 4 | A `VectorKind` |
| `Option<TextParams>` in a filter | The tag 2 | The parameters as `Tagged` |
| Manifest, codebook | Format version 2 | The body as `Tagged` |

A dense vector is still written from its own memory, and decoded into one allocation. `VectorKind` has no variant yet, so a
test uses its own enum of later kinds.

Enums that are only appended to, such as `Error` and `Predicate`, keep their derived encodings. The golden test has a value
for each variant, and fails if the next index decodes, so a new variant cannot omit its line. Its samples were compiled
against release 0.3.0 to write the bytes.

An `EncodedVector` is opaque to the log. `StoredListId` marks the fixed-width layouts, which a wider `ListId` must convert.

## Rejected

- An unused value inside `define_format!`, so that `VectorParams` encodes anywhere. The failure of the positional encoding is
  what makes `Command::check_encoding` refuse a new parameter below cluster version 4.
- The variant index 127 for `Predicate`, as for metadata commands. It needs another pass over every set of match values.
- `define_format!` for the codebook. `Compact` would copy the centroids once more, so its version 2 has the derived field names.

The private request structs of peer calls have no golden bytes. The rolling upgrade test covers those that its load uses, and
they can be deleted when the minimum cluster version rises.

## The fixture of 0.5.0

Most formats of cluster version 5 have no magic number of their own, so the generator's search for magic numbers missed them. It now causes a deferred write on an only replica,
a restart, a return to disk images and a shard restore, and checks for a mirrored release entry and a `resume` segment.

`test_wal_mirrors_replace_destroyed_batches` damages the first copy of each mirrored batch. With both copies damaged, the cluster did not start. The restores of both histories
also passed with the clock 30 days ahead.

| Not in the fixture | Why | Covered by |
| --- | --- | --- |
| A checkpoint at an unreleased deferred write, the source of a recovery, the guard of a removal, an `Undated` stamp | Each needs a race or a fault | Golden bytes |
| The log of an orphan, and its gaps | They need a recovery, and an unreadable entry | Nothing frozen. They are lists of Raft entries and of index ranges |
| `has_difficulty` of a probe budget | It needs a million vectors on three nodes | Nothing frozen. It is stored by name |
