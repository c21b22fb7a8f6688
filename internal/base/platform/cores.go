package platform

import (
	"runtime"
	"sync/atomic"
)

// CoreCount is the number of cores that the process may use. It is GOMAXPROCS at the start of the process, because the
// tuning governor later lowers that to the number of cores in use.
var CoreCount = runtime.GOMAXPROCS(0)

// HasIdleCores is set by the tuning governor while the process has recently had no work for some of those cores.
var HasIdleCores atomic.Bool
