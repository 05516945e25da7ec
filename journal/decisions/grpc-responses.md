# Encoding payloads for gRPC

## Problem

A payload is stored as JSON text. A response parsed it into JSON values, converted those to hash maps of protobuf values, measured
them at each level of nesting, and encoded them. One profile of unfiltered searches on three nodes with 60,000 384-d points had these shares:

| Index | Kernel | HTTP/2, tonic and axum | Allocator | Storage and query | tokio | JSON, protobuf and hash maps | `memset` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 29% | 25% | 7.4% | 6.4% | 5.4% | 4.5% | 3.7% | 0.8% |

## Options

| Option | Result |
| --- | --- |
| Transcode the text in one pass, into one buffer per point | Chosen. A test compares it with the client library's conversion. |
| Read records into uninitialized buffers | Not built. It needs unsafe code for at most 0.8%, and global rescoring removes most of these reads. |

The gain is bounded by the 3.7% and a part of the allocator's share. It was not measured alone, and is below the noise of the
[comparison that includes it](read-frames.md#with-delegation-again).
