package gitstore

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/gitstore/delta"
	"causal.example/causal/internal/gitstore/object"
	"causal.example/causal/internal/gitstore/pack"
	"causal.example/causal/internal/oid"
)

const (
	// maxExpectedCompression is the ratio above which BuildThinPack does not try whether an object would fit.
	maxExpectedCompression = 16
	// minSplicedBlobSize is the size from which a blob is worth a delta on its previous version.
	minSplicedBlobSize = 1024
)

// introducedObject is an object that a receiver of the parents lacks, as far as its path tells.
type introducedObject struct {
	id         oid.ID
	objectType object.Type
	mode       object.Mode // of a blob
	path       []byte      // of a blob; valid during the visit only
	previous   oid.ID      // what the first parent has at the path, if it has the same type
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
}

func (r *Reader) newIntroductionWalk(ctx context.Context, visit func(introducedObject) error) *introductionWalk {
	return &introductionWalk{reader: r, ctx: ctx, visit: visit, seen: make(idSet)}
}

// walkObjects takes every new commit, in any order, and the ref targets that are not commits.
func (w *introductionWalk) walkObjects(objects []oid.ID) error {
	var commits, others []oid.ID
	isNew := make(idSet, len(objects))
	for _, id := range objects {
		switch objectType, err := w.reader.GetType(id); {
		case err != nil:
			return err
		case objectType == object.TypeCommit:
			commits = append(commits, id)
			isNew.add(id)
		default:
			others = append(others, id)
		}
	}
	commits, err := w.reader.ListCommits(w.ctx, commits, func(id oid.ID) (bool, error) { return !isNew.has(id), nil })
	for index := 0; index < len(commits) && err == nil; index++ {
		err = w.walkCommit(commits[index])
	}
	for index := 0; index < len(others) && err == nil; index++ {
		err = w.walkRefTarget(others[index])
	}
	return err
}

// visitOnce reports whether the object was visited now.
func (w *introductionWalk) visitOnce(introduced introducedObject) (bool, error) {
	if !w.seen.add(introduced.id) {
		return false, nil
	}
	if !introduced.previous.IsZero() {
		// The receiver has it. Marking it also keeps a revert from sending a delta's own base.
		w.seen.add(introduced.previous)
	}
	return true, w.visit(introduced)
}

