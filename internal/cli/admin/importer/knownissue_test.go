package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/admin/importer"
	"causal.example/causal/internal/testing/testcluster"
)

// importAdoptedEdit imports a source whose branch A has edited f.umap. The source is on main.
func importAdoptedEdit(t *testing.T) (_ *testcluster.Repository, source *testcluster.Shell, repeatImport func(overwrites bool) (string, error)) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init", "--initial-branch=main")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("f.umap", "f0")
	source.RunGit("switch", "--create", "A")
	source.CommitFile("f.umap", "f1")
	source.RunGit("switch", "main")
	repeatImport = func(overwrites bool) (string, error) {
		return runImport(t, cluster, repository, importer.Options{Source: source.Directory, Overwrites: overwrites})
	}
	_, err := repeatImport(false)
	require.NoError(t, err)
	return repository, source, repeatImport
}

func TestKnownIssueSecondImportRefusesTheSquashOfADeletedBranch(t *testing.T) {
	_, source, repeatImport := importAdoptedEdit(t)
	source.RunGit("switch", "A")
	source.CommitFile("f.umap", "f2")
	source.Run("sh", "-c", "git switch main && git merge --squash A && git commit -m Squash && git branch -D A")

	report, err := repeatImport(false)

	testcluster.FailIfFixed(t, err == nil, report)
	require.ErrorContains(t, err, "f.umap")
	_, err = repeatImport(true)
	require.NoError(t, err)
}

func TestKnownIssueTrunkCannotLockAFileAfterASecondImportForksItsAdoptedEdit(t *testing.T) {
	repository, source, repeatImport := importAdoptedEdit(t)
	source.RunGit("switch", "--create", "B")
	source.CommitFile("f.umap", "f1 on B")
	source.RunGit("switch", "main")
	report, err := repeatImport(false)
	requireReport(t, report, err, "forked: f.umap")

	_, err = repository.NewClient("alice", "a").Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{"f.umap"}})

	testcluster.FailIfFixed(t, err == nil, "the lock was granted")
	require.Equal(t, api.CodeBehind, api.GetCode(err))
}

func TestKnownIssueImportReportsAForkOfAMoveThatAMergeCombinedWithAnEdit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init", "--initial-branch=main")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("f.umap", "f0")
	source.Run("sh", "-c", "git switch -c A && git mv f.umap g.umap && git commit -m Move && git switch main")
	source.CommitFile("f.umap", "f1")
	source.Run("sh", "-c", "git switch A && git merge -s ours --no-commit main")
	source.CommitFile("g.umap", "f1")
	source.Run("sh", "-c", "git mv g.umap h.umap && git commit -m 'Move again' && git switch main")

	report, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory})

	require.NoError(t, err)
	testcluster.FailIfFixed(t, !strings.Contains(report, "forked:"), report)
}
