# An accepted rule set could not be decoded

**Found by** an independent tester (a model) of the pipeline, with `undecodable_rule_set_stops_sealing.py`. A file of 170 KB with a group name of
64 KiB and 2,100 rules stopped sealing and every later rule change. A tester of the guards also made a set of 120,000 rules from two
applies (`rule_count_limit_is_per_request.py`).

**Cause.** An apply checked the request and the compressed set. The decoder limited the uncompressed JSON, which repeats the group and team in each rule.

**Fix.** `checkSetLimits` bounds the count and text of every combined and interim set, and names have at most 1,024 bytes. The encoder and decoder
handle one rule at a time, and the decoder shares equal strings, so a stuck cluster reads its set after the upgrade. A set that is already
above a limit may change as long as it does not grow, and a suspension is never checked.

**Cost.** Files with a longer name must shorten it. Decoding does five map lookups per rule.

**Tests.** `TestOversizedSetCanBeDecodedAndReduced`, `TestLimitsApplyToCombinedSet`, `TestParseRejectsLongNames`.
