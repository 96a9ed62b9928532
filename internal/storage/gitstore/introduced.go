package gitstore

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/panics"
)

// commitsPerWalk is the number of commits that ListIntroduced gives to one worker at a time.
const commitsPerWalk = 1024

// introducedObject is an object that a receiver of the parents lacks, as far as its path tells.
type introducedObject struct {
	id         oid.ID
	objectType object.Type
	mode       object.Mode // of a blob
	path       []byte      // of a blob; valid during the visit only
	previous   oid.ID      // what the nearest parent has at the path, if it has the same type
	// content and previousContent are set for a tree.
	content, previousContent delta.Rope
}

// introductionWalk visits what a set of new objects introduces. A commit
// introduces what it has at a path where none of its parents has it.
//
// Commits are walked parents first, so the receiver has all that the parents
// reach. Hence a tree that was seen once can be skipped anywhere afterwards.
type introductionWalk struct {
	reader *Reader
	ctx    context.Context
	visit  func(introducedObject) error
	seen   idSet // objects that the receiver has, or gets from this walk
	known  ObjectSet
	// omitsBlobs skips the blobs of trees.
	omitsBlobs bool
	// keepsSmallBlobs still visits those below gitproto.SmallBlobLimit, without a previous version, which the receiver may lack.
	keepsSmallBlobs bool
	// repeatsBlobs visits a blob at each of its new paths. A tree is still visited once, which bounds the walk.
	repeatsBlobs bool
	// precedingPack, if not nil, has objects that the receiver gets anyway, each with all that it reaches.
	precedingPack *pack.File
}

func (r *Reader) newIntroductionWalk(ctx context.Context, visit func(introducedObject) error) *introductionWalk {
	return &introductionWalk{reader: r, ctx: ctx, visit: visit, seen: make(idSet)}
}

// sortNewObjects splits objects into commits, parents first, and the rest.
func (r *Reader) sortNewObjects(ctx context.Context, objects []oid.ID) (commits, others []oid.ID, err error) {
	for _, id := range objects {
		switch objectType, err := r.GetType(id); {
		case err != nil:
			return nil, nil, err
		case objectType == object.TypeCommit:
			commits = append(commits, id)
		default:
			others = append(others, id)
		}
	}
	isNew := newIDSet(commits)
	commits, err = r.ListCommits(ctx, commits, func(id oid.ID) (bool, error) { return !isNew.has(id), nil })
	return commits, others, err
}

// walkObjects takes the new commits, parents first, and the ref targets that are not commits.
func (w *introductionWalk) walkObjects(commits, others []oid.ID) error {
	if err := visitEach(commits, w.walkCommit); err != nil {
		return err
	}
	return visitEach(others, w.walkRefTarget)
}

// claimObject reports whether the receiver still lacks id, and records that it gets it.
func (w *introductionWalk) claimObject(id, previous oid.ID) bool {
	if w.known.ids.has(id) || !w.seen.add(id) || w.isInPrecedingPack(id) {
		return false
	}
	// The receiver has previous. Marking it also keeps a revert from sending a delta's own base.
	w.seen.add(previous)
	return true
}

func (w *introductionWalk) isInPrecedingPack(id oid.ID) bool {
	if w.precedingPack == nil {
		return false
	}
	_, isFound := w.precedingPack.FindOffset(id)
	return isFound
}

func (w *introductionWalk) visitOnce(introduced introducedObject) error {
	if !w.claimObject(introduced.id, introduced.previous) {
		return nil
	}
	return w.visit(introduced)
}

// walkRefTarget follows tags, up to but excluding a commit.
func (w *introductionWalk) walkRefTarget(id oid.ID) error {
	target, targetType, err := w.reader.walkTags(id, func(tag oid.ID) error {
		return w.visitOnce(introducedObject{id: tag, objectType: object.TypeTag})
	})
	switch {
	case err != nil:
	case targetType == object.TypeTree:
		err = w.walkTree(target, nil, nil)
	case targetType == object.TypeBlob:
		err = w.visitOnce(introducedObject{id: target, objectType: object.TypeBlob, mode: object.ModeFile})
	}
	return err
}

func (w *introductionWalk) walkCommit(commit oid.ID) error {
	links, err := w.reader.getCommitLinks(commit)
	if err != nil {
		return err
	}
	parentTrees := make([]oid.ID, len(links.parents))
	for index, parent := range links.parents {
		if parentTrees[index], err = w.reader.GetTree(parent); err != nil {
			return err
		}
	}
	if err := w.visitOnce(introducedObject{id: commit, objectType: object.TypeCommit}); err != nil {
		return err
	}
	return w.walkTree(links.tree, parentTrees, nil)
}

