package localcluster

import (
	"path/filepath"
	"strings"

	"github.com/spanfold/spanfold/internal/security"
)

// FindCAFile returns the path of the CA's certificate in the last --tls-dir of nodeArguments, or "" if there is none.
func FindCAFile(nodeArguments []string) string {
	var directory string
	for index, argument := range nodeArguments {
		if value, hasPrefix := strings.CutPrefix(argument, "--tls-dir="); hasPrefix {
			directory = value
		} else if index > 0 && nodeArguments[index-1] == "--tls-dir" {
			directory = argument
		}
	}
	if directory == "" {
		return ""
	}
	return filepath.Join(directory, security.CAFileName)
}
