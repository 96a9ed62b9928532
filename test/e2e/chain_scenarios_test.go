package e2e_test

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence/evidencetest"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/testcluster"
)

// TestChainScenarios runs the scripts of the chain rule with stock Git and Git
// LFS. Consecutive requests go to different replicas.
func TestChainScenarios(t *testing.T) {
	t.Parallel()
	for _, script := range scenario.ListScripts(t) {
		t.Run(script.Name, func(t *testing.T) {
			t.Parallel()
			scenario.Run(t, newGitDriver(t), script.Text)
		})
	}
}

func TestLockWithoutBaseNeedsAFetchAfterAnotherUsersEdit(t *testing.T) {
	t.Parallel()
	repository := testcluster.GetShared(t).NewRepository()
	repository.Seed(map[string]string{"Harbor.umap": "v0"})
	alice, bob := repository.Clone("alice", "a"), repository.Clone("bob", "b")
	bob.RunGit("lfs", "lock", "Harbor.umap")
	revision := bob.CommitFile("Harbor.umap", "v1")
	bob.RunGit("push", "--push-option=unlock")

	alice.RunExpectingFailure(revision, "git", "lfs", "lock", "Harbor.umap")
	// The fetch counts at every replica.
	alice.RunGit("pull", repository.GetURL("c"), "main")
	alice.RunGit("lfs", "lock", "Harbor.umap")
}

func TestReplacingAFileWithASubmoduleIsADelete(t *testing.T) {
	t.Parallel()
	driver := newGitDriver(t)
	scenario.Run(t, driver, "start")
	driver.local.RunGit("update-index", "--cacheinfo", "160000,"+strings.Repeat("1", 40)+",f")
	scenario.Run(t, driver, `
		commit main
		push bob main => no_lock
		lock bob main f
		push bob main
		chain main f -`)
}

// gitDriver implements scenario.Driver with one work tree that all users share.
// The work tree holds LFS pointers, so that only pushes and locks start git-lfs.
type gitDriver struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	repository *testcluster.Repository
	local      *testcluster.Shell
	userShells map[string]*testcluster.Shell
	// contentsByBlob maps blob ids to the contents that the script names.
	contentsByBlob map[string]string
	currentBranch  string
	branches       map[string]bool
	commitCount    int
	requestCount   int
}

func newGitDriver(t *testing.T) *gitDriver {
	cluster := testcluster.GetShared(t)
	d := &gitDriver{
		t: t, cluster: cluster, repository: cluster.NewRepository(), local: cluster.NewUserShell(devcluster.AdminName),
		userShells: map[string]*testcluster.Shell{}, contentsByBlob: map[string]string{"": scenario.Absent}, branches: map[string]bool{},
	}
	d.local.RunGit("init", "--quiet", "--template=")
	d.local.RunGit("config", "merge.renames", "false")
	d.local.WriteFile(".git/hooks/pre-push", "#!/bin/sh\nexec git lfs pre-push \"$@\"\n")
	d.makeExecutable(".git/hooks/pre-push")
	// git-lfs would otherwise install hooks that start it on every commit and checkout.
	for _, hook := range []string{"post-checkout", "post-commit", "post-merge"} {
		d.local.WriteFile(".git/hooks/"+hook, "unused")
	}
	d.local.RunGit("config", "advice.ignoredHook", "false")
	for _, replica := range cluster.Replicas {
		d.local.RunGit("remote", "add", replica.Name, d.repository.GetURL(replica.Name))
	}
	return d
}

func (d *gitDriver) requireNoError(err error) {
	d.t.Helper()
	require.NoError(d.t, err)
}

func (d *gitDriver) makeExecutable(path string) {
	d.requireNoError(os.Chmod(d.local.GetPath(path), 0o700))
}

func (d *gitDriver) getUserShell(user string) *testcluster.Shell {
	if d.userShells[user] == nil {
		shell := d.cluster.NewUserShell(user).ChangeDirectory(d.local.Directory)
		// A header saves the processes of the credential helper.
		credentials := base64.StdEncoding.EncodeToString([]byte(user + ":" + d.cluster.Tokens[user]))
		shell.RunGit("config", "--global", "http.extraHeader", "Authorization: Basic "+credentials)
		d.userShells[user] = shell
	}
	return d.userShells[user]
}

func (d *gitDriver) chooseReplica() string {
	d.requestCount++
	return d.cluster.Replicas[d.requestCount%len(d.cluster.Replicas)].Name
}

func (d *gitDriver) newClient(user string) *client.Client {
	return d.repository.NewClient(user, d.chooseReplica())
}

func (d *gitDriver) switchBranch(branch string) {
	switch {
	case !d.branches[branch]:
		d.local.RunGit("switch", "--quiet", "--orphan", branch)
	case branch != d.currentBranch:
		d.local.RunGit("switch", "--quiet", branch)
	}
	d.currentBranch, d.branches[branch] = branch, true
}

