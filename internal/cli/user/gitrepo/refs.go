package gitrepo

import (
	"context"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ResolveCommit returns the commit that revision names, or zero if there is none. Git parses any revision but HEAD and a full ref name.
func (repo *Repository) ResolveCommit(ctx context.Context, revision string) (oid.ID, error) {
	if revision != "HEAD" && (!strings.HasPrefix(revision, "refs/") || !refdb.IsValidName(revision)) {
		return ReadID(ctx, repo.Git, "rev-parse", "--verify", "--quiet", "--end-of-options", revision+"^{commit}")
	}
	id, err := repo.Refs.Read(ctx, revision)
	if err != nil || id.IsZero() {
		return oid.Zero, err
	}
	return repo.Objects.Peel(id)
}

// GetTrackingRef returns the name of the remote-tracking ref of branch.
func (repo *Repository) GetTrackingRef(branch string) string {
	return "refs/remotes/" + repo.Remote + "/" + branch
}

// GetUpstream returns the server's branch that the local branch tracks, or "".
func (repo *Repository) GetUpstream(branch string) string {
	if repo.Config.Get("branch."+branch+".remote") != repo.Remote {
		return ""
	}
	return strings.TrimPrefix(repo.Config.Get("branch."+branch+".merge"), "refs/heads/")
}

// TrimBranchPrefix converts "origin/x" or a full ref name to the branch name "x".
func (repo *Repository) TrimBranchPrefix(name string) string {
	for _, prefix := range []string{"refs/heads/", repo.GetTrackingRef(""), repo.Remote + "/"} {
		if branch, ok := strings.CutPrefix(name, prefix); ok {
			return branch
		}
	}
	return name
}

// WriteRefs sets each ref to its commit, or deletes it if that is zero, in one transaction.
func WriteRefs(ctx context.Context, git gitcli.Runner, commitsByRef map[string]oid.ID) error {
	if len(commitsByRef) == 0 {
		return nil
	}
	var input strings.Builder
	for name, commit := range commitsByRef {
		input.WriteString("update " + name + " " + commit.String() + "\n")
	}
	// Git syncs no ref by default, and these may be the only record of their commits.
	git = git.WithSetting("core.fsync", "reference").WithInput(input.String())
	return git.Run(ctx, "update-ref", "--no-deref", "--create-reflog", "--stdin")
}

// ListTrackingTips returns the commit of each remote-tracking ref, by branch.
func (repo *Repository) ListTrackingTips(ctx context.Context) (map[string]oid.ID, error) {
	tips, err := repo.ListRefs(ctx, repo.GetTrackingRef(""), repo.GetTrackingRef(""))
	delete(tips, "HEAD")
	return tips, err
}

// ListRefs returns the object of each ref below prefix, by its name without trimmedPrefix.
func (repo *Repository) ListRefs(ctx context.Context, prefix, trimmedPrefix string) (map[string]oid.ID, error) {
	refs, err := repo.Refs.List(ctx, prefix)
	ids := make(map[string]oid.ID, len(refs))
	for _, ref := range refs {
		ids[strings.TrimPrefix(ref.Name, trimmedPrefix)] = ref.ID
	}
	return ids, err
}

// ListPushedTips returns the commits of the remote-tracking refs.
func (repo *Repository) ListPushedTips(ctx context.Context) ([]oid.ID, error) {
	return repo.Refs.ListIDs(ctx, repo.GetTrackingRef(""))
}
