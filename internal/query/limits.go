package query

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
)

// maxRankedRowCount limits the rows that a query with top holds in memory, over all its windows.
const maxRankedRowCount = 200_000

// limitRankedRows returns a visitor that adds rows to top, up to maxRankedRowCount retained ones.
func limitRankedRows(top *topRows) rowVisitor {
	rowCount := 0
	return func(key merge.ResultKey, value []byte) error {
		if len(top.windows[key.WindowEnd]) < top.count {
			rowCount++
		}
		if rowCount > maxRankedRowCount {
			return api.NewBadRequestError(fmt.Errorf("top=%d selects more than %d rows; lower top or shorten the time range", top.count, maxRankedRowCount))
		}
		return top.addRow(key, value)
	}
}