func (d *gitDriver) ResolveRevision(revision string) string { return d.local.GetRevision(revision) }

func (d *gitDriver) ResetBranch(branch, revision string) {
	d.local.RunGit("switch", "--quiet", "--force-create", branch, revision)
	d.currentBranch, d.branches[branch] = branch, true
}

// storeInLFS adds content to the local LFS store and returns its pointer.
func (d *gitDriver) storeInLFS(content string) string {
	object := client.HashObject([]byte(content))
	d.local.WriteFile(filepath.Join(".git/lfs/objects", object.OID[:2], object.OID[2:4], object.OID), content)
	return string(lfspointer.Pointer{OID: object.OID, Size: object.Size}.Encode())
}

func (d *gitDriver) applyChange(change scenario.Change) {
	content := change.Content
	switch {
	case content == scenario.Absent:
		d.local.RunGit("rm", "--quiet", "--force", "--ignore-unmatch", "--", change.Path)
		return
	case content == scenario.Conflict:
		content = d.storeInLFS("<<<<<<< HEAD\n" + d.storeInLFS("ours") + "=======\n" + d.storeInLFS("theirs") + ">>>>>>> other\n")
	case change.GetRedirectorTarget() != "":
		content = d.storeInLFS(string(evidencetest.BuildRedirector(change.GetRedirectorTarget(), nil)))
	case change.IsInLFS():
		content = d.storeInLFS(content)
	case change.IsBinary():
		content += "\x00"
	}
	// Writing to a symbolic link would change its target instead.
	d.requireNoError(os.RemoveAll(d.local.GetPath(change.Path)))
	d.local.WriteFile(change.Path, content)
	if change.IsExecutable {
		d.makeExecutable(change.Path)
	}
	if change.IsSymlink {
		d.requireNoError(os.Remove(d.local.GetPath(change.Path)))
		d.requireNoError(os.Symlink(content, d.local.GetPath(change.Path)))
	}
	d.local.RunGit("add", "--", change.Path)
	d.contentsByBlob[d.local.GetRevision(":"+change.Path)] = change.Content
}

func (d *gitDriver) Commit(branch string, changes []scenario.Change, carriedID string) {
	d.switchBranch(branch)
	for _, change := range changes {
		d.applyChange(change)
	}
	// The number keeps two commits of one change in one second distinct.
	d.commitCount++
	message := fmt.Sprint("Commit ", d.commitCount)
	if carriedID != "" {
		message += "\n\nCausal-Carry: " + carriedID
	}
	d.local.RunGit("commit", "--quiet", "--allow-empty", "--message", message)
}

func (d *gitDriver) Merge(branch string, revisions []string, changes []scenario.Change) {
	d.switchBranch(branch)
	// A conflict that changes does not resolve fails the commit.
	output, err := d.local.TryRun("git", append([]string{"merge", "--no-ff", "--no-commit"}, revisions...)...)
	if !strings.Contains(output, "CONFLICT") {
		d.requireNoError(err)
	}
	d.Commit(branch, changes, "")
}

func (d *gitDriver) Squash(branch, revision string) {
	d.switchBranch(branch)
	d.local.RunGit("merge", "--squash", revision)
	d.Commit(branch, nil, "")
}

// MergeSubtree makes the commit that "git subtree" does, which not every Git installation has.
func (d *gitDriver) MergeSubtree(branch, directory, revision string) {
	d.switchBranch(branch)
	d.local.RunGit("merge", "--strategy=ours", "--no-commit", "--allow-unrelated-histories", revision)
	d.local.RunGit("rm", "-r", "--quiet", "--ignore-unmatch", "--", directory)
	d.local.RunGit("read-tree", "-u", "--prefix="+directory, revision)
	d.Commit(branch, nil, "")
}

func (d *gitDriver) CherryPick(branch, revision string) {
	d.switchBranch(branch)
	d.local.RunGit("cherry-pick", "--no-commit", revision)
	d.Commit(branch, nil, "")
}

// refusalForms tells the causes apart that share an API code with another or
// have a code of a different name. Any other cause is its own code.
var refusalForms = []struct {
	cause chain.Cause
	code  api.Code
	text  string
}{
	{chain.CauseDiscards, api.CodeDiscardsEdit, ""},
	{chain.CausePointerConflict, api.CodeConflictMarkers, ""},
	{chain.CauseMakesMergeable, api.CodeForbidden, "mergeable"},
	{chain.CauseNotAuthor, api.CodeForbidden, "another user"},
	{chain.CauseDeletedTrunk, api.CodeForbidden, "is the trunk"},
	{chain.CauseWindowsName, api.CodeInvalid, "on Windows"},
	{chain.CauseForcedTrunk, api.CodeConflict, "forced updates"},
	{chain.CauseNoDefaultBranch, api.CodeConflict, "come first"},
	{chain.CauseOnTrunk, api.CodeConflict, "on the trunk"},
	{chain.CauseCopiesVersion, api.CodeBehind, "an old copy"},
	{chain.CauseSplitsMove, api.CodeConflict, "halves of a move"},
	{chain.CauseNoSuchLink, api.CodeNotFound, "retract"},
}

