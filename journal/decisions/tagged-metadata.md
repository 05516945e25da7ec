# Tagged fields for new metadata

## Problem

postcard encodes fields by position. Cluster versions 2 and 3 therefore each added a struct to the shard map
(`MapAdditions`, `MapAdditionsV3`), and no type inside the map, a manifest or a backup plan could gain a field.
Cluster version 4 gains fields from many changes.

## Options

None was timed: metadata is encoded once per map version, not per request.

| Option | Cost of a new field | Drawback |
| --- | --- | --- |
| Another positional struct per version | A struct and a branch in the encoder | The problem remains |
| `prost` | A tag in a message type, and conversions in both directions | Ids, `OrdMap`, `Arc`, `Duration` and enums with data have no protobuf form, so every domain type needs a twin |
| CBOR by name (`ciborium`) | `#[serde(default)]` | It cannot borrow from its input |
| MessagePack by name (`rmp-serde`) | `#[serde(default)]` | Names take space, and a renamed field needs `#[serde(rename)]` |

## Decision

MessagePack, embedded in postcard as a byte string by `Tagged<T>`. It reuses the existing `serde` implementations,
so it needs no twin types, and it also decodes an integer into a wider type.

## Extending the released structs

One `Tagged` struct at the end of the map left `Collection`, `Shard` and `VectorParams` unable to gain a field, and
spread the map's fields over four structs.

| Option | Drawback |
| --- | --- |
| A frozen twin of each struct, with `serde(remote)` or `From` | Every container and command around it needs a twin too. Code that encodes the domain type directly changes its format silently |
| The whole map by name from version 4 | A shard grows an estimated eightfold, so a permitted map could exceed a peer frame at the upgrade. Each later field would change the size that the limits measure, and so the replay of a log |
| One declaration per struct, with a `positional` and a `tagged` list (`define_format!`) | A macro, and a new field is written twice |

Only the third was built. A tagged field is stored only if it differs from its default, so adding one changes no
existing byte. postcard fails instead of dropping it. A command, snapshot index or backup plan therefore selects its
form by its value and needs no cluster version. That also preserves the checksum of a snapshot archive, whose index is
encoded again for each download. Below version 4, `Command::check_encoding` refuses a command that needs the tagged form.

A map of 1,000 nodes and 8 collections of 1,024 shards with 3 replicas; medians of 21 runs at `opt-level = 1` on a
shared machine, where differences of 1.5 ms are noise. The last two rows used temporary `u64` fields.

| Encoding | Bytes | Encode | Decode |
| --- | --- | --- | --- |
| Version 3 | 422,299 | 3.0 ms | 3.8 ms |
| Version 4 | 422,411 | 3.3 ms | 3.8 ms |
| Version 4, a tagged field set in one collection | 422,685 | 2.1 ms | 2.3 ms |
| Version 4, a tagged field set in every shard | 930,573 | 7.4 ms | 7.0 ms |

The upgrade adds less than 200 bytes, and the size limits measure the actual encoding. The largest permitted map
(256 MiB) thus still fits in a peer frame (512 MiB).

The first command decoder refused released commands: `EnumAccessDeserializer` does not look through a newtype
without `serde(transparent)`. The golden bytes caught it.
