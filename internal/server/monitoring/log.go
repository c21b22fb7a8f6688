package monitoring

import (
	"io"
	"log/slog"
)

// LogConfig selects the format and the level of a node's log.
type LogConfig struct {
	Format string     `default:"text" enum:"text,json" help:"Format of the log on standard error: text or json."`
	Level  slog.Level `default:"info" help:"Lowest level that is logged: debug, info, warn or error."`
}

// IsJSON reports whether each line of the log must be a JSON object.
func (config LogConfig) IsJSON() bool { return config.Format == "json" }

// NewLogger returns a logger that writes one line per record to output.
func (config LogConfig) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: config.Level}
	if config.IsJSON() {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
