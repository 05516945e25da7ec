# Converting two protocols into one model

## Problem

REST and gRPC must give the same model request, and a tuning parameter set through one must be
returned through the other. Searches and upserts carry vectors as JSON text, so their parser is on
the critical path.

## Structure

Point requests have one converter per protocol, straight into the model. Converting JSON through the
protobuf messages would build a tree of hash maps per payload and lose integers above 2^63-1.

Administrative requests are rare and have dozens of tuning fields. They are implemented once, on the
protobuf messages, and a table gives each message its JSON form. That form is also the stored one.
The alternative, not built, was a set of serde structs with conversions in both directions, which
names every field three times.

Updates are JSON merge patches. A patch from scalar to binary quantization would leave both objects
in place, so quantization is stored as an array of at most one element, which a patch replaces.

## Vector parsing

Microseconds to parse one array of 768 components, in a standalone release build on an AMD EPYC.
The machine was shared (load average about 20 on 32 cores). Each cell has the fastest batch and the
worst median of six runs; only the first figure is stable enough to compare.

| Method | Shortest `f32` text (9.3 KB) | `f64` text, as from Python (16 KB) |
|---|---|---|
| `serde_json` directly into `f32` | 21.6 / 43.3 | 36.9 / 64.8 |
| The same with `serde_path_to_error` | 29.0 / 59.0 | 42.3 / 69.7 |
| One untagged enum | 23.1 / 48.0 | 31.5 / 61.3 |
| `serde_json::Value` | 25.1 / 44.8 | 34.6 / 57.2 |
| `RawValue`, then `str::parse` | 28.2 / 65.1 | 45.2 / 79.7 |
| `RawValue`, then `fast-float2` | 18.7 / 45.1 | 31.7 / 34.3 |

The guess that buffering dominates was wrong: with one level of buffering, the time is about the same.
Direct parsing was kept because it needs no intermediate value per component and its errors keep
their position. Path tracking adds 15 to 35%, so it runs only in a second parse after a failure.
`fast-float2` would save 3 to 5 µs per vector, which did not justify a separate array parser.

## Findings

- `serde_json` with `raw_value` gives the key `$serde_json::private::RawValue` a special meaning when
  it comes first in an object, so a stored payload with that key might not parse again. It is rejected.
- Closing the connection at the body limit gave Python's `http.client` a broken pipe instead of the
  400. The server now discards the rest of the body, up to 256 MiB.
