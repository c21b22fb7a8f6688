# A waiting client with variable work is slower under the 210 ms commit interval

- **Found by** an independent tester (a model). **Not fixed.**
- **Symptom.** One HTTP client sends 50 spans, waits for the reply, and then works for a uniformly random time. Requests per second, in one simultaneous pair each on a busy machine:

  | Work, ms | Light clients | Seconds | 10e299f | Now |
  |---|---|---|---|---|
  | 0 | 0; 12 | 15 | 222; 208 | 222; 208 |
  | 5 to 40 | 2 | 40 | 35.0 | 34.8 |
  | 20 to 60 | 0; 12 | 15 | 14.5; 14.6 | 11.9; 14.0 |
  | 20 to 60 | 0; 2 | 40 | 15.8; 14.2 | 15.3; 13.7 |
  | 50 to 150 | 2 | 40 | 7.8 | **5.8** |

- **Cause.** The [detector](commit-interval.md) needs prompt or equal gaps after the replies. A client that sends 512 spans at a time does not depend on it.
- **Not tried.** Such a client has exactly one request in each long interval, which a Poisson client has in at most 37% of them.
- **Test.** `TestWaitingClientWithVariableGapKeepsItsRate` is expected to fail.

Since then, a resource with a request in every batch [gets the short interval](commit-interval.md), whatever its gaps. The test has no resources, so it now describes a client whose first resource varies.
