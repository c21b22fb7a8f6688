# One refusal before a crash loop stopped sealing

**Found by** an independent tester (a model) of the core, with `refusal_before_crash_loop_stops_sealing`. Release 0.3.0 has it.

**Symptom.** With the only collector 12 s down and 22 s up, the floor stayed at the first refusal's window for all 11 cycles, although every retry had succeeded.

**Cause.** An outage within 30 s of a refusal moved the refusal to the present. That restarted its lateness, and qualified it for the next outage.

**Fix.** The outage moves the refusal only by its own duration, so the service between outages adds up.

**Cost.** After such an outage, a refused span has the rest of its lateness, which is up to 30 s less than before.

**Test.** `TestOutagesOnlyPauseTheLatenessOfARefusal`.
