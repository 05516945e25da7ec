# Text analysis, scoring and keyword prefixes

## Problem

A retailer's text index has a stemmer, stop words and folding, and all were errors. So was `scoring`. `match.prefix` read every payload:
234 to 283 ms of CPU time among 300,000 points. Only the chosen option of each table was built.

## One analyzer

`TextParams` gained one tagged field, `analysis`, and `qdrant/bm25` documents now build a `TextParams` too. A released index has no
such field and takes the former steps. Custom stop words need the heap, so `FieldType` is no longer `Copy`. Interning them would have kept that,
but would let a client leak memory. A logged filter carries the words, which limits them to 16 KiB.

| Multilingual tokenizer | Outcome |
| --- | --- |
| `icu_segmenter` | Has Japanese, and static data. Its Latin tokens differ from Qdrant's, so migrated vectors would not match new queries |
| `charabia`, with detected languages | Kanji alone are detected as Chinese, and beside kana as Japanese, so a query can be split unlike its document |
| **`charabia`, with the language fixed by the script** | Japanese is split with the Chinese dictionary, which takes 73 MB outside the memory account |

The first version passed a whole text without whitespace to the segmenter, which allocated 100 MB for 1.2 MB. It now gets at most 64 KiB.

Twelve texts in nine scripts were sent to Qdrant 1.18.3 too. With six sets of options, all `qdrant/bm25` vectors were equal, except the Japanese
text under the multilingual tokenizer. So were all 368 results of `match.text` under eight index configurations.

## Scoring

| Option | Drawback |
| --- | --- |
| A hidden sparse vector per index | `k`, `b` and the mean length vary by query, so stored weights and block maxima do not apply. A payload update would have to write a vector |
| Frequencies from the payloads of all matches | One read and one tokenization per posting |
| A frequency beside each posting | A second tree type, file format and transfer path |
| **Frequencies and lengths as ordinary terms** | No skipping; the index removes stale postings at once instead of lazily |

A token that occurs once, as most do, has no further posting. Others have one per set bit of their frequency minus 1. The length is the lowest key of its
row. A query reads it only if the score could still be among the best. A posting costs about 35 ns, against 2 ns for a sparse vector;
that was not tuned. Rows without an index are scored from their payloads by the same function, so the scores are equal during a build.

A property test assumed that the terms of a row are the union of those of its elements, and failed on a few seeds. That is false for lengths.

## Prefixes

| Option | Drawback |
| --- | --- |
| Keys that preserve order | 8 bytes do not distinguish SKUs or URLs |
| Prefix terms among the value terms, marked by their fingerprint | Facets and `match.except` would visit them all |
| **Prefix terms in the lower half of the keys** | A new field type; up to 37 more postings per value; no filter columns in posting lists |

A count by prefix now costs 0.3 ms at 30,000 and at 300,000 points. The cost for writes and memory was not measured.
Release 0.3.0 accepts `prefix: true`, so below cluster version 4 it still creates a plain keyword index.
