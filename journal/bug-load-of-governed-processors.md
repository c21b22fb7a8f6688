# A worker's load depended on its current GOMAXPROCS

An independent tester (a model) found this by reading the code.

**Cause.** The CPU probe divided the CPU time of 30 s by the current GOMAXPROCS, which the governor keeps near the cores in use. So a worker that uses 1.1 of 3 cores could report 37, 55 or 100%.
The simulator divides by the host's cores, and so did not show it. At first only `cpu_percent` of the pipeline view was wrong. Then [delegates](slow-hosts.md) began to read it, with thresholds of 60 and 85%.

**Fix.** The probe divides by the cores that the process may use. `TestLoadIsRelativeToCoreCountInsteadOfGOMAXPROCS` reported 100% instead of 0 before. The effect on delegates was not reproduced.

Workers that share a machine without a CPU limit each count all its cores, and so report too little.
