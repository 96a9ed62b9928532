package history

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// KeptKind is the prefix of the kept refs that have one cause.
type KeptKind string

// Kinds of a KeptRef.
const (
	// KeptProvisional marks a push that one replica accepted without a majority.
	KeptProvisional KeptKind = "refs/causal/provisional/"
	// KeptLost marks commits that a restore removed from the server.
	KeptLost KeptKind = "refs/causal/lost/"
	// KeptArchived marks commits that need no further action, and of which the clone may have the only copy.
	KeptArchived KeptKind = "refs/causal/archived/"
)

// keptIDLength is the number of hexadecimal digits of the commit in the name of a KeptRef.
const keptIDLength = 12

// KeptRef protects commits that the server reported as saved on a branch from
// fetches, rebases and garbage collection.
type KeptRef struct {
	Kind   KeptKind
	Branch string
	Commit oid.ID
}

// GetName returns the full name of the ref.
func (k KeptRef) GetName() string {
	return string(k.Kind) + k.Commit.String()[:keptIDLength] + "/" + k.Branch
}

// ListKeptRefs returns the kept refs that are not archived.
func ListKeptRefs(ctx context.Context, git gitcli.Runner) ([]KeptRef, error) {
	output, err := git.Read(
		ctx,
		"for-each-ref",
		"--format=%(objectname) %(refname)",
		string(KeptProvisional),
		string(KeptLost),
	)
	if err != nil {
		return nil, err
	}
	var refs []KeptRef
	for line := range strings.Lines(output) {
		id, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		kept := KeptRef{Kind: KeptLost}
		if strings.HasPrefix(name, string(KeptProvisional)) {
			kept.Kind = KeptProvisional
		}
		if kept.Commit, err = oid.Parse(id); err != nil {
			return nil, err
		}
		_, kept.Branch, _ = strings.Cut(strings.TrimPrefix(name, string(kept.Kind)), "/")
		if kept.GetName() == name {
			refs = append(refs, kept)
		}
	}
	return refs, nil
}

// MayHaveKeptRefs reports false only if ListKeptRefs would return none.
func MayHaveKeptRefs(repo *gitrepo.Repository) bool {
	return slices.ContainsFunc([]KeptKind{KeptProvisional, KeptLost}, func(kind KeptKind) bool {
		refs, err := repo.Refs.List(context.Background(), string(kind))
		return err != nil || len(refs) > 0
	})
}

// KeepProvisionalPush creates the kept ref for a provisional push of revision to branch.
func KeepProvisionalPush(ctx context.Context, git gitcli.Runner, revision, branch string) error {
	commit, err := gitrepo.ReadID(ctx, git, "rev-parse", "--verify", "--end-of-options", revision+"^{commit}")
	if err != nil {
		return err
	}
	kept := KeptRef{Kind: KeptProvisional, Branch: branch, Commit: commit}
	return gitrepo.WriteRefs(ctx, git, map[string]oid.ID{kept.GetName(): commit})
}

// ListFollowers maps each server branch to the local branches that have its name or have it as their upstream.
func ListFollowers(ctx context.Context, repo *gitrepo.Repository) (map[string][]string, error) {
	refs, err := repo.Refs.List(ctx, refdb.BranchPrefix)
	followers := map[string][]string{}
	for _, ref := range refs {
		branch := strings.TrimPrefix(ref.Name, refdb.BranchPrefix)
		followers[branch] = append(followers[branch], branch)
		if upstream := repo.GetUpstream(branch); upstream != "" && upstream != branch {
			followers[upstream] = append(followers[upstream], branch)
		}
	}
	return followers, err
}

// ListEarlierTips returns the commits in the reflog of a remote-tracking ref, newest first.
func ListEarlierTips(ctx context.Context, repo *gitrepo.Repository, branch string) ([]oid.ID, error) {
	return gitrepo.ReadIDs(ctx, repo.Git, "rev-list", "--walk-reflogs", repo.GetTrackingRef(branch), "--")
}

// ClearTrackingReflogs empties the reflogs of remote-tracking refs. "git pull --rebase"
// drops every local commit that is in the reflog of its upstream and no longer on that branch.
func ClearTrackingReflogs(ctx context.Context, repo *gitrepo.Repository, branches []string) error {
	const batchSize = 25 // Ref names of 1,024 bytes then fit in a command line on Windows.
	for batch := range slices.Chunk(branches, batchSize) {
		arguments := []string{"reflog", "expire", "--expire=all"}
		for _, branch := range batch {
			arguments = append(arguments, repo.GetTrackingRef(branch))
		}
		if err := repo.Git.Run(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}
