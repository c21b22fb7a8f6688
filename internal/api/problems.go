package api

// AddRemedy returns an element of Status.Problems: what is wrong, and the command or action that resolves it.
func AddRemedy(problem, remedy string) string { return problem + ". To resolve: " + remedy }

// AddRemedies is AddRemedy for each of problems, which it modifies.
func AddRemedies(problems []string, remedy string) []string {
	for index, problem := range problems {
		problems[index] = AddRemedy(problem, remedy)
	}
	return problems
}
