package upgrade_test

import (
	"slices"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
)

const repositoryRoute = "/api/v1/repos/game"

// waitForSidecarMigration reads a chain, which the server answers only after the migration.
func (f *fixture) waitForSidecarMigration() {
	for _, replica := range f.cluster.Replicas {
		_, _, err := f.NewClient("admin", replica.Name).GetChain(f.t.Context(), client.ChainQuery{Path: "Harbor.umap"})
		require.NoError(f.t, err)
	}
}

// migrateSidecarAnswers applies to the recorded answers what the migration does with the locks of two sidecars.
// The lock of Alone.umap.meta keeps its id, and the release of Split.umap.meta is audited.
func migrateSidecarAnswers(answers map[string]any) {
	list := answers[repositoryRoute+"/locks"].(map[string]any)
	list["locks"] = slices.DeleteFunc(list["locks"].([]any), func(element any) bool {
		lock := element.(map[string]any)
		if lock["path"] == "Unity/Locked/Alone.umap.meta" {
			lock["path"] = "Unity/Locked/Alone.umap"
		}
		return lock["path"] == "Unity/Locked/Split.umap.meta"
	})
	audit := answers[repositoryRoute+"/audit"].(map[string]any)
	release := map[string]any{"action": "force_release", "actor": "<upgrade>", "path": "Unity/Locked/Split.umap.meta", "subject": "admin"}
	audit["entries"] = append([]any{release}, audit["entries"].([]any)...)
}

// continueSidecars requires each kind of unlanded sidecar edit in the script's change_sidecars to land.
func (f *fixture) continueSidecars() {
	if len(f.release.sidecarLocks) == 0 {
		return
	}
	carol := f.join("carol", "b")
	requireScale := func(name, scale string) {
		require.Contains(f.t, carol.ReadFile("Unity/"+name+".umap.meta"), "scale: "+scale+"\n")
	}
	for _, name := range []string{"Held", "Locked/Alone", "Locked/Split"} {
		carol.RunExpectingFailure("locked by bob", "git", "causal", "lock", "Unity/"+name+".umap.meta")
	}

	// An edit beside that of the asset has a link, and comes with a carry.
	editFile(carol, "Unity/Both.umap", "an edit on top of the carry")
	requireScale("Both", "2")

	// The others refuse no lock, on the trunk or on their own branch.
	carol.RunGit("switch", "other-sidecars")
	carol.RunGit("causal", "lock", "Unity/Contested.umap")
	carol.RunGit("switch", "main")
	carol.RunGit("causal", "lock", "Unity/Setting.umap", "Unity/Contested.umap")
	carol.RunGit("causal", "unlock", "--all")

	// Their merge needs a choice.
	carol.RunExpectingFailure("Unity/Setting.umap.meta", "git", "causal", "merge", "sidecars")
	carol.RunGit("causal", "merge", "--theirs", "Unity", "sidecars")
	carol.RunGit("causal", "submit", "--overwrite")
	carol.RunExpectingFailure("Unity/Contested.umap.meta", "git", "causal", "merge", "other-sidecars")
	carol.RunGit("causal", "merge", "--ours", "Unity/Contested.umap", "other-sidecars")
	carol.RunGit("causal", "submit")
	for _, name := range []string{"Both", "Carried", "Setting", "Contested"} {
		requireScale(name, "2")
	}
	require.Equal(f.t, carol.GetRevision("origin/main"), carol.GetRevision("HEAD"))
}
