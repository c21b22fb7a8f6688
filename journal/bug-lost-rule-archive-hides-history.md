# An unreadable archive hid the recent history of rules

**Found by** an independent tester (a model) of [the archive of rule sets](large-rule-sets.md), by losing both of an archive's holders.

**Symptoms.** While they were down, even the newest entry of the history failed. After their removal, a rollback to a lost set got a server error instead of 404.

**Fix.** The history reads the archives only once it has reached the oldest set in the metadata. The rollback says that the set is lost.

**Test.** `TestLossOfRuleArchiveAffectsOnlyItsSets` also removes both holders, and restores a backup that lacks the lost sets. Those steps were correct already.
