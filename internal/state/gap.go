package state

// Gap is the time between a backup and the cluster into which it was restored. The spans that the
// backup's cluster acknowledged from Start on may be missing. The next cluster was created before End.
type Gap struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}
