// Package upgrade_test runs the current programs on a cluster, a backup and a clone that
// an earlier release wrote. scripts/upgrade-fixture.sh makes the archive and says what is in it.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const archivePath = "testdata/5ce105f.tar.gz"

func TestMain(m *testing.M) { testcluster.Main(m) }

// fixture is an extracted archive whose cluster runs the current causald.
type fixture struct {
	*testcluster.Repository
	t       *testing.T
	cluster *testcluster.Cluster
	// shell works in the archive's directory.
	shell *testcluster.Shell
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	archive, err := filepath.Abs(archivePath)
	require.NoError(t, err)
	shell := testcluster.NewShell(t)
	shell.Run("tar", "-xzf", archive)
	cluster := testcluster.Start(t, testcluster.Options{Directory: shell.GetPath("cluster")})
	return &fixture{Repository: cluster.GetRepository("game"), t: t, cluster: cluster, shell: shell}
}

// join returns a new clone in which setup has run.
func (f *fixture) join(user, replicaName string) *testcluster.Shell {
	shell := f.Clone(user, replicaName)
	shell.RunGit("causal", "setup")
	return shell
}

// openClone returns alice's archived clone. Only the replicas' ports and the program's
// path are updated, as an upgrade in place keeps both. Setup does not run again.
func (f *fixture) openClone() *testcluster.Shell {
	var locations struct {
		URLs    []string
		Program string
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.shell.ReadFile("locations.json")), &locations))
	replacements := []string{locations.Program, testcluster.BuildProgram(f.t, "git-causal")}
	for index, url := range locations.URLs {
		replacements = append(replacements, url, f.cluster.Replicas[index].URL)
	}
	clone := f.cluster.NewUserShell("alice").ChangeDirectory(f.shell.GetPath("clone"))
	clone.WriteFile(".git/config", strings.NewReplacer(replacements...).Replace(clone.ReadFile(".git/config")))
	return clone
}

// requireAnswers requires every replica to give the answers that the file recorded.
// It skips the request paths that end with one of changedSuffixes.
func (f *fixture) requireAnswers(fileName string, changedSuffixes ...string) {
	var answers map[string]any
	require.NoError(f.t, json.Unmarshal([]byte(f.shell.ReadFile(fileName)), &answers))
	for _, suffix := range changedSuffixes {
		delete(answers, "/api/v1/repos/game"+suffix)
	}
	require.NotEmpty(f.t, answers)
	for _, replica := range f.cluster.Replicas {
		for path, expected := range answers {
			requireSuperset(f.t, replica.Name+path, expected, f.readAnswer(replica.URL+path))
		}
	}
}

func (f *fixture) readAnswer(url string) (answer any) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, url, nil)
	require.NoError(f.t, err)
	request.SetBasicAuth("admin", f.cluster.Tokens["admin"])
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	require.NoError(f.t, json.NewDecoder(response.Body).Decode(&answer))
	return answer
}

// requireSuperset compares two JSON values. Objects in actual may have more fields.
func requireSuperset(t *testing.T, location string, expected, actual any) {
	require.IsType(t, expected, actual, location)
	switch expected := expected.(type) {
	case map[string]any:
		for name, value := range expected {
			requireSuperset(t, location+"."+name, value, actual.(map[string]any)[name])
		}
	case []any:
		require.Len(t, actual, len(expected), location)
		for index, value := range expected {
			requireSuperset(t, fmt.Sprintf("%s[%d]", location, index), value, actual.([]any)[index])
		}
	default:
		require.Equal(t, expected, actual, location)
	}
}

// requireConsistency runs "causald verify", which compares the replicas and hashes every object.
func (f *fixture) requireConsistency() {
	require.Contains(f.t, f.shell.Run("causald", "verify", "--dev", "cluster"), "All replicas agree")
}
