# One team's change kept all teams' old rules active

**Found by** an independent tester (a model) of the pipeline, with `interval_change_keeps_old_rule_set.py` and `resume_after_abandon_has_no_rows.py`.
After one team changed an interval to 24 h, the others' deleted and suspended rules ran until midnight, and a changed rule counted each span in two
versions. During another team's overlap, an abandoned rule had no rows after its resumption.

**Cause.** An activation had one end, so an overlap or a handover extended the whole set, and no later apply shortened it.

**Fix.** Each rule of an activation has its own end. An apply recomputes the ends of the rules that it changes, in every scheduled set. The handover starts from
the version that queries show, not from the newest set, whose version may never have run. That also corrects the printed times, and the overlap
of a second apply for one boundary. Old records keep their meaning.

**Rejected.** Storing only earlier ends fails for a daily rule, whose window may belong to a set that ended hours ago: extending that set would revive
its other rules. Storing only later ends lists every rule if all change with an overlap. The most frequent end is therefore the default.

**Cost.** The schedule, which every poll carries, grows by 21 bytes per listed rule, up to 16,000. While a set with such a list is active,
each apply compiles the current window's rules again. Activations and `GET /rules/{number}` have new optional fields.

**Tests.** internal/ruleset/activation_test.go. Two of them are seeded: a rule has the same windows with and without the other rules' changes, and
edits leave no gap in its timeline. The second found two mistakes of the first attempt, with intervals that do not divide each other. Both pass with `-seed-count=1500`.
