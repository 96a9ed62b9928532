package snapshot

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"causal.example/causal/internal/cli/user/gitrepo"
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
	Changes []gitrepo.Difference
}

// ListStashes returns the stash, which all worktrees share, newest first, and then the autostash of an unfinished rebase or merge.
func ListStashes(ctx context.Context, repo *gitrepo.Repository) ([]Stash, error) {
	output, err := repo.Git.Read(ctx, "log", "--ignore-missing", "--walk-reflogs", "--no-show-signature",
		"--format=%ct %H", "refs/stash", "--")
	if err != nil {
		return nil, err
	}
	var stashes []Stash
	for line := range strings.Lines(output) {
		commitTime, id, _, err := parseDatedCommit(line)
		if err != nil {
			return nil, err
		}
		stash := Stash{Name: fmt.Sprintf("stash@{%d}", len(stashes)), Time: commitTime}
		if err := readStash(ctx, repo, id, &stash); err != nil {
			return nil, err
		}
		stashes = append(stashes, stash)
	}
	for _, name := range []string{"rebase-merge/autostash", "rebase-apply/autostash", gitrepo.AutostashRefName} {
		if id := repo.ReadPseudoRef(name); !id.IsZero() {
			stashes = append(stashes, Stash{})
			err = readStash(ctx, repo, id, &stashes[len(stashes)-1])
		}
		if err != nil {
			return nil, err
		}
	}
	return stashes, nil
}

// readStash sets Parent and Changes. The commit has the working tree, and its
// parents are HEAD, the index and, optionally, a commit of only the untracked files.
func readStash(ctx context.Context, repo *gitrepo.Repository, id oid.ID, stash *Stash) error {
	commit, err := repo.ReadCommit(id)
	if err != nil || len(commit.Parents) < 2 {
		return err
	}
	stash.Parent = commit.Parents[0]
	comparisons := [][2]oid.ID{{stash.Parent, id}, {stash.Parent, commit.Parents[1]}}
	if len(commit.Parents) > 2 {
		comparisons = append(comparisons, [2]oid.ID{oid.Zero, commit.Parents[2]})
	}
	for _, comparison := range comparisons {
		changes, err := repo.Diff(ctx, comparison[0], comparison[1])
		if err != nil {
			return err
		}
		stash.Changes = append(stash.Changes, changes...)
	}
	return nil
}

// ListActiveBranches returns the tips of the local branches that were committed to after since, or have unpushed commits.
func ListActiveBranches(ctx context.Context, repo *gitrepo.Repository, since time.Time) (map[string]oid.ID, error) {
	output, err := repo.Git.Read(ctx, "for-each-ref",
		"--format=%(committerdate:unix) %(objectname) %(refname:lstrip=2)", "refs/heads/")
	if err != nil {
		return nil, err
	}
	listUnpushed := sync.OnceValues(func() ([]oid.ID, error) {
		return gitrepo.ReadIDs(ctx, repo.Git, "rev-list", "--branches", "--not", "--remotes="+repo.Remote)
	})
	tips := map[string]oid.ID{}
	for line := range strings.Lines(output) {
		commitTime, tip, branch, err := parseDatedCommit(line)
		if err != nil {
			return nil, err
		}
		isActive := commitTime.After(since) || branch == repo.Branch
		if !isActive {
			unpushed, err := listUnpushed()
			if err != nil {
				return nil, err
			}
			isActive = slices.Contains(unpushed, tip)
		}
		if isActive {
			tips[branch] = tip
		}
	}
	return tips, nil
}

// parseDatedCommit decodes a line with a Unix time, a commit's id and an optional name.
func parseDatedCommit(line string) (commitTime time.Time, id oid.ID, name string, err error) {
	timeText, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	idText, name, _ := strings.Cut(rest, " ")
	seconds, _ := strconv.ParseInt(timeText, 10, 64) // Git prints nothing for a malformed date.
	id, err = oid.Parse(idText)
	return time.Unix(seconds, 0), id, name, err
}

// ListOwnDifferences returns the changes of each unpushed ancestor of tip that is neither a merge nor a carry.
func ListOwnDifferences(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) (all []gitrepo.Difference, _ error) {
	commits, err := history.ListUnpushed(ctx, repo, tip, "--no-merges")
	for _, id := range commits {
		commit, err := repo.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if gitrepo.HasCarryTrailer(commit.Message) {
			continue
		}
		differences, err := history.DiffWithParent(ctx, repo, id)
		if err != nil {
			return nil, err
		}
		all = append(all, differences...)
	}
	return all, err
}
