# A restore replaced the rules' schedule

**Found by** an independent tester (a model) of the operator's tools, with `restore_omits_open_long_window.py` and
`restore_activates_pending_rule_change.py`. A daily rule counted 0 of 748 spans after a restore, and a removal that was due the next day applied at once.

**Cause.** The restore ended all saved sets, and activated a copy of the newest from the new cluster's first window.

**Fix.** Every activation with an unsealed window is restored with its times, ends and abandoned windows. The gap already labels a long window partial.
The copy remains, to record the restore, but starts no earlier than its original. Times that wrong clocks gave would now have survived
`--discard-from`, so it moves all changes to its time if any was applied since.

**Cost.** None known. Backups of all releases have the activations.

**Tests.** `TestRestoreContinuesSchedule`, `TestRestoreDiscardsActivationTimesOfWrongClocks`.
