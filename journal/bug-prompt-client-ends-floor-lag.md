# One prompt sample ends the floor's lag (open)

- **Found by** an independent tester (a model) of [the floor's lag](bug-confirmed-clocks-shorten-lateness.md), with `prompt_client_ends_floor_lag`. It predates that fix, which was meant to cover it.
- **Symptom:** the nodes restarted 80 s ahead, with a lateness of 60 s. The right clients paused for 12 s while a minority that shared the error went on. From then on all their spans got status 400.
  A current minority does the same to clients that are always late.
- **Cause:** one sample of 5 s lowers or clears `FloorLag.MaxSeconds`, and only another step raises it.
- **Not attempted, for lack of time:** keep the bound, and let each sample set the lag within it.
- **Test:** `TestBriefPromptClientEndsNoFloorLag`, expected to fail. `TestSteadyClientRetainsFloorLag` is its control.
