package workcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// lineDriver replaces the merge driver of LFS and lockable files, which would ask the server once per file.
// It merges as Git does by default. The clone's attributes can be outdated, so the caller
// keeps this result for a mergeable file, and replaces it for any other.
const lineDriver = "git merge-file --quiet -L ours -L base -L theirs %A %O %B || exit 1"

func (c *Copy) withLineDriver() gitcli.Runner {
	return c.Git.WithSetting("merge.lfs.driver", lineDriver).WithSetting("merge.directoryRenames", "false")
}

// Merge is Git's automatic merge of two commits.
type Merge struct {
	// Base is zero if the commits are unrelated.
	Base, Ours, Theirs oid.ID
	// Tree has conflict markers in Conflicts. Where a file meets a directory, it has only the directory.
	Tree      oid.ID
	Conflicts []string

	// IsCherryPick reports that Base is the parent of Ours, and need not be an ancestor of Theirs.
	IsCherryPick bool
}

// mergeTrees returns Git's merge of two commits and the paths with conflicts.
func (c *Copy) mergeTrees(ctx context.Context, ours, theirs oid.ID) (tree oid.ID, conflicts []string, err error) {
	output, err := c.withLineDriver().Read(ctx,
		"merge-tree", "--write-tree", "-z", "--name-only", "--no-messages", ours.String(), theirs.String())
	fields := gitcli.SplitFields(output)
	if len(fields) == 0 || (err != nil && !gitcli.HasExitCode(err, 1)) {
		return oid.Zero, nil, fmt.Errorf("merge %s into %s: %w", theirs, ours, err)
	}
	tree, err = oid.Parse(fields[0])
	return tree, fields[1:], err
}

// MergeCommits merges theirs into ours without changing the working tree.
func (c *Copy) MergeCommits(ctx context.Context, ours, theirs oid.ID) (merge Merge, err error) {
	merge.Ours, merge.Theirs = ours, theirs
	if merge.Tree, merge.Conflicts, err = c.mergeTrees(ctx, ours, theirs); err != nil {
		return merge, err
	}
	if merge.Base, err = c.FindMergeBase(ctx, ours, theirs); err != nil {
		return merge, err
	}
	err = c.removeDisplacedFiles(ctx, &merge)
	return merge, err
}

// removeDisplacedFiles undoes Git's renaming of a file to "PATH~COMMIT" where it meets a
// directory or a symbolic link, and reports the conflict at PATH instead.
func (c *Copy) removeDisplacedFiles(ctx context.Context, merge *Merge) (err error) {
	var displaced []File
	for index, path := range merge.Conflicts {
		for _, side := range []oid.ID{merge.Ours, merge.Theirs} {
			if original, isDisplaced := strings.CutSuffix(path, "~"+side.String()); isDisplaced {
				merge.Conflicts[index], displaced = original, append(displaced, File{Path: path})
			}
		}
	}
	merge.Tree, err = c.ReplaceFiles(ctx, merge.Tree, displaced)
	return err
}

// ListAffectedPaths returns, in order and in one spelling, the paths for which the merge had a
// choice to make, and those to which a detected rename took a change.
func (c *Copy) ListAffectedPaths(ctx context.Context, merge Merge) ([]string, error) {
	choices, err := c.Diff(ctx, merge.Base, merge.Ours)
	if err != nil {
		return nil, err
	}
	// A cherry-pick leaves alone what only the other side changed, however much that is.
	if merge.IsCherryPick {
		creations, err := c.listCompetingCreations(ctx, merge, choices)
		if err != nil {
			return nil, err
		}
		choices = append(choices, creations...)
	} else {
		differences, err := c.Diff(ctx, merge.Ours, merge.Theirs)
		if err != nil {
			return nil, err
		}
		// A file that both sides deleted does not differ, but may have been moved to two paths.
		deletes := slices.DeleteFunc(choices, func(choice Difference) bool { return !choice.New.IsAbsent() })
		choices = slices.Concat(deletes, differences)
	}
	results, err := c.Diff(ctx, merge.Theirs, merge.Tree)
	if err != nil {
		return nil, err
	}
	pathsByKey := map[filekey.Key]string{}
	for _, difference := range slices.Concat(choices, results) {
		pathsByKey[filekey.FromPath(difference.New.Path)] = difference.New.Path
	}
	for _, path := range merge.Conflicts {
		pathsByKey[filekey.FromPath(path)] = path
	}
	return slices.Sorted(maps.Values(pathsByKey)), nil
}

