package importer_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/importer"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// createSource returns a repository with default branch master. Branch A edits
// f.umap, A and B both edit g.umap, and branch C has two spellings of one path.
func createSource(cluster *testcluster.Cluster) *testcluster.Shell {
	source := cluster.NewUserShell("admin")
	source.RunGit("init", "--initial-branch=master")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("f.umap", "f0")
	source.CommitFile("g.umap", "g0")
	source.RunGit("tag", "--annotate", "--message=first", "v1")
	source.RunGit("tag", "V1")
	for branch, edits := range map[string][]string{"A": {"f.umap", "g.umap"}, "B": {"g.umap"}, "C": {"F.umap"}} {
		source.RunGit("switch", "--create", branch, "master")
		for _, path := range edits {
			source.CommitFile(path, path+" on "+branch)
		}
	}
	source.RunGit("switch", "master")
	return source
}

func runImport(t *testing.T, cluster *testcluster.Cluster, repository *testcluster.Repository, options importer.Options) (string, error) {
	t.Helper()
	var report strings.Builder
	options.Server, options.Report, options.Progress = cluster.NewClientConfig("b", repository.Name, "admin"), &report, io.Discard
	err := importer.Run(t.Context(), options)
	return report.String(), err
}

func requireReport(t *testing.T, report string, err error, expectedLines ...string) {
	t.Helper()
	for _, expected := range expectedLines {
		if err != nil || !strings.Contains(report, expected) {
			t.Fatalf("import gave error %v; expected none, and %q in:\n%s", err, expected, report)
		}
	}
}

func TestImportAdoptsUnlandedEditsReportsForksAndCanBeTakenOutAgain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), createSource(cluster)
	findings := []string{
		"forked: g.umap in scope default, on branches A B", "clash: F.umap and f.umap on branch C", "ref clash: refs/tags/v1 and refs/tags/V1",
	}

	report, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory, IsDryRun: true})
	requireReport(t, report, err, findings...)
	if refs := source.RunGit("ls-remote", repository.GetURL("a")); refs != "" {
		t.Fatalf("the dry run left refs:\n%s", refs)
	}
	report, err = runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	requireReport(t, report, err, append(findings, "of which 6 were uploaded now")...)
	report, err = runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	requireReport(t, report, err, "of which 0 were uploaded now")

	exported := repository.Clone("alice", "c", "--mirror")
	exported.RunGit("lfs", "fetch", "--all")
	const listObjects = "find . -path '*lfs/objects/*' -type f -exec basename {} ';' | sort"
	if actual, expected := exported.Run("sh", "-c", listObjects), source.Run("sh", "-c", listObjects); actual != expected {
		t.Errorf("exported LFS objects:\n%s\nexpected:\n%s", actual, expected)
	}
	if actual, expected := exported.RunGit("show-ref"), strings.Replace(source.RunGit("show-ref"), "master", "main", 1); actual != expected {
		t.Errorf("exported refs:\n%s\nexpected:\n%s", actual, expected)
	}
	alice := repository.NewClient("alice", "a")
	chain, _, err := alice.GetChain(t.Context(), client.ChainQuery{Path: "f.umap"})
	if err != nil || len(chain.Links) != 1 || chain.Links[0].Revision != source.GetRevision("A~") {
		t.Errorf("chain of f.umap = %+v, %v; expected the edit on A", chain.Links, err)
	}
	if _, err := alice.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{"f.umap"}}); api.GetCode(err) != api.CodeBehind {
		t.Errorf("lock on main gave %v; expected it to be behind", err)
	}
}

func TestImportWithALostLFSObjectChangesNoRefUnlessAllowed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{}) // Its garbage collection would disturb other tests.
	repository, source := cluster.NewRepository(), createSource(cluster)
	source.Run("sh", "-c", `rm "$(grep -rlx g0 .git/lfs/objects)"`)

	report, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	if err == nil || !strings.Contains(report, "g.umap points to LFS object") || source.RunGit("ls-remote", repository.GetURL("a")) != "" {
		t.Fatalf("import gave error %v; expected a refusal that names g.umap and changes no ref:\n%s", err, report)
	}
	report, err = runImport(t, cluster, repository, importer.Options{Source: source.Directory, AllowsMissingLFS: true})
	requireReport(t, report, err, "of which 0 were uploaded now", "The server has every branch")

	// The object turns up later. Only its upload tells the server to keep it.
	admin := repository.NewClient("admin", "a")
	found := client.Object{OID: fmt.Sprintf("%x", sha256.Sum256([]byte("g0"))), Size: 2}
	require.NoError(t, admin.UploadObject(t.Context(), found, strings.NewReader("g0")))
	if _, err := admin.CollectGarbage(t.Context(), api.GCRequest{GraceSeconds: new(uint32(0))}); err != nil {
		t.Fatal(err)
	}
	if content := repository.Clone("alice", "c").ReadFile("g.umap"); content != "g0" {
		t.Errorf("g.umap = %q; expected the uploaded content", content)
	}
}

func TestImportReportsAnLFSConfigThatNamesAnotherServer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	source := cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile(".lfsconfig", "[lfs]\n\tlocksverify = false\n")
	source.RunGit("branch", "clean")
	source.CommitFile(".lfsconfig", "\ufeff[LFS]\r\n\tURL = https://ci:secret@old.example/lfs\r\n")
	source.RunGit("switch", "--create", "old")
	source.CommitFile(".lfsconfig", "[lfs]\nurl = x\npushurl = y\n[remote \"origin\"]\nlfsurl = z\n")

	for _, isDryRun := range []bool{true, false} {
		options := importer.Options{Source: source.Directory, IsDryRun: isDryRun}
		report, err := runImport(t, cluster, cluster.NewRepository(), options)
		requireReport(t, report, err, "sets lfs.url on branches main, old", "sets lfs.pushurl on branches old",
			"sets remote.origin.lfsurl on branches old", "git config --file .lfsconfig --unset-all lfs.url")
		require.NotContains(t, report, "on branches clean")
		require.NotContains(t, report, "secret")
	}
}

func TestRepeatedImportPassesOverALockOnlyOnRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	first := source.CommitFile("f.umap", "f0")
	_, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	require.NoError(t, err)
	request := api.LockRequest{Branch: "main", Paths: []string{"f.umap"}}
	_, err = repository.NewClient("alice", "a").Lock(t.Context(), request)
	require.NoError(t, err)
	source.CommitFile("f.umap", "f1")

	_, err = runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	require.ErrorContains(t, err, "f.umap")
	require.Contains(t, source.RunGit("ls-remote", repository.GetURL("c"), "main"), first)

	report, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory, Overwrites: true})
	requireReport(t, report, err, "forked: f.umap")
}
