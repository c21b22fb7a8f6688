//go:build !linux

package tuning

import "context"

// RunHugePages returns at once, because only Linux has transparent huge pages.
func RunHugePages(context.Context, int64) {}