// listCompetingCreations returns the files that Theirs has created, if it also lacks one that ourChanges
// delete. A squash of the moves f to g to h does not change g, yet must remove it from a side that has it.
func (c *Copy) listCompetingCreations(ctx context.Context, merge Merge, ourChanges []Difference) ([]Difference, error) {
	for _, change := range ourChanges {
		if !change.New.IsAbsent() {
			continue
		}
		theirs, err := c.LookUpFile(merge.Theirs, change.New.Path)
		if err != nil {
			return nil, err
		}
		if theirs.IsAbsent() {
			theirChanges, err := c.Diff(ctx, merge.Base, merge.Theirs)
			return slices.DeleteFunc(theirChanges, func(change Difference) bool { return !change.Old.IsAbsent() }), err
		}
	}
	return nil, nil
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

// StartMerge repeats draft, a merge whose first parent is HEAD, in the working tree and
// leaves textConflicts to the user. It overwrites resolvedPaths and Git's other conflicts
// with draft's content, so CheckStartMerge must have accepted resolvedPaths.
func (c *Copy) StartMerge(ctx context.Context, draft oid.ID, resolvedPaths, textConflicts []string) error {
	commit, err := c.ReadCommit(draft)
	if err != nil {
		return err
	}
	// In a partial clone, Git's cached list of objects can lack a merged blob that it has just written.
	// It then asks the server for that blob, and fails without a change. The next attempt finds it.
	for attempt := 0; attempt < 2 && c.GetOperationInProgress() != "merge"; attempt++ {
		err = c.withLineDriver().Run(ctx, "merge", "--no-ff", "--no-commit", "--no-autostash", "--no-overwrite-ignore",
			"--message="+commit.Message, commit.Parents[1].String())
	}
	if c.GetOperationInProgress() != "merge" {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	unmerged, err := c.ListUnmerged(ctx)
	if err != nil {
		return err
	}
	otherConflicts := slices.DeleteFunc(slices.Collect(maps.Keys(unmerged)), MatchFiles(textConflicts))
	return c.RestoreFiles(ctx, commit.Tree, slices.Concat(resolvedPaths, otherConflicts))
}

// ConflictError reports paths that both local and pushed commits change.
type ConflictError struct{ Paths []string }

// Error lists the paths.
func (e *ConflictError) Error() string {
	return "local commits conflict with pushed ones in " + strings.Join(e.Paths, ", ")
}

// Resolver returns the tree that a merge should have, or a *ConflictError.
type Resolver func(Merge) (tree oid.ID, err error)

// Integrate returns a commit that has the changes of local and descends from
// the pushed commit target, without moving any ref. It rebases a linear series of
// unpushed commits and merges anything else. resolve decides each step, in
// which Ours is the local side.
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
	tree, err := c.resolveMerge(ctx, local, target, resolve)
	if err != nil {
		return oid.Zero, err
	}
	return c.CreateCommit(ctx, tree, "Merge the pushed commits of "+c.Branch+"\n", local, target)
}

// resolveMerge returns the tree that resolve gives the merge of theirs into ours.
func (c *Copy) resolveMerge(ctx context.Context, ours, theirs oid.ID, resolve Resolver) (oid.ID, error) {
	merge, err := c.MergeCommits(ctx, ours, theirs)
	if err != nil {
		return oid.Zero, err
	}
	return resolve(merge)
}

func (c *Copy) rebase(ctx context.Context, local, target oid.ID, commits []oid.ID, resolve Resolver) (oid.ID, error) {
	submitted, err := c.listSubmitted(ctx, local, target)
	if err != nil {
		return oid.Zero, err
	}
	tip := target
	for _, id := range commits {
		if !slices.Contains(submitted, id.String()) {
			if tip, err = c.cherryPick(ctx, id, resolve, tip); err != nil {
				return oid.Zero, err
			}
		}
	}
	return tip, nil
}

// cherryPick returns a commit with parents that changes parents[0] as id changes its own first parent.
func (c *Copy) cherryPick(ctx context.Context, id oid.ID, resolve Resolver, parents ...oid.ID) (oid.ID, error) {
	onto := parents[0]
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
	sibling, err := c.CopyCommit(ctx, original, ontoTree, original.Parents[0])
	if err != nil {
		return oid.Zero, err
	}
	merge, err := c.MergeCommits(ctx, id, sibling)
	if err != nil {
		return oid.Zero, err
	}
	// The sibling has the tree of onto, but only onto has its positions.
	merge.Base, merge.Theirs, merge.IsCherryPick = original.Parents[0], onto, true
	tree, err := resolve(merge)
	if err != nil {
		return oid.Zero, err
	}
	return c.copyUnlessEmptied(ctx, original, tree, parents)
}

// listSubmitted returns the local commits of which target has a rebuilt copy:
// one with the same patch, author, date and subject.
func (c *Copy) listSubmitted(ctx context.Context, local, target oid.ID) ([]string, error) {
	output, err := c.Git.Read(
		ctx, "rev-list", "--no-commit-header", "--cherry-mark", "--format=%m %H %at %ae %s",
		local.String()+"..."+target.String(),
	)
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

// AddLocalAttribute appends line to the clone's own attributes file, unless that has it.
func (c *Copy) AddLocalAttribute(line string) error {
	path := filepath.Join(c.CommonDirectory, "info", "attributes")
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Contains(string(content), line) {
		return nil
	}
	if len(content) > 0 && !bytes.HasSuffix(content, []byte("\n")) {
		content = append(content, '\n')
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return os.WriteFile(path, append(content, line+"\n"...), 0o666)
}
