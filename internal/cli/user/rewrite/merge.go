package rewrite

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// LineDriver replaces the merge driver of LFS and lockable files, which would ask the server once per file.
// It merges as Git does by default. The clone's attributes can be outdated, so the caller
// keeps this result for a mergeable file, and replaces it for any other.
const LineDriver = "git merge-file --quiet -L ours -L base -L theirs %A %O %B || exit 1"

// maxMergeAttempts allows one retry. In a partial clone, Git's cached list of objects can lack a merged blob that it has
// just written. It then asks the server for that blob, and fails without a change. The next attempt finds it.
const maxMergeAttempts = 2

// withLineDriver also overrides the user's rename settings, so that a merge has the same result in every clone. It follows no
// renamed directory, since a new path of an asset needs a lock. ListRelocations reports those conflicts.
func withLineDriver(repo *gitrepo.Repository) gitcli.Runner {
	return repo.Git.WithSetting("merge.lfs.driver", LineDriver).WithSetting("merge.renames", "true").WithSetting("merge.directoryRenames", "false")
}

// Merge is Git's automatic merge of two commits.
type Merge struct {
	// Base is zero if the commits are unrelated.
	Base, Ours, Theirs oid.ID
	// Tree has conflict markers in Conflicts. Where a file meets a directory, it has only the directory.
	Tree      oid.ID
	Conflicts []string
	// Stages are the records "mode id stage<tab>path" of Git's conflicts.
	Stages []string

	// IsCherryPick reports that Base is the parent of Theirs, and that the result has only the parent Ours.
	IsCherryPick bool
	// IsSubmit reports that Ours is a submitted commit, and Theirs the tip of its branch.
	IsSubmit bool
	// IsCommitted reports that Tree is the user's result. Resolved are the paths that the user resolved or changed.
	IsCommitted bool
	Resolved    []string
}

// mergeTrees returns Git's merge of two commits and the index records of its conflicts.
func mergeTrees(ctx context.Context, repo *gitrepo.Repository, ours, theirs oid.ID) (tree oid.ID, stages []string, err error) {
	return RunMergeTree(ctx, withLineDriver(repo), ours, theirs)
}

// RunMergeTree is mergeTrees with the settings of git.
func RunMergeTree(ctx context.Context, git gitcli.Runner, ours, theirs oid.ID) (tree oid.ID, stages []string, err error) {
	output, err := readMergeTree(ctx, git, "--no-messages", ours, theirs)
	if err != nil {
		return oid.Zero, nil, err
	}
	fields := gitcli.SplitFields(output)
	tree, err = oid.Parse(fields[0])
	return tree, fields[1:], err
}

// readMergeTree returns the output of "git merge-tree", which is not empty. A conflict is no error.
func readMergeTree(ctx context.Context, git gitcli.Runner, messageOption string, ours, theirs oid.ID) (output string, err error) {
	for attempt := 0; attempt < maxMergeAttempts && output == ""; attempt++ {
		output, err = git.Read(ctx, "merge-tree", "--write-tree", "-z", messageOption, ours.String(), theirs.String())
	}
	if output == "" || (err != nil && !gitcli.HasExitCode(err, 1)) {
		return "", fmt.Errorf("merge %s into %s: %w", theirs, ours, err)
	}
	return output, nil
}

// MergeCommits merges theirs into ours without changing the working tree.
func MergeCommits(ctx context.Context, repo *gitrepo.Repository, ours, theirs oid.ID) (merge Merge, err error) {
	merge.Ours, merge.Theirs = ours, theirs
	sides, hiddenSidecars, err := hideUnrelatedSidecars(ctx, repo, ours, theirs)
	if err != nil {
		return merge, err
	}
	if merge.Tree, merge.Stages, err = mergeTrees(ctx, repo, sides[0], sides[1]); err != nil {
		return merge, err
	}
	for _, record := range merge.Stages {
		_, path, _ := strings.Cut(record, "\t")
		merge.Conflicts = append(merge.Conflicts, path)
	}
	merge.Conflicts = slices.Compact(merge.Conflicts)
	if merge.Base, err = repo.Ancestry.FindMergeBase(ours, theirs); err != nil {
		return merge, err
	}
	if err := removeDisplacedFiles(repo, &merge, sides); err != nil || len(hiddenSidecars) == 0 {
		return merge, err
	}
	merge.Tree, err = repo.Trees.Edit(merge.Tree, hiddenSidecars)
	return merge, err
}

// PickCommit applies the change of commit, which has a parent, to onto without changing the working tree.
func PickCommit(ctx context.Context, repo *gitrepo.Repository, onto, commit oid.ID) (Merge, error) {
	original, err := repo.Objects.ReadCommit(commit)
	if err != nil {
		return Merge{}, err
	}
	ontoTree, err := repo.Trees.GetRoot(onto)
	if err != nil {
		return Merge{}, err
	}
	// A sibling of the commit makes its parent the merge base, which "git
	// merge-tree" has no option for before Git 2.40.
	sibling, err := repo.GetCommitWriter().CopyUnsigned(original, ontoTree, original.Parents[0])
	if err != nil {
		return Merge{}, err
	}
	merge, err := MergeCommits(ctx, repo, sibling, commit)
	// The sibling has the tree of onto, but only onto has its positions.
	merge.Base, merge.Ours, merge.IsCherryPick = original.Parents[0], onto, true
	return merge, err
}

