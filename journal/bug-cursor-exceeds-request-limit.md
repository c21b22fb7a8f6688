# A cursor outgrew etcd's request limit (partly fixed)

**Found by** a review of the protocol (a model), by reading. No run has reached this size.

**Symptom.** Each cursor lists every unsealed window that has spans. At about 30,000 it exceeds etcd's request limit of 1.5 MiB, and its task can never commit again.

**Cause.** Collectors refused at 4,320 windows only while a stream was missing. Light traffic reaches no backlog limit during any other stall.

**Fix.** They now refuse at that number whatever the cause, if 1,440 of the windows are overdue: closed with final rules, or in cuts that decide has not read.
A refusal stops the admission floor, so it must not depend on windows that wait for the floor. No valid setting leaves that many overdue in a healthy cluster.

**Cost.** A stall of sealing stops ingest after three days, or after 72 minutes with windows of 1 s.

**Test.** `TestCursorStaysWithinRequestLimit`.

## After a long outage

The windows of an outage all wait for the floor. If it lasted for 30,000 windows, three weeks by default, and clients then delivered spans for each of them within `--lateness`, the cursor still got too large.
Refusing those spans would stop the floor for good, and closing their windows would lose them.

**Fix.** Above 5,000 windows, the counts are stored as compressed columns. A window then takes about 5 bytes instead of 50, or less with regular traffic.

**Cost.** Once those windows close, collectors refuse until most have sealed, at 64 a second. For 45,000 windows that took 11 minutes in the simulation.

**Tests.** `TestCursorStaysWithinRequestLimitAfterLongOutage`, `TestWindowCountsSurviveBothEncodings`.

**Open.** That attempt only moves the limit, to about 300,000 windows: seven months by default, and three days with windows of 1 s. Removing it needs the counts in objects, which the coordinator, status and every
merge partition would have to read. That was not built. `TestCursorStaysWithinRequestLimitAfterYearOfOutage` is expected to fail.
