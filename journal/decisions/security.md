# Peer encryption, client access control and parser fuzzing

## Peer traffic

Operators should distribute one string, not certificates. The budget was about 1 µs per small frame
and 1 GiB/s per bulk connection.

| Option | Outcome |
| --- | --- |
| Noise with a pre-shared key (`snow`) | Not built. It has no stream layer, so the record framing would be ours, and client TLS needs rustls anyway. |
| rustls with raw public keys | Not built. It needs custom certificate verifiers. |
| rustls with a certificate derived from the secret, trusted as the only root | Chosen. It uses the standard verifiers, and our part is one key derivation call. |

Three runs of the `overhead` example: loopback, both ends on one thread, the fastest of 100 rounds,
dev profile, on a shared 32-core machine with a load average near 100.

| Frame | TCP, µs | TLS, µs |
| --- | --- | --- |
| 128 B | 9.6, 8.9, 9.6 | 11.9, 10.7, 9.3 |
| 6 KiB | 9.9, 9.5, 8.2 | 13.3, 12.5, 10.3 |
| 1 MiB | 170, 188, 163 | 656, 621, 690 |

That is about 1 µs per side for a small frame. The noise is as large as the effect, as the third run
shows. The 64 KiB read buffer below rustls was not measured by itself.

The listener returns a connection before its handshake has run. The transport's handshake task and
timeout therefore cover TLS too, and a silent client cannot delay other peers.

## Client access

REST and gRPC share one accept loop and one middleware. `axum::serve` has no header timeout, and
neither it nor tonic's server can answer a connection above a limit with an error that names the
limit. The cost is that the server no longer interprets `grpc-timeout`; it relies on the client to
cancel the stream at its deadline.

The access table lists the public and read-only routes, and everything else needs the read-write key.
A rule by HTTP method would not work, because most reads are `POST`s.

Body bytes are reserved as they arrive. Reserving by `Content-Length` would let idle connections claim
the whole limit, and gRPC has no such header. Likewise, the result limit counts bytes actually read:
an estimate from `limit` would refuse the common request for 1,000,000 points of a small collection.

## Fuzzing

Every parser assumed that data with a valid checksum came from our writer. That is false for replica
files, because an uploaded snapshot brings its own checksums. So the tests recompute checksums, and
then use the result: they open, search, rewrite and checkpoint the replica.

| Input | Before the fixes |
| --- | --- |
| WAL | 30 panics in 2,120 seeds: an append without entries, index 0, sequence 0 |
| Archive | 13 panics in 3,000 seeds: tuning parameters that were not JSON |
| Peer connection | 5 of 3,000 seeds allocated up to 512 MiB for a length prefix alone |
| Record, point, field and posting files | All four tests failed, and the test process aborted |

The replica fixes came from reading each `assert` and index expression behind the loader, and are in
`checkpoint/validation.rs` and `segment/validation.rs`. They add passes over the in-memory tables when
a replica opens; that cost was not measured. Payload text is still not validated, because the loader
reads no records.

## Uploaded content

Opening a replica reads no record, so an upload with a payload that was not JSON was restored, and the
first parse panicked. Returning errors from every parse would leave a shard that cannot apply its log.
A check during the install would run on every replica, after the collection has been created. Instead,
the node that holds a shard's uploaded files loads them read-only and parses each record, before the
restore begins. This costs one more read of the upload, which was not measured. The uploaded
replication state needs no check, because every restore replaces it.

That load had no memory limit. An archive could declare 4,096 manifests of 256 MiB, list one file many times,
or spread its rows over 2^32 numbers, so that a point of about 10 bytes allocates several kB. A fixed limit
would refuse large valid shards. The node instead estimates the memory from the descriptors and the highest
row, and reserves it against its available memory before each step. The factors of that estimate come from
the data structures, not from measurements, and it omits the parse of one payload at a time.
