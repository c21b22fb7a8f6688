package cli

// RulesCommand groups the commands that manage rules.
type RulesCommand struct {
	Check    RulesCheckCommand    `cmd:"" help:"Validate rule files offline and report every error."`
	Apply    RulesApplyCommand    `cmd:"" help:"Create a rule set from rule files and roll it out."`
	Status   RulesStatusCommand   `cmd:"" help:"Show the rule sets and the progress of the rollout, or the rules of one set."`
	Diff     RulesDiffCommand     `cmd:"" help:"Show what applying rule files would change."`
	History  RulesHistoryCommand  `cmd:"" help:"Show what each rule set changed."`
	Rollback RulesRollbackCommand `cmd:"" help:"Create a rule set with the rules of an earlier one."`
	Suspend  RulesSuspendCommand  `cmd:"" help:"Stop evaluating rules until they are resumed."`
	Resume   RulesResumeCommand   `cmd:"" help:"Evaluate suspended rules again."`
	Test     RulesTestCommand     `cmd:"" help:"Run unit tests of rules offline."`
	Import   RulesImportCommand   `cmd:"" help:"Convert a Collector configuration's spanmetrics, servicegraph and tail_sampling sections to a rule file."`
	Preview  RulesPreviewCommand  `cmd:"" help:"Estimate the matches, groups and cost of rules from stored traces."`
}
