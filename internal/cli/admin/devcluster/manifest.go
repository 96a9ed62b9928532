package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/google/renameio/v2"
)

// ManifestName is the file in the cluster's directory that appears when the
// cluster is ready.
const ManifestName = "cluster.json"

// ShellScriptName is the script beside it that sets ALICE_URL and the like, points the administration
// commands at the cluster, and adds the directory of Options.Executable, which also has git-causal, to PATH.
const ShellScriptName = "urls.sh"

// Manifest tells other programs how to use a running cluster.
type Manifest struct {
	Repository string `json:"repository"`
	// Users maps each user name to a token.
	Users    map[string]string `json:"users"`
	Replicas []ManifestReplica `json:"replicas"`
}

// ManifestReplica describes one replica in a Manifest.
type ManifestReplica struct {
	Name          string   `json:"name"`
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// ReadManifest reads the manifest of the cluster in directory.
func ReadManifest(directory string) (*Manifest, error) {
	return readJSON[Manifest](filepath.Join(directory, ManifestName))
}

func (c *Cluster) writeManifest() error {
	manifest := Manifest{Repository: RepositoryName, Users: c.Tokens}
	for _, replica := range c.Replicas {
		manifest.Replicas = append(manifest.Replicas, ManifestReplica{
			Name: replica.Name, URL: replica.URL, PID: replica.GetPID(), DataDirectory: replica.DataDirectory, Command: replica.Command,
		})
	}
	script := fmt.Appendf(nil, "export PATH=%s:\"$PATH\"\n", shellescape.Quote(filepath.Dir(c.options.Executable)))
	script = fmt.Appendf(script, "export CAUSAL_SERVER=%s CAUSAL_USER=%s CAUSAL_TOKEN=%s\n", c.Replicas[0].URL, AdminName, c.Tokens[AdminName])
	for _, user := range WriterNames {
		script = fmt.Appendf(script, "%s_URL=%s\n", strings.ToUpper(user), c.GetCloneURL(user))
	}
	if err := renameio.WriteFile(filepath.Join(c.Directory, ShellScriptName), script, 0o600); err != nil {
		return err
	}
	return writeJSON(filepath.Join(c.Directory, ManifestName), manifest)
}

// GetCloneURL returns the URL of RepositoryName with the credentials of one of
// WriterNames. Each of them gets another replica, as if in another office.
func (c *Cluster) GetCloneURL(user string) string {
	replica := c.Replicas[slices.Index(WriterNames, user)%len(c.Replicas)]
	return strings.Replace(replica.URL, "://", "://"+user+":"+c.Tokens[user]+"@", 1) + "/" + RepositoryName + ".git"
}

// savedCluster is what a restart needs. Its file exists once the cluster has
// been bootstrapped, and has Tokens once the accounts exist.
type savedCluster struct {
	roleCounts
	Tokens map[string]string `json:"tokens"`
}

func (c *Cluster) getSavedPath() string { return filepath.Join(c.GetConfigDirectory(), "dev.json") }

// readSaved returns nil for a new cluster.
func (c *Cluster) readSaved() (*savedCluster, error) {
	saved, err := readJSON[savedCluster](c.getSavedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return saved, err
}

func readJSON[T any](path string) (*T, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(text, value); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return value, nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600)
}
