# A team's query of all results failed

An independent tester (a model) ran `spanfold query` without a rule name, with a `read:TEAM` token, while two teams sent spans. It got 503, `rule version … is unknown`.

Such a query finalized the unsealed runs in one pass, which needs the definition of every rule in them, and a team's request has only its own. The test had asked only after all windows with rows were sealed.

A team's query now reads one version at a time, as a query with a rule name does. So it also no longer reads other teams' sealed rows. `TestNoResponseToTeamDependsOnHiddenValues` now asks during an open window too.
