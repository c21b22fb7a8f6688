# One invalid value in a request

The JavaScript SDK writes every number for which `Number.isInteger` holds as an `intValue`, including 1e21. The transcoder
failed at the first bad value, and clients do not retry a 400, so the whole batch was lost. Protobuf had the same fault for
deep nesting, oversized resources and wrong wire types.

| Option | Result |
|---|---|
| Let the scanner report a malformed span as a defect | Not built. Requests are stored as they arrive, so streams would hold malformed spans, at which a reducer of 0.1.0 stops during a rollout |
| Drop only the bad attribute | Not built. Rules would count the span in a wrong group, and its sender would see a success |
| After a failed validation, rewrite the request with placeholders and validate it again | Chosen. Valid requests take no additional pass, stored requests stay well-formed, and rejections are counted by the existing code |

JSON uses the same rewrite: the transcoder leaves a marker for a value that it cannot convert. Markers and placeholders are
larger than the smallest input that they replace, so only the first few carry a message, and their numbers are limited.

A number outside its type becomes a double only if its text is the exact or the shortest form of one. Rounding
18446744073709551615 would merge distinct IDs in a group, so it becomes a string. Exact arithmetic also removed a misread: an
`intValue` of 1.00000000000000000001 had been read as 1.

CPU time per span of `otlptest.BuildTraces`, in three alternating runs on a busy 2-core machine: JSON conversion took 20.7 to
22.2 µs before and 21.0 to 23.1 µs after, and validation 1.5 to 1.8 µs before and 1.4 to 1.7 µs after.
