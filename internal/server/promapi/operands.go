package promapi

import "github.com/prometheus/prometheus/promql/parser"

// markOperands sets selectorPlan.operandSet. Any node but a set operator combines the values of its children.
func markOperands(selectors []plannedSelector) {
	// selectingChildCounts counts the children that contain a selector.
	selectingChildCounts := map[*nodePath]int{}
	for _, selected := range selectors {
		for ancestor := selected.path.parent; ancestor != nil; ancestor = ancestor.parent {
			if selectingChildCounts[ancestor]++; selectingChildCounts[ancestor] > 1 {
				break
			}
		}
	}
	setNumbers := map[*nodePath]int{}
	for _, selected := range selectors {
		for ancestor := selected.path.parent; ancestor != nil; ancestor = ancestor.parent {
			binary, isBinary := ancestor.node.(*parser.BinaryExpr)
			if selectingChildCounts[ancestor] < 2 || isBinary && binary.Op.IsSetOperator() {
				continue
			}
			if setNumbers[ancestor] == 0 {
				setNumbers[ancestor] = len(setNumbers) + 1
			}
			selected.operandSet = setNumbers[ancestor]
		}
	}
}

// findSparseOperandSets maps each operand set with a sum over less than a window to itself. Such a set is empty at
// most times, so it shares no period with other selectors.
func findSparseOperandSets(selectors []plannedSelector) map[int]int {
	sparseSets := map[int]int{}
	for _, selected := range selectors {
		isSum := selected.function != nil && selected.function.isAdditive() && !selected.function.isNewestOnly
		for _, loader := range selected.loaders {
			if isSum && loader.family.maxIntervalSeconds*1000 > selected.rangeMillis {
				sparseSets[selected.operandSet] = selected.operandSet
			}
		}
	}
	return sparseSets
}
