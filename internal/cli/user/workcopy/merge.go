package workcopy

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// withPlainMerge makes every two-sided change of an LFS file a conflict, so that
// the caller decides it once instead of a merge driver process per file.
func (c *Copy) withPlainMerge() gitcli.Runner {
	return c.Git.WithSetting("merge.lfs.driver", "false").WithSetting("merge.directoryRenames", "false")
}

// MergeTrees returns Git's merge of two commits and the paths with conflicts.
func (c *Copy) MergeTrees(ctx context.Context, ours, theirs oid.ID) (tree oid.ID, conflicts []string, err error) {
	output, err := c.withPlainMerge().Read(ctx, "merge-tree", "--write-tree", "-z", "--name-only", "--no-messages", ours.String(), theirs.String())
	fields := gitcli.SplitFields(output)
	if len(fields) == 0 || (err != nil && !gitcli.HasExitCode(err, 1)) {
		return oid.Zero, nil, fmt.Errorf("merge %s into %s: %w", theirs, ours, err)
	}
	tree, err = oid.Parse(fields[0])
	return tree, fields[1:], err
}

// CheckStartMerge returns a *BlockedError for the uncommitted changes that are in
// the way of StartMerge: staged ones, and those to resolvedPaths. PrepareUpdate
// misses a resolved path that keeps the content of HEAD.
func (c *Copy) CheckStartMerge(ctx context.Context, resolvedPaths []string) error {
	changes, err := c.ListChanges(ctx)
	isResolved := MatchFiles(resolvedPaths)
	blockedPaths := listChangedPaths(changes, func(change Change) bool {
		return change.IsStaged || (!change.IsMissing && isResolved(change.Path))
	})
	if len(blockedPaths) > 0 {
		return &BlockedError{Paths: blockedPaths}
	}
	return err
}

// StartMerge repeats draft, a merge whose first parent is HEAD, in the working
// tree and leaves its conflicts to the user. It overwrites resolvedPaths with
// draft's content, so CheckStartMerge must have accepted them.
func (c *Copy) StartMerge(ctx context.Context, draft oid.ID, resolvedPaths []string) error {
	commit, err := c.ReadCommit(draft)
	if err != nil {
		return err
	}
	err = c.withPlainMerge().Run(ctx, "merge", "--no-ff", "--no-commit", "--no-autostash", "--no-overwrite-ignore",
		"--message="+commit.Message, commit.Parents[1].String())
	if c.GetOperationInProgress() != "merge" {
		return err
	}
	if len(resolvedPaths) == 0 {
		return nil
	}
	arguments := []string{"checkout", "--quiet", "--no-overlay", "--ignore-skip-worktree-bits", draft.String()}
	git, arguments := withPathspecs(c.Git, arguments, resolvedPaths)
	return git.Run(context.WithoutCancel(ctx), arguments...)
}

// ConflictError reports paths that both local and pushed commits change.
type ConflictError struct{ Paths []string }

// Error lists the paths.
func (e *ConflictError) Error() string {
	return "local commits conflict with pushed ones in " + strings.Join(e.Paths, ", ")
}

// Resolver chooses the result of a conflict between a local and a pushed version
// of a file, or reports that it cannot.
type Resolver func(local, pushed File) (result File, isResolved bool, err error)

// Integrate returns a commit that has the changes of local and descends from
// the pushed commit target, without moving any ref. It rebases a linear series of
// unpushed commits and merges anything else. It returns a *ConflictError for the
// conflicts that resolve leaves.
func (c *Copy) Integrate(ctx context.Context, local, target oid.ID, resolve Resolver) (oid.ID, error) {
	base, err := c.FindMergeBase(ctx, local, target)
	switch {
	case err != nil:
		return oid.Zero, err
	case base == target:
		return local, nil
	case base == local:
		return target, nil
	}
	commits, err := c.listCommits(ctx, local.String(), "^"+target.String())
	if err != nil {
		return oid.Zero, err
	}
	unpushed, err := c.ListUnpushed(ctx, local, "--min-parents=1", "--max-parents=1", "^"+target.String())
	if err != nil {
		return oid.Zero, err
	}
	if len(unpushed) == len(commits) {
		return c.rebase(ctx, local, target, commits, resolve)
	}
	tree, err := c.mergeAndResolve(ctx, local, target, resolve)
	if err != nil {
		return oid.Zero, err
	}
	return c.CreateCommit(ctx, tree, "Merge the pushed commits of "+c.Branch+"\n", local, target)
}

