# Dictionaries that last for a flush

| Target | Result |
|---|---|
| The stream's copy at 44 bytes per span | Met: 42, from 51 |
| Less CPU time | Met in the fleet shape: about 1 µs less |
| A collector at 3,333 spans/s under 200 MiB | Met: 171, from 131 |
