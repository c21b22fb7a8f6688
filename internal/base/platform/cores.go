package platform

import "runtime"

// CoreCount is the number of cores that the process may use. It is GOMAXPROCS at the start of the process, because the
// tuning governor later lowers that to the number of cores in use.
var CoreCount = runtime.GOMAXPROCS(0)
