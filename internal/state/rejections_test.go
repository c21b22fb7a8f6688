package state

import "testing"

func TestFutureRejectionsDisplaceNoPastWindow(t *testing.T) {
	const now = 1_000_000
	var rejections Rejections
	for _, direction := range []int64{1, -1} {
		rejections.AddSpan(now-1, nil, now)
		for index := range int64(10_000) {
			rejections.AddSpan(now+direction*(10+index), nil, now)
		}
		windows, mayLackOlder := rejections.ListWindows(now)
		if len(windows) > 2*maxRejectedWindows || rejections.ByWindow[now-1] == 0 || mayLackOlder != (direction < 0) {
			t.Errorf("direction=%d: window_count=%d newest_past_count=%d may_lack_older=%t",
				direction, len(windows), rejections.ByWindow[now-1], mayLackOlder)
		}
	}
}
