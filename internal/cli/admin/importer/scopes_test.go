package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/admin/importer"
	"causal.example/causal/internal/testing/testcluster"
)

func TestImportRefusesToGuessAScopeAndTakesTheAdminsChoice(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("f.umap", "f0")
	addBranch := func(name, start string) {
		source.RunGit("switch", "--force-create", name, start)
		source.CommitFile(name+".txt", "from "+start)
	}
	addBranch("feature/early", "main")
	addBranch("feature/merged", "main")
	addBranch("develop", "main")
	addBranch("release/1", "develop")
	source.RunGit("merge", "feature/merged")
	addBranch("hotfix/1", "release/1")
	addBranch("develop", "develop")
	addBranch("feature/late", "develop")
	source.RunGit("switch", "main")
	source.CommitFile("version.txt", "0")
	source.RunGit("branch", "release/0", "main")
	addBranch("hotfix/0", "release/0")
	addBranch("main", "main")
	patterns := api.SetPatternsRequest{Patterns: []api.ScopePattern{{Pattern: "release/*"}}}
	_, err := repository.NewClient("admin", "a").SetPatterns(t.Context(), patterns)
	require.NoError(t, err)
	tryImport := func(isDryRun bool, scopes ...string) (string, error) {
		return runImport(t, cluster, repository, importer.Options{Source: source.Directory, IsDryRun: isDryRun, Scopes: scopes})
	}

	for _, isDryRun := range []bool{true, false} {
		report, err := tryImport(isDryRun)
		require.ErrorContains(t, err, string(api.CodeAmbiguousScope))
		for _, branch := range []string{"develop", "feature/late", "feature/merged", "hotfix/1"} {
			require.Contains(t, report, branch+" could join default or release/1\n")
		}
		require.Contains(t, report, "hotfix/0 could join default or release/0\n")
	}
	_, err = tryImport(false, "develop:unknown")
	require.ErrorContains(t, err, "does not exist")
	_, err = tryImport(false, "release/1:default")
	require.ErrorContains(t, err, "cannot join")
	require.Empty(t, source.RunGit("ls-remote", repository.GetURL("a")))

	scopes := []string{"develop:default", "feature/merged:default", "hotfix/0:release/0", "hotfix/*:release/1"}
	for _, isDryRun := range []bool{true, false} {
		report, err := tryImport(isDryRun, scopes...)
		requireReport(t, report, err, "scope: hotfix/0 joins release/0", "scope: hotfix/1 joins release/1")
	}
	for _, branches := range [][]string{
		{"main", "develop", "feature/early", "feature/late", "feature/merged"}, {"release/0", "hotfix/0"}, {"release/1", "hotfix/1"},
	} {
		_, err := repository.NewClient("alice", "a").Lock(t.Context(), api.LockRequest{Branch: branches[0], Paths: []string{"f.umap"}})
		require.NoError(t, err)
		for _, branch := range branches[1:] {
			_, err := repository.NewClient("bob", "a").Lock(t.Context(), api.LockRequest{Branch: branch, Paths: []string{"f.umap"}})
			testcluster.RequireCode(t, err, api.CodeHeld)
		}
	}

	// The server now knows which scope had each commit first.
	addBranch("release/1", "release/1")
	addBranch("later-fix", "release/1")
	report, err := tryImport(false)
	requireReport(t, report, err, "scope: later-fix joins release/1")
}
