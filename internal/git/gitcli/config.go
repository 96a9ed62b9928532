package gitcli

import (
	"context"
	"slices"
	"strings"
)

// Setting is one configuration entry. Git reports the section and the variable
// name of Key in lower case.
type Setting struct {
	Key   string
	Value string
}

// Config is the effective configuration, in the order in which Git reads it.
type Config []Setting

// ReadConfig returns the configuration of all scopes.
func (r Runner) ReadConfig(ctx context.Context) (Config, error) {
	output, err := r.Read(ctx, "config", "--list", "-z")
	if err != nil {
		return nil, err
	}
	return ParseConfig(output), nil
}

// ParseConfig decodes the output of "git config -z".
func ParseConfig(output string) Config {
	var config Config
	for _, field := range SplitFields(output) {
		key, value, hasValue := strings.Cut(field, "\n")
		if !hasValue {
			value = "true"
		}
		config = append(config, Setting{Key: key, Value: value})
	}
	return config
}

// GetAll returns every value of key.
func (c Config) GetAll(key string) []string {
	var values []string
	for _, setting := range c {
		if setting.Key == key {
			values = append(values, setting.Value)
		}
	}
	return values
}

// Get returns the last value of key, or "" if it has none.
func (c Config) Get(key string) string {
	for _, setting := range slices.Backward(c) {
		if setting.Key == key {
			return setting.Value
		}
	}
	return ""
}

// HasSection reports whether any key is in section.
func (c Config) HasSection(section string) bool {
	return slices.ContainsFunc(c, func(setting Setting) bool { return strings.HasPrefix(setting.Key, section+".") })
}

// WriteConfig replaces the values of key in the repository's configuration.
// Without values it removes the key.
func (r Runner) WriteConfig(ctx context.Context, key string, values ...string) error {
	if len(values) == 0 {
		const exitCodeNoSuchKey = 5
		if err := r.Run(ctx, "config", "--local", "--unset-all", key); !HasExitCode(err, exitCodeNoSuchKey) {
			return err
		}
		return nil
	}
	mode := "--replace-all"
	for _, value := range values {
		if err := r.Run(ctx, "config", "--local", mode, "--", key, value); err != nil {
			return err
		}
		mode = "--add"
	}
	return nil
}
