# The series of `count_values` reserve uncounted memory (open)

- **Found by** a developer (a model), who applied an allocation bound to further queries of a test.
- **Symptom.** `count(last_over_time(count_values("v", vector(time()))[5s:1ms]))` allocates about 400 MB for 5,000 samples, and a longer range allocates proportionally more.
- **Cause.** The engine reserves up to 5,000 samples for each result series, and counts only those that it fills.
- **Fix.** None was attempted, for lack of time. A hook on the operand could charge each distinct value, as [for joins](bug-join-labels.md).
- **Test.** Expected to fail: `TestReservedSamplesOfCountValuesAreBounded`.
