package api

// Suspension is the part of an ApplyRequest that suspends or resumes rules. It has either Reason or Resume.
type Suspension struct {
	Rules  []string `json:"rules"`
	Reason string   `json:"reason,omitempty"`
	Resume bool     `json:"resume,omitempty"`
	// Abandon also discards the open windows of the suspended recording rules.
	Abandon bool `json:"abandon,omitempty"`
}
