package snapshot

import (
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// maxReflogEntries bounds the search for a submodule's earlier commits.
const maxReflogEntries = "1000"

// SubmoduleChange is a submodule that has another commit checked out than the index records.
type SubmoduleChange struct {
	Path string
	// Commit is the one that is checked out, or zero if there is none.
	Commit oid.ID
	// IsStale reports a commit that does not descend from the recorded one, or that HEAD recorded earlier.
	// A pull leaves that behind, and committing it would undo the update that was pulled.
	IsStale bool
}

// IsUpdate reports whether a submit of the submodule records c.Commit.
func (c SubmoduleChange) IsUpdate() bool { return !c.Commit.IsZero() && !c.IsStale }

// ListSubmoduleChanges returns the unstaged changes of submodules, which ListChanges omits.
func ListSubmoduleChanges(ctx context.Context, repo *gitrepo.Repository) ([]SubmoduleChange, error) {
	if _, err := os.Stat(repo.GetAbsolutePath(".gitmodules")); !worktree.MayExist(err) {
		return nil, nil // Without that file there are no submodules.
	}
	output, err := repo.Git.Read(ctx,
		"diff-files", "--raw", "-z", "--no-abbrev", "--ignore-submodules=dirty", "--diff-filter=M")
	if err != nil {
		return nil, err
	}
	differences, err := gitrepo.ParseRawDiff(output)
	if err != nil {
		return nil, err
	}
	var changes []SubmoduleChange
	for _, difference := range differences {
		if difference.New.Mode != object.ModeGitlink {
			continue
		}
		submodule := gitrepo.RestrictDiscovery(gitrepo.NewRunner(repo.GetAbsolutePath(difference.New.Path)))
		checkedOut, err := gitrepo.ReadID(ctx, submodule, "rev-parse", "--verify", "--quiet", "HEAD")
		if err != nil {
			return nil, err
		}
		isStale, err := isSubmoduleStale(ctx, repo, difference.New.Path, difference.Old.ID, checkedOut)
		if err != nil {
			return nil, err
		}
		changes = append(changes, SubmoduleChange{Path: difference.New.Path, Commit: checkedOut, IsStale: isStale})
	}
	return changes, nil
}

func isSubmoduleStale(ctx context.Context, repo *gitrepo.Repository, path string, recorded, checkedOut oid.ID) (bool, error) {
	if repo.Head.IsZero() {
		return false, nil
	}
	submodule := gitrepo.RestrictDiscovery(gitrepo.NewRunner(repo.GetAbsolutePath(path)))
	// The command also fails if the submodule has not fetched the recorded commit.
	if submodule.Run(ctx, "merge-base", "--is-ancestor", recorded.String(), checkedOut.String()) != nil && !isShallowUpdate(ctx, submodule, recorded) {
		return true, ctx.Err()
	}
	commits, err := gitrepo.ReadIDs(ctx, repo.Git, "rev-list", "--walk-reflogs", "--max-count="+maxReflogEntries, "HEAD", "--")
	if err != nil {
		return false, err
	}
	return hasRecordedCommit(repo, commits, path, checkedOut)
}

// isShallowUpdate reports whether submodule is shallow, so that it cannot prove ancestry, and has had the commit recorded checked out.
func isShallowUpdate(ctx context.Context, submodule gitcli.Runner, recorded oid.ID) bool {
	if isShallow, err := submodule.Read(ctx, "rev-parse", "--is-shallow-repository"); err != nil || isShallow != "true" {
		return false
	}
	commits, err := gitrepo.ReadIDs(ctx, submodule, "rev-list", "--walk-reflogs", "--max-count="+maxReflogEntries, "HEAD", "--")
	return err == nil && slices.Contains(commits, recorded)
}

func hasRecordedCommit(repo *gitrepo.Repository, commits []oid.ID, path string, submoduleCommit oid.ID) (bool, error) {
	for _, commit := range commits {
		recorded, err := repo.Trees.LookUpFile(commit, path)
		if err != nil || recorded.ID == submoduleCommit {
			return err == nil, err
		}
	}
	return false, nil
}

// ListUnpushedSubmodules returns the submodules for which tip, unlike base, records a local commit that no remote-tracking ref contains.
func ListUnpushedSubmodules(ctx context.Context, repo *gitrepo.Repository, base, tip oid.ID) (paths []string, _ error) {
	if base.IsZero() || !repo.IsOnDisk(".gitmodules") {
		return nil, nil
	}
	differences, err := repo.Trees.Diff(base, tip)
	for _, difference := range differences {
		link := difference.New
		if link.Mode != object.ModeGitlink {
			continue
		}
		if _, err := repo.GetWorktree().Lstat(link.Path + "/.git"); !worktree.MayExist(err) {
			continue // It is not checked out, so the commit was not made here.
		}
		submodule := gitrepo.NewRunner(repo.GetAbsolutePath(link.Path))
		unpushed, err := gitrepo.ReadIDs(ctx, submodule, "rev-list", "--ignore-missing", "--max-count=1", link.ID.String(), "--not", "--remotes")
		if err != nil {
			return nil, err
		}
		if len(unpushed) > 0 {
			paths = append(paths, link.Path)
		}
	}
	return paths, err
}