func newOutcome(code api.Code, message string) scenario.Outcome {
	for _, form := range refusalForms {
		if form.code == code && strings.Contains(message, form.text) {
			return scenario.Outcome{Cause: string(form.cause), Message: message}
		}
	}
	return scenario.Outcome{Cause: cmp.Or(string(code), "failed"), Message: message}
}

func convertToOutcome(err error) scenario.Outcome {
	if err == nil {
		return scenario.Outcome{}
	}
	return newOutcome(api.GetCode(err), err.Error())
}

var rejectionCodePattern = regexp.MustCompile(`\[remote rejected\].*?\((\w+): `)

func (d *gitDriver) Push(user string, refs, options []string) scenario.Outcome {
	arguments := []string{"push", "--force", "--atomic", d.chooseReplica()}
	for _, option := range options {
		arguments = append(arguments, "--push-option="+option)
	}
	output, err := d.getUserShell(user).TryRun("git", append(arguments, refs...)...)
	if err == nil {
		return scenario.Outcome{}
	}
	match := rejectionCodePattern.FindStringSubmatch(output)
	if match == nil {
		d.t.Fatal(err)
	}
	return newOutcome(api.Code(match[1]), output)
}

// Lock repeats a request once if it is refused as late. On a busy machine a replica can pause just after an unlock,
// and then refuses the next lock request of that user by design (see package outage).
func (d *gitDriver) Lock(user, branch, path, baseID string) scenario.Outcome {
	outcome := d.requestLock(user, branch, path, baseID)
	if strings.Contains(outcome.Message, "may have waited at the server") {
		d.t.Log("repeating a late lock request")
		return d.requestLock(user, branch, path, baseID)
	}
	return outcome
}

func (d *gitDriver) requestLock(user, branch, path, baseID string) scenario.Outcome {
	request := client.LFSLockRequest{Path: path, Ref: "refs/heads/" + branch, BaseRevision: baseID}
	if baseID != "" {
		_, err := d.newClient(user).LockLFS(d.t.Context(), request)
		return convertToOutcome(err)
	}
	d.switchBranch(branch)
	shell := d.getUserShell(user)
	shell.RunGit("fetch", "--quiet", d.chooseReplica())
	output, err := shell.TryRun("git", "lfs", "lock", "--remote", d.chooseReplica(), path)
	if err == nil {
		return scenario.Outcome{}
	}
	// git-lfs prints only the message, so repeat the refused request to read its code.
	_, err = d.newClient(user).LockLFS(d.t.Context(), request)
	return newOutcome(api.GetCode(err), output)
}

// Unlock calls the locking API itself, because git-lfs refuses to unlock a file
// that the work tree lacks.
func (d *gitDriver) Unlock(user, branch, path string) {
	locks, _, err := d.newClient(user).ListLFSLocks(d.t.Context(), client.LFSLockFilter{Ref: "refs/heads/" + branch, Path: path})
	if err != nil || len(locks) != 1 {
		d.t.Fatalf("locks of %s are %v, %v; expected one", path, locks, err)
	}
	_, err = d.newClient(user).UnlockLFS(d.t.Context(), locks[0].ID, false)
	d.requireNoError(err)
}

func (d *gitDriver) Retract(user, branch, path, revisionID string) scenario.Outcome {
	request := api.RetractRequest{Branch: branch, Path: path, Revision: revisionID, Reason: "abandoned"}
	_, err := d.newClient(user).Retract(d.t.Context(), request)
	return convertToOutcome(err)
}

var forkReportPattern = regexp.MustCompile(`forked: .*`)

func (d *gitDriver) Import() scenario.Outcome {
	output := newAdminShell(d.t, d.cluster, d.chooseReplica()).Run(
		"causald", "import", "--overwrite", d.repository.Name, d.local.Directory)
	if forks := forkReportPattern.FindAllString(output, -1); forks != nil {
		return scenario.Outcome{Cause: "forked", Message: strings.Join(forks, "\n")}
	}
	return scenario.Outcome{}
}

func (d *gitDriver) ListLinks(branch, path string) (links []scenario.Link) {
	reply, _, err := d.newClient("carol").GetChain(d.t.Context(), client.ChainQuery{Branch: branch, Path: path})
	d.requireNoError(err)
	for _, link := range reply.Links {
		if link.IsBase {
			continue
		}
		links = append(links, scenario.Link{Content: d.contentsByBlob[link.Content], IsVoid: link.Void})
	}
	return links
}

func (d *gitDriver) GetScope(branch string) string {
	reply, _, err := d.newClient("carol").GetBranch(d.t.Context(), branch)
	d.requireNoError(err)
	return reply.Scope
}
