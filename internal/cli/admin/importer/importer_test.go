package importer_test

import (
	"crypto/sha256"
	"encoding/hex"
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

func TestImportUploadsSeveralBatchesAndSkipsThemWhenRepeated(t *testing.T) {
	t.Parallel()
	const fileCount = 1100
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init", "--initial-branch=main")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	objects := make([]client.Object, fileCount)
	for index := range objects {
		content := fmt.Sprintf("map %d", index)
		source.WriteFile(fmt.Sprintf("%d.umap", index), content)
		objects[index] = client.HashObject([]byte(content))
	}
	source.RunGit("add", ".")
	source.RunGit("commit", "--quiet", "--message=Add maps")

	report, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory, UploadCount: 16})

	requireReport(t, report, err, "LFS objects: 1100 ", "of which 1100 were uploaded now")
	durable, err := repository.NewClient("admin", "a").SelectDurableObjects(t.Context(), objects)
	require.NoError(t, err)
	require.ElementsMatch(t, objects, durable)
	report, err = runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	requireReport(t, report, err, "of which 0 were uploaded now")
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
	requireReport(t, report, err, "of which 0 were uploaded now", "missing: g.umap points to", "The server has every branch")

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
	for _, holder := range []string{"alice", "admin"} {
		t.Run(holder, func(t *testing.T) { testImportOverLock(t, holder) })
	}
}

func testImportOverLock(t *testing.T, holder string) {
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	first := source.CommitFile("f.umap", "f0")
	_, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	require.NoError(t, err)
	request := api.LockRequest{Branch: "main", Paths: []string{"f.umap"}}
	_, err = repository.NewClient(holder, "a").Lock(t.Context(), request)
	require.NoError(t, err)
	source.CommitFile("f.umap", "f1")

	_, err = runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	require.ErrorContains(t, err, "f.umap")
	require.Contains(t, source.RunGit("ls-remote", repository.GetURL("c"), "main"), first)

	report, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory, Overwrites: true})
	requireReport(t, report, err, "forked: f.umap")
}

func TestImportRefusesACloneWithFetchedCommitsThatItWouldOmit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, origin, clone := cluster.NewRepository(), cluster.NewUserShell("admin"), cluster.NewUserShell("admin")
	origin.RunGit("init")
	origin.CommitFile("code.txt", "1")
	clone.RunGit("clone", "--origin", "old/server", origin.Directory, ".")
	tip := origin.CommitFile("code.txt", "2")
	origin.RunGit("branch", "feature")
	clone.RunGit("fetch")

	_, err := runImport(t, cluster, repository, importer.Options{Source: clone.Directory})
	require.ErrorContains(t, err, "refs/remotes/old/server/feature has no local branch")
	clone.RunGit("branch", "feature", tip)
	_, err = runImport(t, cluster, repository, importer.Options{Source: clone.Directory})
	require.ErrorContains(t, err, "refs/remotes/old/server/main has commits that branch main lacks")

	clone.RunGit("pull")
	tip = clone.CommitFile("code.txt", "3")
	_, err = runImport(t, cluster, repository, importer.Options{Source: clone.Directory})
	require.NoError(t, err)
	require.Contains(t, clone.RunGit("ls-remote", repository.GetURL("a"), "main"), tip)
}

// triggerWriter calls trigger for each write that starts with prefix.
type triggerWriter struct {
	prefix  string
	trigger func()
}

func (w triggerWriter) Write(text []byte) (int, error) {
	if strings.HasPrefix(string(text), w.prefix) {
		w.trigger()
	}
	return len(text), nil
}

func TestImportUploadsAgainWhatWasCollectedBeforeItsPush(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	repository, source := cluster.NewRepository(), createSource(cluster)
	source.Run("mv", ".git/lfs", ".git/assets")
	source.RunGit("config", "lfs.storage", "assets")
	collectedCount := 0
	collectGarbage := func() {
		// The replica writes the objects of a bulk upload after its reply.
		testcluster.WaitUntil(t, "a collection has deleted an uploaded object", func() bool {
			report, err := repository.NewClient("admin", "a").CollectGarbage(t.Context(), api.GCRequest{GraceSeconds: new(uint32(0))})
			require.NoError(t, err)
			collectedCount += report.Replicas[0].LFSObjectCount
			return collectedCount > 0
		})
	}

	require.NoError(t, importer.Run(t.Context(), importer.Options{
		Source: source.Directory, AllowsMissingLFS: true, Server: cluster.NewClientConfig("a", repository.Name, "admin"),
		Report: triggerWriter{"LFS objects: ", collectGarbage}, Progress: io.Discard,
	}))
	require.Positive(t, collectedCount)
	repository.Clone("alice", "a", "--mirror").RunGit("lfs", "fetch", "--all")
}

func TestImportAcceptsOldEncodingsThatAPushMayNotAdd(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("docs/notes.txt", "notes")
	source.CommitFile("f.umap", "f0")
	writeObject := func(objectType, content string) string {
		source.WriteFile(".git/object", content)
		return source.RunGit("hash-object", "-w", "--literally", "--no-filters", "-t", objectType, ".git/object")
	}
	var tree strings.Builder
	for _, entry := range [][2]string{{"100644", ".gitattributes"}, {"040000", "docs"}, {"100664", "f.umap"}} {
		id, err := hex.DecodeString(source.GetRevision("HEAD:" + entry[1]))
		require.NoError(t, err)
		fmt.Fprintf(&tree, "%s %s\x00%s", entry[0], entry[1], id)
	}
	const signature = "Old <old@example.com> 1313584730 +051800"
	source.RunGit("update-ref", "HEAD", writeObject("commit", fmt.Sprintf("tree %s\nparent %s\nauthor %[3]s\ncommitter %[3]s\n\nOld\n",
		writeObject("tree", tree.String()), source.GetRevision("HEAD"), signature)))

	source.RunExpectingFailure("only an import accepts this", "git", "push", "--no-verify", repository.GetURL("a"), "main")
	_, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	require.NoError(t, err)

	// Git writes both modes in their usual form in the next commit, which is no edit of f.umap.
	alice := repository.Clone("alice", "c")
	tip := alice.CommitFile("code.txt", "new")
	alice.RunGit("push")
	bob := repository.Clone("bob", "a")
	require.Equal(t, []string{tip, "notes", "f0"}, []string{bob.GetRevision("HEAD"), bob.ReadFile("docs/notes.txt"), bob.ReadFile("f.umap")})
}

func TestImportCountsNoEditOfTheTrunkAsAdopted(t *testing.T) {
	_, source, repeatImport := importAdoptedEdit(t)
	source.CommitFile("g.umap", "g0")
	report, err := repeatImport(false)
	requireReport(t, report, err, "Files with unlanded edits adopted: 0.")
}

func TestSHA256SourceIsImportedAfterTheAdvisedConversion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	repository, source := cluster.NewRepository(), cluster.NewUserShell("admin")
	source.RunGit("init", "--initial-branch=main", "--object-format=sha256")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile("f.umap", "f0")

	_, err := runImport(t, cluster, repository, importer.Options{Source: source.Directory})
	require.ErrorContains(t, err, "names its objects by sha256")
	commands := strings.Split(strings.ReplaceAll(err.Error(), "SOURCE", "."), "\n")[1:3]
	source.Run("sh", "-ec", strings.Join(commands, "\n")+"\ncp -R .git/lfs NEW/")
	report, err := runImport(t, cluster, repository, importer.Options{Source: source.GetPath("NEW")})
	requireReport(t, report, err, "The server has every branch")
	require.Equal(t, "f0", repository.Clone("alice", "a").ReadFile("f.umap"))
}
