# Long tests depended on the time of day and the ephemeral ports

**Found by** a run of `make test-operations` and `make failpoints`.

| Symptom | Cause | Fix |
|---|---|---|
| `TestLongLargeRulesAreExact` found no rows | It allowed 10 s for an activation that takes up to 47 s, and then read a window before its rules' first | It reads the activation time from the API |
| A restarting node got "address already in use" | Free ports were searched from 10,000 to 30,000, and that machine's ephemeral ports began at 16,384 | Ports below the system's range come first (`TestPortsBelowEphemeralRangeAreSearchedFirst`) |
