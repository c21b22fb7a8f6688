package web

import "net/http"

func checkUsageView(mock *programmableAPI, page *browser) {
	mock.setText("/usage", http.StatusOK, `{"end": 600, "period_seconds": 100, "rules": [], "teams": [
		{"team": "", "received_spans": 1000, "refused_spans": 0, "rejected_spans": 0, "stored_bytes": 0, "group_count": 0, "rule_cost": 0,
			"shares": {"received_spans": 0.25, "stored_bytes": 0, "group_count": 0, "rule_cost": 0}},
		{"team": "<b>sales</b>", "received_spans": 3000, "refused_spans": 70, "rejected_spans": 20, "stored_bytes": 2048, "group_count": 4, "rule_cost": 55,
			"max_spans_per_second": 25, "is_limited": true, "shares": {"received_spans": 0.75, "stored_bytes": 1, "group_count": 0.5, "rule_cost": 0.1}}]}`)
	mock.openView(page, "usage")
	page.waitForText("tbody", "(no team)")
	page.checkTexts("tbody tr:first-child td", "<b>sales</b> refusing", "3,000 (75%)", "30", "25", "70", "20", "2 KiB (100%)", "–", "4 (50%)", "55 (10%)")
}