// removeDisplacedFiles undoes Git's renaming of a file to "PATH~COMMIT" where it meets a
// directory or a symbolic link, and reports the conflict at PATH instead. sides are the commits that Git has merged.
func removeDisplacedFiles(repo *gitrepo.Repository, merge *Merge, sides [2]oid.ID) (err error) {
	var displaced []trees.File
	for index, path := range merge.Conflicts {
		for _, side := range sides {
			if original, isDisplaced := strings.CutSuffix(path, "~"+side.String()); isDisplaced {
				merge.Conflicts[index], displaced = original, append(displaced, trees.File{Path: path})
			}
		}
	}
	merge.Conflicts = sliceutil.ListDistinct(merge.Conflicts)
	merge.Tree, err = repo.Trees.ReplaceFiles(merge.Tree, displaced)
	return err
}

// ConflictError reports paths that both local and pushed commits change.
type ConflictError struct {
	Paths []string
	// StalePaths are those of Paths whose unpushed change cannot land, whichever side the user chooses.
	StalePaths []string
}

// Error lists the paths.
func (e *ConflictError) Error() string {
	return "local commits conflict with pushed ones in " + strings.Join(e.Paths, ", ")
}

// Resolver returns the result that a merge should have, or a *ConflictError.
type Resolver func(Merge) (Resolution, error)

// Resolution is the tree of a merge, and the revisions that its message must name in Causal-Carry trailers.
type Resolution struct {
	Tree             oid.ID
	CarriedRevisions []string
	// IsSquash reports that the commit must not have Theirs as a parent.
	IsSquash bool
}

// Integrate returns a commit that has the changes of local and descends from
// the pushed commit target, without moving any ref. It rebases a linear series of
// commits from listRewritable and merges anything else. resolve decides each step.
func Integrate(
	ctx context.Context, repo *gitrepo.Repository, local, target oid.ID,
	listRewritable func(ctx context.Context, tip oid.ID) ([]oid.ID, error), resolve Resolver,
) (oid.ID, error) {
	base, err := repo.Ancestry.FindMergeBase(local, target)
	switch {
	case err != nil:
		return oid.Zero, err
	case base == target:
		return local, nil
	case base == local:
		return target, nil
	}
	commits, err := repo.ListRange(target, local)
	if err != nil {
		return oid.Zero, err
	}
	isPrivateLine, err := history.IsUnpushedLine(ctx, repo, commits)
	if err != nil {
		return oid.Zero, err
	}
	if isPrivateLine {
		rewritable, err := listRewritable(ctx, local)
		if err != nil {
			return oid.Zero, err
		}
		// The descendants of a rewritable commit are rewritable too.
		if slices.Contains(rewritable, commits[0]) {
			return Rewrite(ctx, repo, local, Rewriting{Commits: commits, Onto: target, Resolve: resolve})
		}
	}
	merge, err := MergeCommits(ctx, repo, local, target)
	if err != nil {
		return oid.Zero, err
	}
	resolution, err := resolve(merge)
	if err != nil {
		return oid.Zero, err
	}
	return CommitResolution(ctx, repo, merge, resolution, "Merge the pushed commits of "+repo.Branch+"\n")
}

// AddLocalAttribute appends line to the clone's own attributes file, unless that has it.
func AddLocalAttribute(repo *gitrepo.Repository, line string) error {
	path := filepath.Join(repo.CommonDirectory, "info", "attributes")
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
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target // A rename would replace the user's link.
	}
	return atomicfile.WriteFile(path, append(content, line+"\n"...), 0o666)
}

// CommitSubmitMerge stores resolution, the result of merge, in the form of the server's merge of a submit: the parents
// are the branch's tip merge.Theirs and the submitted commit merge.Ours, which gives the author and the subject.
func CommitSubmitMerge(ctx context.Context, repo *gitrepo.Repository, merge Merge, resolution Resolution) (oid.ID, error) {
	submitted, err := repo.Objects.ReadCommit(merge.Ours)
	if err != nil {
		return oid.Zero, err
	}
	template := *submitted
	template.Message = gitrepo.AddCarryTrailers(submitted.GetSubject()+"\n", resolution.CarriedRevisions)
	return repo.GetCommitWriter().Copy(ctx, &template, resolution.Tree, merge.Theirs, merge.Ours)
}

// CommitResolution stores resolution, the result of merge. It returns merge.Ours for a squash that adds nothing to it.
func CommitResolution(
	ctx context.Context, repo *gitrepo.Repository, merge Merge, resolution Resolution, message string,
) (oid.ID, error) {
	parents := []oid.ID{merge.Ours, merge.Theirs}
	if resolution.IsSquash {
		parents = parents[:1]
		ours, err := findCommitWithTree(repo, resolution.Tree, merge.Ours)
		if err != nil || (!ours.IsZero() && len(resolution.CarriedRevisions)+len(merge.Conflicts) == 0) {
			return ours, err
		}
	}
	return repo.GetCommitWriter().Create(ctx, resolution.Tree, gitrepo.AddCarryTrailers(message, resolution.CarriedRevisions), parents...)
}
