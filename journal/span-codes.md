# Dictionary codes instead of compressed requests

## Problem

A stream record held S2-compressed requests and 19 bytes of digests per span. Reduce decompressed and scanned them again, and
every later step compressed protobuf once more. [Extraction](ingest-extraction.md) and [Parquet](parquet-blocks.md) had added
columns beside the rows, and lost. A prototype that replaced the rows took 2.5 to 2.9 µs per span from ingest to block, against
6.2, with 77 to 101 bytes per span of a record, plus digests, against 130.

## Design, and where it differs from the prototype

| Prototype | Here | Why |
|---|---|---|
| Spans round-trip byte for byte | The same message, in canonical field order | An encoder that pads its length varints would otherwise put every field into an opaque column, which rules cannot read |
| One lookup of a field's raw bytes | In a decoded batch, a lookup of column and value | A decoder has only (column, value), and must fill the same dictionary |
| A shape is the sequence of fields | A sorted set, and the order is one more value | With shuffled attributes nearly every sequence is new. A sum of column hashes finds the set without sorting |
| One code per field | A base row with the same name, and the codes that differ | Most values follow from the span's name |
| Literals are marked in the record | Each batch decides for itself | A record of 250 spans is too short to show which values repeat |
| Digests beside the spans | Derived from the uncompressed IDs and times | 53 ns per span instead of 19 bytes |

## Measurements

`go test -run NONE -bench Record ./internal/pipeline/digest`, on a busy 2-core virtual machine. Each time is the fastest of 25
passes over each record, in ns per span. The generator shuffles each span's attributes, which costs 7 bytes.

| Variant, 250 spans per record | Validate and parse | Encode | Derive digests | Decode | Bytes per span |
|---|---|---|---|---|---|
| As built, with `maphash` | 1,324-1,332 | 353-355 | 52 | 407-447 | 69.8; 53.8 with 2,500 spans |
| An own hash and comparison of four overlapping words | 1,246-1,270 | 355 | 52 | 391 | |
| Hashes in a first loop, a direct-mapped column cache, half the table load, a fast path for short fields | 1,311-1,313 | 358 | 52 | 418 | |

The guess was that branches on the length of each text made a lookup cost 30 to 40 ns. **It was mostly wrong:** removing them
gained 5%, and hashing ahead nothing. Whether a value is new is itself unpredictable. Neither variant is kept.

Two changes are kept:

| Change | Evidence | Gain |
|---|---|---|
| The decoder prefetches 64 slots before it looks them up, and ingest clears its table just before use | In a cluster's kernel profile, 56% of a lookup was the cache miss on its slot | Decode 446 to 423 ns with warm caches; not measured by itself in a cluster |
| Ingest looks up an attribute's raw bytes once, as the prototype did, and splits only a new one | Two lookups per attribute were the wrong choice for ingest | Parse 1,359 to 1,137 ns; 1,245 to 1,066 on another machine |

## Not built

Dictionaries across records would save at most the 16 bytes between the two record sizes above, and part of the decoding.
A reader could then start only at a dictionary reset, but cuts, both of reduce's cursors, hedges and saved parts all start at any record.
