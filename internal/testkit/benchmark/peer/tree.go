package peer

// treeNode is a range of services, sorted by name. A leaf has no children.
type treeNode struct {
	services    []*serviceProfile
	left, right *treeNode
}

// planTree returns the binary tree over services with the lowest cost, in rule evaluations. A span costs
// copyCost at each inner node, where the Collector copies it for the second filter processor, and 1 for
// each rule of its leaf. The time is cubic in len(services).
func planTree(services []*serviceProfile, copyCost int64) *treeNode {
	type choice struct {
		cost       int64
		splitIndex int // 0 for a leaf.
	}
	choices := make([][]choice, len(services)) // choices[start][end] is for services[start:end].
	for start := len(services) - 1; start >= 0; start-- {
		choices[start] = make([]choice, len(services)+1)
		ruleSet := map[int]bool{}
		var spanCount int64
		for end := start + 1; end <= len(services); end++ {
			spanCount += services[end-1].spanCount
			for _, ruleIndex := range services[end-1].ruleIndexes {
				ruleSet[ruleIndex] = true
			}
			best := choice{cost: spanCount * int64(len(ruleSet))}
			for split := start + 1; split < end; split++ {
				if cost := spanCount*copyCost + choices[start][split].cost + choices[split][end].cost; cost < best.cost {
					best = choice{cost, split}
				}
			}
			choices[start][end] = best
		}
	}
	var buildNode func(start, end int) *treeNode
	buildNode = func(start, end int) *treeNode {
		node := &treeNode{services: services[start:end]}
		if split := choices[start][end].splitIndex; split != 0 {
			node.left, node.right = buildNode(start, split), buildNode(split, end)
		}
		return node
	}
	return buildNode(0, len(services))
}
