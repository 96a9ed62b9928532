// Package upgrade_test runs the current programs on a cluster, a backup and a clone that
// each earlier release wrote. scripts/upgrade-fixture.sh makes the archives and says what is in them.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// release is a released version with an archive in testdata.
type release struct {
	commit string
	// hasIdentities reports that the release's locks belong to working copies.
	hasIdentities bool
	// retractsWholeMoves reports that the release's retract of a source also voids the destination.
	retractsWholeMoves bool
	// carriedPaths are the files of the pending private carry in the archived clone.
	carriedPaths []string
	// sidecarLocks are the paths of the locks on assets with sidecars, apart from carriedPaths, after the migration.
	sidecarLocks []string
}

var releases = []release{
	{commit: "5ce105f"},
	{commit: "33e25ab", hasIdentities: true, retractsWholeMoves: true, carriedPaths: []string{"Mast.umap"}},
	{commit: "697aad8", hasIdentities: true, retractsWholeMoves: true, carriedPaths: []string{"Mast.umap"}},
	{
		commit: "eb6fd39c", hasIdentities: true, retractsWholeMoves: true, carriedPaths: []string{"Mast.umap", "Unity/Carried.umap"},
		sidecarLocks: []string{"Unity/Held.umap", "Unity/Locked/Alone.umap", "Unity/Locked/Split.umap"},
	},
	{commit: "665398b9", hasIdentities: true, retractsWholeMoves: true, carriedPaths: []string{"Mast.umap"}},
}

func TestMain(m *testing.M) { testcluster.Main(m) }

// fixture is an extracted archive whose cluster runs the current causald.
type fixture struct {
	*testcluster.Repository
	t       *testing.T
	release release
	cluster *testcluster.Cluster
	// shell works in the archive's directory.
	shell *testcluster.Shell
}

// runForEachRelease runs test on a fixture of each release, in parallel.
func runForEachRelease(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release.commit, func(t *testing.T) {
			t.Parallel()
			test(t, startFixture(t, release, extractArchive(t, release)))
		})
	}
}

// extractArchive returns a shell in a directory with the release's files.
func extractArchive(t *testing.T, release release) *testcluster.Shell {
	archive, err := filepath.Abs("testdata/" + release.commit + ".tar.gz")
	require.NoError(t, err)
	shell := testcluster.NewShell(t)
	shell.Run("tar", "-xzf", archive)
	return shell
}

func startFixture(t *testing.T, release release, shell *testcluster.Shell) *fixture {
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{Directory: shell.GetPath("cluster")})
	return &fixture{Repository: cluster.GetRepository("game"), t: t, release: release, cluster: cluster, shell: shell}
}

// join returns a new clone in which setup has run.
func (f *fixture) join(user, replicaName string) *testcluster.Shell {
	shell := f.Clone(user, replicaName)
	shell.RunGit("causal", "setup")
	return shell
}

// openClone returns alice's archived clone. Only the replicas' ports, the program's path and the clone's
// location are updated, as an upgrade in place keeps them. Setup does not run again.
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
	if f.release.hasIdentities {
		f.updateLocation(clone)
	}
	return clone
}

// updateLocation records the clone's current host and path, so that it does not count as a copy of the archived one.
func (f *fixture) updateLocation(clone *testcluster.Shell) {
	const identityPath = ".git/causal-identity.json"
	var identity map[string]any
	require.NoError(f.t, json.Unmarshal([]byte(clone.ReadFile(identityPath)), &identity))
	host, err := os.Hostname()
	require.NoError(f.t, err)
	identity["host"], identity["git_directory"] = host, clone.RunGit("rev-parse", "--absolute-git-dir")
	content, err := json.Marshal(identity)
	require.NoError(f.t, err)
	clone.WriteFile(identityPath, string(content))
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
	if len(f.release.sidecarLocks) > 0 {
		f.waitForSidecarMigration()
		migrateSidecarAnswers(answers)
	}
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
