package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/bench/report"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

var tinyRepositoryFlags = []string{"--files=2000", "--branches=20", "--commits=40", "--directory-width=100"}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var output strings.Builder
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestBadArgumentsAreRefusedWithTheirCause(t *testing.T) {
	for arguments, expectedText := range map[string]string{
		"crunch --scale huge":                "not small, studio or 10x",
		"crunch --files 10":                  "below the minimum",
		"crunch --lock-rate 1":               "at least the push rate",
		"crunch --replicas 1":                "names a replica outside a to a",
		"crunch --cluster x.json --rtt none": "none of the others can be",
		"crunch --cluster missing.json":      "missing.json",
		"failover --cluster x.json":          "cannot use --cluster",
		"suite crunch unknown":               `no benchmark called "unknown"`,
		"suite crunch saturate":              "pass --rtt none",
	} {
		if _, err := runCommand(t, strings.Fields(arguments)...); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%s returned %v; expected %q", arguments, err, expectedText)
		}
	}
}

func TestGenerateWritesABareRepositoryAndNeverOverwrites(t *testing.T) {
	gitDirectory := filepath.Join(t.TempDir(), "game.git")
	arguments := append([]string{"generate", gitDirectory}, tinyRepositoryFlags...)
	if _, err := runCommand(t, arguments...); err != nil {
		t.Fatal(err)
	}
	if refs, err := os.ReadFile(filepath.Join(gitDirectory, "packed-refs")); strings.Count(string(refs), " refs/heads/") != 20 {
		t.Errorf("packed-refs does not have 20 branches (%v):\n%s", err, refs)
	}
	if _, err := runCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), "must not exist") {
		t.Errorf("a second generate returned %v", err)
	}
}

func TestRunningClusterGivesAJSONReport(t *testing.T) {
	manifestPath := filepath.Join(testcluster.Start(t, testcluster.Options{VoterCount: 1}).Directory, devcluster.ManifestName)
	output, err := runCommand(t, append([]string{"submit", "--json", "--standing-locks=10", "--cluster", manifestPath}, tinyRepositoryFlags...)...)
	require.NoError(t, err)
	var result report.Report
	if err := json.Unmarshal([]byte(output), &result); err != nil || result.Setup.Size.FileCount != 2000 || result.Figures[0].Value <= 0 {
		t.Errorf("the report is %q (%v)", output, err)
	}
}

func TestCacheDirectoryReusesTheRepositoryOfARunningCluster(t *testing.T) {
	manifestPath := filepath.Join(testcluster.Start(t, testcluster.Options{VoterCount: 1}).Directory, devcluster.ManifestName)
	arguments := append([]string{
		"crunch", "--cluster", manifestPath, "--cache-dir", t.TempDir(),
		"--standing-locks=10", "--lock-rate=0", "--push-rate=0", "--watchers=0", "--fetch-rate=50", "--warmup=0s", "--duration=200ms",
	}, tinyRepositoryFlags...)
	for run, isLoadExpected := range []bool{true, false} {
		output, err := runCommand(t, arguments...)
		require.NoError(t, err)
		if isLoaded := strings.Contains(output, "setup: push main"); isLoaded != isLoadExpected {
			t.Errorf("run %d pushed the repository: %t; expected %t:\n%s", run, isLoaded, isLoadExpected, output)
		}
	}
}