// walkRefTarget follows tags, up to but excluding a commit.
func (w *introductionWalk) walkRefTarget(id oid.ID) error {
	target, targetType, err := w.reader.walkTags(id, func(tag oid.ID) error {
		_, err := w.visitOnce(introducedObject{id: tag, objectType: object.TypeTag})
		return err
	})
	switch {
	case err != nil:
	case targetType == object.TypeTree:
		err = w.walkTree(target, nil, nil)
	case targetType == object.TypeBlob:
		_, err = w.visitOnce(introducedObject{id: target, objectType: object.TypeBlob, mode: object.ModeFile})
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
	if _, err := w.visitOnce(introducedObject{id: commit, objectType: object.TypeCommit}); err != nil {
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
	isVisited, err := w.visitOnce(introducedObject{id: tree, objectType: object.TypeTree, previous: parentTrees[0]})
	if !isVisited || err != nil {
		return err
	}
	content, newErr := w.reader.readTree(tree)
	firstParent, oldErr := w.reader.readTree(parentTrees[0])
	if err := errors.Join(newErr, oldErr, w.ctx.Err()); err != nil {
		return err
	}
	otherParents, err := w.diffOtherParents(content, parentTrees[1:])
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

// diffOtherParents returns, for each parent, what it has under each name where content differs from it.
func (w *introductionWalk) diffOtherParents(content []byte, parentTrees []oid.ID) ([]map[string]oid.ID, error) {
	var differences []map[string]oid.ID
	for _, parentTree := range parentTrees {
		parent, err := w.reader.readTree(parentTree)
		if err != nil {
			return nil, err
		}
		replaced := make(map[string]oid.ID)
		err = object.DiffTreeEntries(parent, content, func(change object.TreeChange) error {
			if change.New.Mode != 0 {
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
	case !slices.Contains(previous, entry.ID):
		_, err = w.visitOnce(introducedObject{id: entry.ID, objectType: object.TypeBlob, mode: entry.Mode, path: path, previous: previous[0]})
	}
	return err
}

// ListIntroduced calls visit once for each blob that objects introduce, with one of its paths.
//
// objects lists every new commit (see ListCommits), plus the ref targets that are
// not commits. Tags are followed, up to but excluding a commit. A commit
// introduces what it has at a path where none of its parents has it.
func (r *Reader) ListIntroduced(ctx context.Context, objects []oid.ID, visit func(File) error) error {
	return r.newIntroductionWalk(ctx, func(introduced introducedObject) error {
		if introduced.objectType != object.TypeBlob {
			return nil
		}
		return visit(File{Path: string(introduced.path), Entry: Entry{Mode: introduced.mode, ID: introduced.id}})
	}).walkObjects(objects)
}

// BuildThinPack returns a pack of what objects introduce (see ListIntroduced), or
// nil if objects is empty. A repository that has the parents outside objects can
// receive it. It returns ErrPackTooLarge as soon as the pack would exceed byteLimit.
func (r *Reader) BuildThinPack(ctx context.Context, objects []oid.ID, byteLimit int) ([]byte, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	builder := thinPackBuilder{reader: r, byteLimit: byteLimit}
	if err := r.newIntroductionWalk(ctx, builder.addObject).walkObjects(objects); err != nil {
		return nil, err
	}
	return builder.Finish(), nil
}

// thinPackBuilder stores each object as a delta on its previous version where that is cheap.
type thinPackBuilder struct {
	pack.Builder
	reader    *Reader
	byteLimit int
}

func (b *thinPackBuilder) addObject(introduced introducedObject) error {
	maxDataLength := maxExpectedCompression * (b.byteLimit - b.GetByteCount())
	entry := pack.Entry{Type: introduced.objectType}
	var encoded []byte
	var err error
	if entry.Type == object.TypeTree {
		entry.Data, encoded, err = b.encodeTree(introduced)
	} else {
		entry.Data, encoded, err = b.encodeOther(introduced, int64(maxDataLength))
	}
	if err != nil {
		return err
	}
	if encoded != nil {
		entry.Data, entry.BaseID = encoded, introduced.previous
	}
	if len(entry.Data) > maxDataLength {
		return ErrPackTooLarge
	}
	if b.Add(entry); b.GetByteCount() > b.byteLimit {
		return ErrPackTooLarge
	}
	return nil
}

// encodeTree returns the content of a tree, and a delta if one is at most half as long.
func (b *thinPackBuilder) encodeTree(introduced introducedObject) (content, encoded []byte, err error) {
	content, newErr := b.reader.readTree(introduced.id)
	base, oldErr := b.reader.readTree(introduced.previous)
	if err := errors.Join(newErr, oldErr); err != nil || len(base) == 0 {
		return content, nil, err
	}
	return content, object.EncodeTreeDelta(base, content, len(content)/2), nil
}

// encodeOther is encodeTree for the other types. It reads no object longer than sizeLimit.
func (b *thinPackBuilder) encodeOther(introduced introducedObject, sizeLimit int64) (content, encoded []byte, err error) {
	if size, err := b.reader.GetSize(introduced.id); err != nil {
		return nil, nil, err
	} else if size > sizeLimit {
		return nil, nil, ErrPackTooLarge
	}
	content, err = b.reader.readTyped(introduced.id, introduced.objectType, wholeContent)
	if err != nil || introduced.previous.IsZero() || len(content) < minSplicedBlobSize {
		return content, nil, err
	}
	if size, err := b.reader.GetSize(introduced.previous); err != nil || size > sizeLimit {
		return content, nil, err
	}
	base, err := b.reader.ReadBlob(introduced.previous)
	return content, delta.EncodeSplice(base, content, len(content)/2), err
}
