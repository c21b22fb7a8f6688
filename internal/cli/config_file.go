package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// configFile is a kong.Resolver: the values of a --config file, by flag name.
type configFile map[string]yaml.Node

// addConfigFlag passes SPANFOLD_CONFIG as --config. As a default path of kong, an unreadable file would be ignored.
func addConfigFlag(arguments []string) []string {
	if path := os.Getenv("SPANFOLD_CONFIG"); path != "" {
		return append([]string{"--config=" + path}, arguments...)
	}
	return arguments
}

func loadConfigFile(reader io.Reader) (kong.Resolver, error) {
	var document map[string]yaml.Node
	decoder := yaml.NewDecoder(reader)
	if err := decoder.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read --config: %w", err)
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("read --config: the file has several YAML documents, expected one")
	}
	values := configFile{}
	for key, value := range document {
		name := strings.ReplaceAll(key, "_", "-")
		if other, isSet := values[name]; isSet {
			return nil, fmt.Errorf("--config lines %d and %d both set %q", min(other.Line, value.Line), max(other.Line, value.Line), name)
		}
		values[name] = value
	}
	return values, nil
}

// Validate rejects keys that are not a flag of any command.
func (values configFile) Validate(application *kong.Application) error {
	unknown := maps.Clone(values)
	err := kong.Visit(application, func(element kong.Visitable, next kong.Next) error {
		if flag, isFlag := element.(*kong.Flag); isFlag {
			delete(unknown, flag.Name)
		}
		return next(nil)
	})
	for _, key := range slices.Sorted(maps.Keys(unknown)) {
		err = errors.Join(err, fmt.Errorf("--config line %d: unknown key %q", unknown[key].Line, key))
	}
	return err
}

// Resolve returns the file's value of flag, unless it is null or an environment variable sets it.
// A flag whose absence is dangerous has the tag null_is_empty, since a template with an unset variable gives null.
func (values configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	value, isSet := values[flag.Name]
	if !isSet || hasEnvironmentValue(flag) || flag.Tag.Has("command_line_only") {
		return nil, nil
	}
	if value.ShortTag() == "!!null" {
		if flag.Tag.Has("null_is_empty") {
			return "", nil
		}
		return nil, nil
	}
	if value.Kind == yaml.AliasNode {
		value = *value.Alias
	}
	if value.Kind == yaml.MappingNode && flag.IsMap() {
		var entries map[string]string
		var pairs []string
		err := value.Decode(&entries)
		for key, entry := range entries {
			pairs = append(pairs, key+"="+entry)
		}
		return kong.JoinEscaped(pairs, ';'), err
	}
	if value.Kind == yaml.ScalarNode {
		return value.Value, nil
	}
	var elements []string
	err := value.Decode(&elements)
	if flag.Tag.Sep != -1 {
		return kong.JoinEscaped(elements, flag.Tag.Sep), err
	}
	// With sep:"none", kong splits no string, and takes a list only as []any.
	list := make([]any, len(elements))
	for index, element := range elements {
		list[index] = element
	}
	return list, err
}
