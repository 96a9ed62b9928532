package locking

import (
	"context"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/reference"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxConcurrentSearches bounds the downloads that run at once.
	maxConcurrentSearches = 8
	// maxEmbeddedUIDFileSize is the size of the largest Godot resource that is downloaded only for its uid.
	maxEmbeddedUIDFileSize = 64 << 20
)

// branchReader reads what package reference needs from the branches that a carry on parent takes files from.
type branchReader struct {
	repo        *gitrepo.Repository
	parent      oid.ID
	commitPaths history.CommitPathCache
	// movedTo is reference.Branch.MovedTo for the files of the carry.
	movedTo map[string][]string
}

// searchRevision returns the branch up to revision, and the result of a search of each of paths as revision has it.
// It returns no referrer if there is nothing to find.
func (r branchReader) searchRevision(ctx context.Context, revision oid.ID, paths []string) (reference.Branch, []reference.Referrer, error) {
	branch := reference.Branch{MovedTo: r.movedTo}
	var err error
	if branch.Changes, err = r.listChanges(revision); err != nil {
		return branch, nil, err
	}
	if branch.Commits, err = history.ListCommitPaths(ctx, r.repo, revision, r.parent, r.commitPaths); err != nil {
		return branch, nil, err
	}
	if branch.TransientPaths, err = r.listTransientPaths(revision, branch.Commits); err != nil {
		return branch, nil, err
	}
	targets := branch.ListTargets(paths)
	isOtherFile := func(path string) bool { return filekey.GetGroupPath(path) != filekey.GetGroupPath(paths[0]) }
	if len(targets) == 0 || !slices.ContainsFunc(slices.Concat(targets, paths), isOtherFile) {
		return branch, nil, nil
	}
	index, err := r.indexTargets(ctx, revision, targets)
	if err != nil {
		return branch, nil, err
	}
	referrers, err := r.searchFiles(ctx, index, revision, paths)
	return branch, referrers, err
}

// listTransientPaths returns those paths of commits that neither revision nor r.parent has.
func (r branchReader) listTransientPaths(revision oid.ID, commits [][]string) ([]string, error) {
	paths := sliceutil.ListDistinct(slices.Concat(commits...))
	for _, commit := range []oid.ID{revision, r.parent} {
		var absentPaths []string
		for _, path := range paths {
			if file, err := r.repo.Trees.LookUpFile(commit, path); err != nil {
				return nil, err
			} else if file.IsAbsent() {
				absentPaths = append(absentPaths, path)
			}
		}
		paths = absentPaths
	}
	return paths, nil
}

// listChanges omits submodules, and the sidecars of directories, which AddDirectorySidecars adds.
func (r branchReader) listChanges(revision oid.ID) ([]reference.Change, error) {
	mergeBase, err := r.repo.Ancestry.FindMergeBase(r.parent, revision)
	if err != nil {
		return nil, err
	}
	differences, err := r.repo.Trees.Diff(mergeBase, revision)
	if err != nil {
		return nil, err
	}
	var changes []reference.Change
	for _, difference := range differences {
		theirs := difference.New
		ours, err := r.repo.Trees.LookUpFile(r.parent, theirs.Path)
		if err != nil {
			return nil, err
		}
		change := reference.Change{Path: theirs.Path, Kind: reference.Modified}
		switch {
		case ours.ID == theirs.ID, !theirs.IsAbsent() && !theirs.Mode.IsBlob():
			continue
		case theirs.IsAbsent():
			change.Kind = reference.Deleted
		case ours.IsAbsent() && difference.Old.IsAbsent():
			change.Kind = reference.Added
		}
		hasOwner, err := r.repo.HasSidecarOwner(revision, theirs.Path)
		if err != nil {
			return nil, err
		}
		if hasOwner {
			owner, err := r.repo.Trees.LookUpFile(revision, filekey.GetGroupPath(theirs.Path))
			if err != nil {
				return nil, err
			}
			if !owner.Mode.IsBlob() {
				continue
			}
			change.OwnerPath = owner.Path
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// indexTargets reads the GUIDs of paths at revision, from their sidecars or their own headers.
func (r branchReader) indexTargets(ctx context.Context, revision oid.ID, paths []string) (*reference.Index, error) {
	targets := make([]reference.Target, len(paths))
	// sources are the files that can have a GUID, and targetIndexes has the target of each.
	var sources []trees.File
	var targetIndexes []int
	for index, path := range paths {
		targets[index].Path = path
		files, err := r.repo.Trees.ListSidecars(revision, path)
		if err != nil {
			return nil, err
		}
		files = slices.DeleteFunc(files, func(sidecar trees.File) bool { return !plans.CanHaveGUID(sidecar.Path) })
		if reference.CanEmbedUID(path) {
			file, err := r.repo.Trees.LookUpFile(revision, path)
			if err != nil {
				return nil, err
			}
			files = append(files, file)
		}
		sources, targetIndexes = append(sources, files...), append(targetIndexes, slices.Repeat([]int{index}, len(files))...)
	}
	guids := make([]string, len(sources))
	err := r.visitFiles(ctx, sources, func(index int, file trees.File) error {
		if reference.CanEmbedUID(file.Path) {
			return lfsfiles.ReadContent(ctx, r.repo, file.ID, maxEmbeddedUIDFileSize, func(content io.Reader) error {
				guids[index] = reference.ReadEmbeddedUID(content)
				return nil
			})
		}
		content, err := lfsfiles.ReadSmallFile(ctx, r.repo, file, chain.MaxSidecarSize)
		guids[index], _ = evidence.ParseGUID(content)
		return err
	})
	for index, guid := range guids {
		if target := &targets[targetIndexes[index]]; guid != "" {
			target.GUIDs = append(target.GUIDs, guid)
		}
	}
	return reference.NewIndex(targets), err
}

// searchFiles returns one referrer per path. A deleted file, an empty one and a symbolic link refer to nothing.
func (r branchReader) searchFiles(ctx context.Context, index *reference.Index, revision oid.ID, paths []string) ([]reference.Referrer, error) {
	files, err := r.repo.Trees.LookUpFiles(revision, paths)
	if err != nil {
		return nil, err
	}
	referrers := sliceutil.MapSlice(paths, func(path string) reference.Referrer {
		return reference.Referrer{Path: path, Result: reference.Result{IsComplete: true}}
	})
	return referrers, r.visitFiles(ctx, files, func(offset int, file trees.File) error {
		return lfsfiles.ReadContent(ctx, r.repo, file.ID, math.MaxInt64, func(content io.Reader) (err error) {
			referrers[offset].Result, err = index.Search(file.Path, content)
			return err
		})
	})
}

// visitFiles fetches the blobs of the regular ones among files, and calls visit for them concurrently.
func (r branchReader) visitFiles(ctx context.Context, files []trees.File, visit func(index int, file trees.File) error) error {
	isIrregular := func(file trees.File) bool { return !file.Mode.IsRegular() }
	if err := lfsfiles.PrefetchFiles(ctx, r.repo, slices.DeleteFunc(slices.Clone(files), isIrregular)); err != nil {
		return err
	}
	var visits errgroup.Group
	visits.SetLimit(maxConcurrentSearches)
	for index, file := range files {
		if !isIrregular(file) {
			visits.Go(func() error { return visit(index, file) })
		}
	}
	return visits.Wait()
}