// walkTree visits tree and what it introduces over parentTrees, some of which may be zero.
func (w *introductionWalk) walkTree(tree oid.ID, parentTrees []oid.ID, directory []byte) error {
	if slices.Contains(parentTrees, tree) {
		return nil
	}
	if len(parentTrees) == 0 {
		parentTrees = []oid.ID{oid.Zero}
	}
	if !w.claimObject(tree, parentTrees[0]) {
		return nil
	}
	content, newErr := w.reader.readTree(tree)
	parentTrees, orderErr := w.moveNearestFirst(content, parentTrees)
	firstParent, oldErr := w.reader.readTree(parentTrees[0])
	if err := errors.Join(newErr, orderErr, oldErr, w.ctx.Err()); err != nil {
		return err
	}
	w.seen.add(parentTrees[0])
	introduced := introducedObject{id: tree, objectType: object.TypeTree, previous: parentTrees[0], content: content, previousContent: firstParent}
	if err := w.visit(introduced); err != nil {
		return err
	}
	otherParents, err := w.diffOtherParents(content, firstParent, parentTrees[1:])
	if err != nil {
		return err
	}
	return object.DiffTreeEntries(firstParent, content, func(change object.TreeChange) error {
		if change.New.Mode == 0 || change.New.Mode == object.ModeGitlink {
			return nil
		}
		previous := []oid.ID{getPreviousID(change)}
		for _, replaced := range otherParents {
			id, differs := replaced[string(change.New.Name)]
			if !differs {
				return nil
			}
			previous = append(previous, id)
		}
		return w.walkEntry(change.New, previous, directory)
	})
}

// getPreviousID returns the object that a change replaces, or zero if that is not in this repository.
func getPreviousID(change object.TreeChange) oid.ID {
	if change.Old.Mode == object.ModeGitlink {
		return oid.Zero
	}
	return change.Old.ID
}

// diffOtherParents returns, for each parent, what it has under each name where
// content differs both from it and from firstParent.
func (w *introductionWalk) diffOtherParents(
	content, firstParent delta.Rope, parentTrees []oid.ID,
) ([]map[string]oid.ID, error) {
	if len(parentTrees) == 0 {
		return nil, nil
	}
	isChanged := map[string]bool{}
	err := object.DiffTreeEntries(firstParent, content, func(change object.TreeChange) error {
		isChanged[string(change.New.Name)] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	var differences []map[string]oid.ID
	for _, parentTree := range parentTrees {
		parent, err := w.reader.readTree(parentTree)
		if err != nil {
			return nil, err
		}
		replaced := make(map[string]oid.ID)
		err = object.DiffTreeEntries(parent, content, func(change object.TreeChange) error {
			if change.New.Mode != 0 && isChanged[string(change.New.Name)] {
				replaced[string(change.New.Name)] = getPreviousID(change)
			}
			return nil
		})
		if err != nil {
			return nil, newCorruptionError(parentTree, err)
		}
		differences = append(differences, replaced)
	}
	return differences, nil
}

func (w *introductionWalk) walkEntry(entry object.TreeEntry, previous []oid.ID, directory []byte) error {
	path, err := joinPath(directory, entry.Name)
	switch {
	case err != nil:
	case entry.Mode == object.ModeTree:
		err = w.walkTree(entry.ID, previous, append(path, '/'))
	case w.keepsSmallBlobs && !slices.Contains(previous, entry.ID):
		var size int64
		if size, err = w.reader.GetSize(entry.ID); err == nil && size < gitproto.SmallBlobLimit && w.claimObject(entry.ID, oid.Zero) {
			err = w.visit(introducedObject{id: entry.ID, objectType: object.TypeBlob, mode: entry.Mode, path: path})
		}
	case !w.omitsBlobs && !slices.Contains(previous, entry.ID):
		if w.repeatsBlobs || w.claimObject(entry.ID, previous[0]) {
			err = w.visit(introducedObject{id: entry.ID, objectType: object.TypeBlob, mode: entry.Mode, path: path, previous: previous[0]})
		}
	}
	return err
}

// ListIntroduced calls visit once for each blob that objects introduce, with one of its paths.
//
// objects lists every new commit (see ListCommits), plus the ref targets that are
// not commits. Tags are followed, up to but excluding a commit. A commit
// introduces what it has at a path where none of its parents has it.
//
// Calls of visit are never concurrent, but may come from other goroutines.
func (r *Reader) ListIntroduced(ctx context.Context, objects []oid.ID, visit func(File) error) error {
	return r.ListIntroducedPaths(ctx, objects, func(file File) (bool, error) { return false, visit(file) })
}

// ListIntroducedPaths is ListIntroduced, except that it visits a blob again at its next path if visit returns true for it.
// A subtree that objects introduce at several paths is listed at only one of them.
func (r *Reader) ListIntroducedPaths(ctx context.Context, objects []oid.ID, visit func(File) (needsNextPath bool, _ error)) error {
	commits, others, err := r.sortNewObjects(ctx, objects)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	finishedBlobs := make(idSet)
	visitBlob := func(introduced introducedObject) error {
		if introduced.objectType != object.TypeBlob {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if finishedBlobs.has(introduced.id) {
			return nil
		}
		needsNextPath, err := visit(File{Path: string(introduced.path), Entry: Entry{Mode: introduced.mode, ID: introduced.id}})
		if !needsNextPath {
			finishedBlobs.add(introduced.id)
		}
		return err
	}
	walkObjects := func(ctx context.Context, commits, others []oid.ID) error {
		walk := r.newIntroductionWalk(ctx, visitBlob)
		walk.repeatsBlobs = true
		return walk.walkObjects(commits, others)
	}
	if len(commits) <= commitsPerWalk {
		return walkObjects(ctx, commits, others)
	}
	// Each run of commits is parents first by itself, so the walks are independent.
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(getBulkWorkerCount())
	for run := range slices.Chunk(commits, commitsPerWalk) {
		group.Go(panics.Wrap(func() error { return walkObjects(groupCtx, run, nil) }))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return walkObjects(ctx, nil, others)
}
