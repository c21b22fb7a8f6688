# Validating only new attributes

| Target | Result |
|---|---|
| The prototype's gain of 0.74 to 0.96 µs per span, without assembly, and without trusting fingerprints | Missed: 0.21 µs in the microbenchmark on a quiet machine, and about 0.6 µs in a cluster on a busy one |
| The same records and errors as release 0.4.0 | Met, by fuzzing |

## Problem

Parsing was a fifth of a collector's CPU time. Of a span's 12 attributes, 10 repeat one of the same record, but each was validated, hashed through two calls,
and compared after three dependent loads: its slot, its entry and its text.

## Design

- The scanner leaves a span's attributes to the batch, which validates one only when it enters the dictionary. After a failure the whole request is validated again, for the same message as before.
- A slot holds the text's position, the column and the code. The text shares its bytes with the value, so it is copied once.
- 94% of the attributes have 16 to 64 bytes. Four overlapping blocks cover those, so they are hashed and compared without a branch on the length. The hash is a keyed multiplication per block, in plain Go.
  Equal hashes decide nothing: the bytes are always compared.
- The slots of a span's attributes are loaded together before any is used. The decoder does the same for slots, entries and texts.
- A table shrinks by half at most when it is reset. Reduce resets it between a large and a small pass, and had regrown it in every flush, which was 18% of a collector's allocated bytes.

## Measurements

`go test ./internal/pipeline/digest -run NONE -bench Record/spans=700`, in ns per span. The quiet machine is an AMD EPYC, with three alternating runs. On the busy one, a Xeon, both versions shared one core.

| Step | Quiet: before; after | Busy: before; after |
|---|---|---|
| Parse | 1,018–1,022; 803–853 | 1,414; 1,055 |
| Decode | Not measured alone | 559; 540 |

In two simultaneous clusters of 6 collectors with TLS, the collectors took 10.24 against 10.82 µs per span (one pair). An earlier pair showed no gain, with only the first step below.

| Step, cumulative | Parse, as a share of before (busy) |
|---|---|
| Lazy validation, the new slots and the block hash | 0.80–0.85 |
| Loads without bounds checks, a loop for consecutive attribute fields, and packing the order in a register | 0.75–0.79 |

A fuzzer compared the records, defects and error messages with those of release 0.4.0, and found no difference.

## What failed

**Branch-free tokens in the encoder and decoder.** The guess was that the unpredictable choice between a new and a known value dominates both. With arithmetic in place of those branches, values copied
in fixed blocks, and pending values without pointers, encoding took 317–321 against 335–337 ns and decoding 385–418 against 397–419, including the prefetching that was kept.
That is 0.2% of the whole for obscure code. It is in `experiments/branch-free-codec.diff`.

## What stands in the way

Parsing is now limited by instructions, with no function above a sixth of it. The prototype was faster because it compared no text, and hashed 64 bytes per instruction.
Go's vector package needs `GOEXPERIMENT=simd`, which `go install` does not set, and a library's hash costs a call and branches on the length for each attribute.
Two attributes per span are new in a record of 700 spans, and are still validated, split and copied. Only dictionaries that outlast a record remove those.
