# The fault test's backup had no sealed rows

- **Found by:** a developer (a model), with `-interfaces -first-seed 1` and the short schedule. It failed in both of two runs.
- **Symptom:** "check backup_results made no comparison", without a violation.
- **Cause:** The test, not the system. It restores the last backup that ran wholly within a fault. The first rows seal a lateness and a hold after the traffic starts, which is during the second of the four episodes. The other two stop the metadata, so their backups fail.
- **Fix:** After the schedule, up to four `pause` episodes follow until such a backup has sealed rows. The schedule's own episodes, random draws and limits are unchanged, and the check still requires a comparison.
- **Test:** That command.
