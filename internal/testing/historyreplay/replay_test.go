package historyreplay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/evidence/evidencetest"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// createHistory returns a repository with one commit per map. An empty content deletes the file.
func createHistory(t *testing.T, commits ...map[string]string) string {
	shell := testcluster.NewShell(t)
	shell.RunGit("init")
	for _, files := range commits {
		for path, content := range files {
			if content == "" {
				shell.RunGit("rm", "--", path)
			} else {
				shell.WriteFile(path, content)
			}
		}
		shell.RunGit("add", "--all", "--force")
		shell.RunGit("-c", "user.name=author", "-c", "user.email=author@example.com", "commit", "--message", "Work")
	}
	return shell.Directory
}

func replayHistory(t *testing.T, programDirectory, sourceDirectory string, methods ...string) *Report {
	report, err := Run(t.Context(), testcluster.GetShared(t).Cluster, Options{
		SourceDirectory: sourceDirectory, Revision: "HEAD", BranchLength: 1, LandingMethods: methods,
		LockableExtensions: []string{"prefab"}, ProgramDirectory: programDirectory, WorkDirectory: t.TempDir(),
		Log: t.Output(),
	})
	require.NoError(t, err)
	return report
}

func buildAsset(payload string) string {
	return string(evidencetest.BuildAsset(nil, []byte(payload)))
}

func TestHistoryWithMovesLandsByEachMethod(t *testing.T) {
	t.Parallel()
	pointer := string(lfspointer.Pointer{OID: strings.Repeat("a", 64), Size: 9}.Encode())
	source := createHistory(t,
		map[string]string{
			"Content/Box.uasset": buildAsset("box"), "-tree é.png": pointer, ".gitignore": "*.png",
			"Door.prefab": "door", "Door.prefab.meta": "guid: 01",
		},
		map[string]string{"main.cpp": "// This commit is combined with the next one."},
		map[string]string{
			"Content/Box.uasset":   string(evidencetest.BuildRedirector("/Game/Crate", nil)),
			"Content/Crate.uasset": buildAsset("crate"),
		},
		map[string]string{"-tree é.png": "", "Art/Oak.png": pointer, "Door.prefab.meta": "guid: 01\nscale: 2"},
		map[string]string{"Door.prefab": "", "Door.prefab.meta": "", "Gate.prefab": "gate", "Gate.prefab.meta": "guid: 01"},
	)
	programDirectory := filepath.Dir(testcluster.BuildProgram(t, "git-causal"))
	report := replayHistory(t, programDirectory, source, "merge", "squash", "rebase")
	require.Equal(t, &Report{CommitCount: 3, LandingCount: 3, MoveCount: 3}, report)
}

func TestFaultsOfAClientAreReported(t *testing.T) {
	t.Parallel()
	// The faulty client refuses one submit with destructive advice, and silently omits a file from another.
	programDirectory := t.TempDir()
	script := `#!/bin/sh
if [ "$2" = --json ] && grep -qs refuse Door.prefab; then
	printf %s '{"code": "behind", "message": "Refused.\nRemove it:  git rm --force Door.prefab"}'
	exit 5
fi
[ "$2" != --json ] || rm -f Omitted.prefab
exec '` + testcluster.BuildProgram(t, "git-causal") + `' "$@"
`
	require.NoError(t, os.WriteFile(filepath.Join(programDirectory, "git-causal"), []byte(script), 0o700))
	source := createHistory(t,
		map[string]string{"Door.prefab": "door"},
		map[string]string{"Omitted.prefab": "omitted", "Kept.prefab": "kept"},
		map[string]string{"Door.prefab": "refuse", "Omitted.prefab": ""},
	)
	report := replayHistory(t, programDirectory, source, "merge")
	var kinds []Kind
	for _, finding := range report.Findings {
		kinds = append(kinds, finding.Kind)
	}
	require.Equal(t, []Kind{WrongTree, RefusedCommit, AdviceRemovedFile}, kinds)
	require.Equal(t, 2, report.RestartCount)
	require.Error(t, report.Validate())
}

func TestUnrelatedDeleteAndCreateHaveNoEvidence(t *testing.T) {
	graph := evidenceGraph{}
	graph.addCommit(
		tree{"Box.prefab": {blobID: "1"}, "Sign.prefab": {blobID: "2"}},
		tree{"Box.prefab": nil, "Sign.prefab": nil, "Crate.prefab": {blobID: "1"}, "Lamp.prefab": {blobID: "3"}},
	)
	require.True(t, graph.areConnected("Box.prefab", "Crate.prefab"))
	require.False(t, graph.areConnected("Sign.prefab", "Lamp.prefab"))
	require.False(t, graph.areConnected("Box.prefab", "Lamp.prefab"))
}