func (c *Copy) mergeAndResolve(ctx context.Context, local, pushed oid.ID, resolve Resolver) (oid.ID, error) {
	tree, conflicts, err := c.MergeTrees(ctx, local, pushed)
	if err != nil {
		return oid.Zero, err
	}
	var results []File
	var unresolved []string
	for _, path := range conflicts {
		versions, err := c.LookUpVersions(path, local, pushed)
		if err != nil {
			return oid.Zero, err
		}
		result, isResolved, err := resolve(versions[0], versions[1])
		switch {
		case err != nil:
			return oid.Zero, err
		case isResolved:
			results = append(results, result)
		default:
			unresolved = append(unresolved, path)
		}
	}
	if len(unresolved) > 0 {
		return oid.Zero, &ConflictError{Paths: unresolved}
	}
	return c.ReplaceFiles(ctx, tree, results)
}

func (c *Copy) rebase(ctx context.Context, local, target oid.ID, commits []oid.ID, resolve Resolver) (oid.ID, error) {
	submitted, err := c.listSubmitted(ctx, local, target)
	if err != nil {
		return oid.Zero, err
	}
	tip := target
	for _, id := range commits {
		if !slices.Contains(submitted, id.String()) {
			if tip, err = c.cherryPick(ctx, id, tip, resolve); err != nil {
				return oid.Zero, err
			}
		}
	}
	return tip, nil
}

func (c *Copy) cherryPick(ctx context.Context, id, onto oid.ID, resolve Resolver) (oid.ID, error) {
	original, err := c.ReadCommit(id)
	if err != nil {
		return oid.Zero, err
	}
	ontoTree, err := c.GetTreeID(onto)
	if err != nil {
		return oid.Zero, err
	}
	// A sibling of the commit makes its parent the merge base, which "git
	// merge-tree" has no option for before Git 2.40.
	sibling, err := c.CopyCommit(ctx, original, ontoTree, original.Parents...)
	if err != nil {
		return oid.Zero, err
	}
	tree, err := c.mergeAndResolve(ctx, id, sibling, resolve)
	if err != nil {
		return oid.Zero, err
	}
	return c.copyUnlessEmptied(ctx, original, tree, []oid.ID{onto})
}

// listSubmitted returns the local commits of which target has a rebuilt copy:
// one with the same patch, author, date and subject.
func (c *Copy) listSubmitted(ctx context.Context, local, target oid.ID) ([]string, error) {
	output, err := c.Git.Read(ctx, "rev-list", "--no-commit-header", "--cherry-mark", "--format=%m %H %at %ae %s", local.String()+"..."+target.String())
	if err != nil {
		return nil, err
	}
	// The mark "=" does not tell the sides apart, so a match is an identity
	// with two commits. The pushed one is harmless in the result.
	commitsByIdentity := map[string][]string{}
	for line := range strings.Lines(output + "\n") {
		if rest, isEquivalent := strings.CutPrefix(line, "= "); isEquivalent {
			id, identity, _ := strings.Cut(rest, " ")
			commitsByIdentity[identity] = append(commitsByIdentity[identity], id)
		}
	}
	var submitted []string
	for _, ids := range commitsByIdentity {
		if len(ids) == 2 {
			submitted = append(submitted, ids...)
		}
	}
	return submitted, nil
}
