# An empty `team:` in a config file pruned all teams' rules

- **Found by** an independent tester (a model) of the clients, with `null_team_prunes_all_teams`. Release 0.3.0 has it too.
- **Symptom:** a template with an unset variable gave `team:`, and `rules apply --prune` with an admin token deleted another team's rules.
- **Cause:** a null value counted as an absent key, so the guard against an empty `--team` did not see it.
- **Fix:** that flag takes null as the empty string, which the guard refuses.
- **Cost:** a file that means all teams must omit the key.
- **Test:** `TestNullTeamDoesNotSelectAllTeams`.
