package snapshot

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
)

// Stash is an entry of "git stash list".
type Stash struct {
	// Name is the entry's reflog selector, such as "stash@{0}". It is empty for an autostash.
	Name string
	Time time.Time
	// Parent is the commit that HEAD was at.
	Parent oid.ID
	// Changes are those of the working tree, of the index and of untracked files.
	Changes []trees.Difference
}

// ListStashes returns the stash, which all worktrees share, newest first, and then the autostash of an unfinished rebase or merge.
func ListStashes(ctx context.Context, repo *gitrepo.Repository) ([]Stash, error) {
	entries, err := repo.ReadReflog(ctx, "refs/stash")
	if err != nil {
		return nil, err
	}
	var stashes []Stash
	for _, entry := range entries {
		commit, err := repo.Objects.ReadCommit(entry.Commit)
		if err != nil {
			return nil, err
		}
		stash := Stash{Name: fmt.Sprintf("stash@{%d}", len(stashes)), Time: commit.Committer.Time}
		if err := readStash(repo, entry.Commit, &stash); err != nil {
			return nil, err
		}
		stashes = append(stashes, stash)
	}
	autostashes, err := listAutostashes(repo)
	if err != nil {
		return nil, err
	}
	for _, id := range autostashes {
		var stash Stash
		if err := readStash(repo, id, &stash); err != nil {
			return nil, err
		}
		stashes = append(stashes, stash)
	}
	return stashes, nil
}

// listAutostashes reads that of a rebase from its file, which is no ref in any format.
func listAutostashes(repo *gitrepo.Repository) (ids []oid.ID, _ error) {
	for _, directory := range []string{"rebase-merge", "rebase-apply"} {
		content, err := os.ReadFile(filepath.Join(repo.GitDirectory, directory, "autostash"))
		if gitrepo.IgnoreAbsence(err) != nil {
			return nil, err
		}
		parsed, err := oid.ParseAll(string(content))
		if err != nil {
			return nil, fmt.Errorf("read %s/autostash: %w", directory, err)
		}
		ids = append(ids, parsed...)
	}
	if id := repo.ReadPseudoRef(gitrepo.AutostashRefName); !id.IsZero() {
		ids = append(ids, id)
	}
	return ids, nil
}

// readStash sets Parent and Changes. The commit has the working tree, and its
// parents are HEAD, the index and, optionally, a commit of only the untracked files.
func readStash(repo *gitrepo.Repository, id oid.ID, stash *Stash) error {
	commit, err := repo.Objects.ReadCommit(id)
	if err != nil || len(commit.Parents) < 2 {
		return err
	}
	stash.Parent = commit.Parents[0]
	comparisons := [][2]oid.ID{{stash.Parent, id}, {stash.Parent, commit.Parents[1]}}
	if len(commit.Parents) > 2 {
		comparisons = append(comparisons, [2]oid.ID{oid.Zero, commit.Parents[2]})
	}
	for _, comparison := range comparisons {
		changes, err := repo.Trees.Diff(comparison[0], comparison[1])
		if err != nil {
			return err
		}
		stash.Changes = append(stash.Changes, changes...)
	}
	return nil
}

// ListActiveBranches returns the tips of the local branches that were committed to after since, or have unpushed commits.
func ListActiveBranches(ctx context.Context, repo *gitrepo.Repository, since time.Time) (map[string]oid.ID, error) {
	tips, err := repo.ListRefs(ctx, refdb.BranchPrefix, refdb.BranchPrefix)
	if err != nil {
		return nil, err
	}
	var olderTips []oid.ID
	isActive := map[string]bool{}
	for branch, tip := range tips {
		commit, err := repo.Objects.ReadCommit(tip)
		if err != nil {
			return nil, err
		}
		if isActive[branch] = branch == repo.Branch || commit.Committer.Time.After(since); !isActive[branch] {
			olderTips = append(olderTips, tip)
		}
	}
	unpushed, err := history.ListUnpushed(ctx, repo, olderTips...)
	maps.DeleteFunc(tips, func(branch string, tip oid.ID) bool { return !isActive[branch] && !slices.Contains(unpushed, tip) })
	return tips, err
}

// ListOwnDifferences returns the changes of each unpushed ancestor of tip that is neither a merge nor a carry.
func ListOwnDifferences(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) (all []trees.Difference, _ error) {
	commits, err := history.ListUnpushed(ctx, repo, tip)
	for _, id := range commits {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) > 1 || gitrepo.HasCarryTrailer(commit.Message) {
			continue
		}
		differences, err := history.DiffWithParent(repo, id)
		if err != nil {
			return nil, err
		}
		all = append(all, differences...)
	}
	return all, err
}
