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
