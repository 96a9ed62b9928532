package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
)

// bootstrap writes the data of the first replica of a new cluster.
func (c *Cluster) bootstrap(ctx context.Context, members []consensus.Member) error {
	first, err := config.Load(c.Replicas[0].ConfigPath)
	if err != nil {
		return err
	}
	if !c.options.MayBeOtherRelease {
		return provision.Bootstrap(first, members)
	}
	root := filepath.Join(c.Directory, "init")
	arguments := []string{"init", "--data-dir", "data", root}
	for _, member := range members {
		arguments = append(arguments, member.Name+"="+member.Address)
	}
	if _, err := c.runExecutable(ctx, arguments...); err != nil {
		return err
	}
	return errors.Join(os.Rename(filepath.Join(root, first.Name, "data"), first.DataDirectory), os.RemoveAll(root))
}

// requestAdminToken makes AdminName a cluster admin and returns a new token.
func (c *Cluster) requestAdminToken(ctx context.Context) (string, error) {
	if c.options.MayBeOtherRelease {
		return c.runExecutable(ctx, "user", "bootstrap", AdminName, "--config", c.Replicas[0].ConfigPath)
	}
	settings, err := config.Load(c.Replicas[0].ConfigPath)
	if err != nil {
		return "", err
	}
	token, err := provision.RequestAdminToken(ctx, settings, AdminName)
	return token.Secret, err
}

// removeDefaultKeys rewrites a configuration file without its top-level keys at
// their default value, which another release would refuse if it lacks them.
func removeDefaultKeys(configPath string) error {
	text, readErr := os.ReadFile(configPath)
	defaultText, marshalErr := toml.Marshal(config.NewDefault())
	var values, defaults map[string]any
	err := errors.Join(readErr, marshalErr, toml.Unmarshal(text, &values), toml.Unmarshal(defaultText, &defaults))
	if err != nil {
		return err
	}
	maps.DeleteFunc(values, func(key string, value any) bool { return reflect.DeepEqual(value, defaults[key]) })
	if text, err = toml.Marshal(values); err != nil {
		return err
	}
	return os.WriteFile(configPath, text, 0o600)
}

// runExecutable runs causald and returns its standard output.
func (c *Cluster) runExecutable(ctx context.Context, arguments ...string) (string, error) {
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, c.options.Executable, arguments...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &messages)
	}
	return strings.TrimSpace(string(output)), nil
}
