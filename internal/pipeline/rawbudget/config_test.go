package rawbudget

import (
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func TestTeamBudgetNeedsATeamName(t *testing.T) {
	for team, isValid := range map[string]bool{"": false, " ": false, "checkout": true} {
		budgets := map[string]int64{team: 100}
		for _, err := range []error{Config{TeamRawBudget: budgets}.Validate(), ValidateOverrides(api.BudgetSettings{TeamRawBudgets: budgets})} {
			if (err == nil) != isValid {
				t.Errorf("team=%q: the error is %v, expected it to be valid: %t", team, err, isValid)
			}
		}
	}
}
