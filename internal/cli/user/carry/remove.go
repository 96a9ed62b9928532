package carry

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// removal copies a history without some of its carried files.
type removal struct {
	*History
	workingCopy *workcopy.Copy
	paths       []string
	isRemoved   map[filekey.Key]bool
	// copies maps each commit that was visited to its replacement.
	copies map[oid.ID]oid.ID
}

// Remove returns a copy of Tip that carries only the files in isKept and in IsEdited.
// Carry commits that are left with nothing are dropped.
func (h *History) Remove(ctx context.Context, isKept map[filekey.Key]bool) (oid.ID, error) {
	r := removal{
		History: h, workingCopy: h.store.workingCopy, isRemoved: map[filekey.Key]bool{}, copies: map[oid.ID]oid.ID{},
	}
	for key, file := range h.Files {
		if !isKept[key] && !h.IsEdited[key] {
			r.paths, r.isRemoved[key] = append(r.paths, file.Path), true
		}
	}
	if len(r.paths) == 0 {
		return h.Tip, nil
	}
	for _, id := range h.commits {
		copied, err := r.copyCommit(ctx, id)
		if err != nil {
			return oid.Zero, err
		}
		r.copies[id] = copied
	}
	return r.copies[h.Tip], nil
}

func (r removal) copyCommit(ctx context.Context, id oid.ID) (oid.ID, error) {
	original, err := r.workingCopy.ReadCommit(id)
	if err != nil {
		return oid.Zero, err
	}
	copied := *original
	copied.Parents = make([]oid.ID, len(original.Parents))
	for index, parent := range original.Parents {
		copied.Parents[index] = cmp.Or(r.copies[parent], parent)
	}
	files, isCarry := r.filesByCommit[id]
	if !isCarry && slices.Equal(copied.Parents, original.Parents) {
		return id, nil
	}
	versions := make([]workcopy.File, len(r.paths))
	getMergeBase := r.newMergeBaseCache(ctx, copied.Parents)
	for index, path := range r.paths {
		versions[index], err = r.chooseVersion(path, id, copied.Parents, getMergeBase)
		if err != nil {
			return oid.Zero, err
		}
	}
	copied.Tree, err = r.workingCopy.ReplaceFiles(ctx, original.Tree, versions)
	if err != nil {
		return oid.Zero, err
	}
	remaining := slices.DeleteFunc(slices.Clone(files), func(file File) bool { return r.isRemoved[file.GetKey()] })
	if len(remaining) == 0 && (isCarry || len(copied.Parents) == 2) {
		replacement, err := r.findEquivalentParent(&copied, getMergeBase)
		if err != nil || !replacement.IsZero() {
			return replacement, err
		}
	}
	if len(remaining) < len(files) {
		copied.Message, err = r.replaceMessage(original.Message, remaining)
		if err != nil {
			return oid.Zero, err
		}
	}
	return r.workingCopy.CopyCommit(ctx, &copied, copied.Tree, copied.Parents...)
}

func (r removal) newMergeBaseCache(ctx context.Context, parents []oid.ID) func() (oid.ID, error) {
	return sync.OnceValues(func() (oid.ID, error) { return r.workingCopy.FindMergeBase(ctx, parents[0], parents[1]) })
}

// chooseVersion returns the version of path, a removed file, in the copy of the commit id.
// A merge is repeated for that file: its other side may have the carried edit or a later one.
func (r removal) chooseVersion(
	path string, id oid.ID, parents []oid.ID, getMergeBase func() (oid.ID, error),
) (workcopy.File, error) {
	if len(parents) == 1 {
		return r.workingCopy.LookUpFile(parents[0], path)
	}
	versions, err := r.workingCopy.LookUpVersions(path, append([]oid.ID{id}, parents...)...)
	if err != nil {
		return workcopy.File{}, err
	}
	result, ours, theirs := versions[0], versions[1], versions[2]
	if result.ID != r.Files[filekey.FromPath(path)].ID || slices.Contains(versions[1:], result) || len(parents) > 2 {
		return result, nil
	}
	mergeBase, err := getMergeBase()
	if err != nil {
		return workcopy.File{}, err
	}
	ancestor, err := r.workingCopy.LookUpFile(mergeBase, path)
	switch {
	case theirs == ancestor || theirs == ours:
		return ours, err
	case ours == ancestor:
		return theirs, err
	}
	return result, err
}

// findEquivalentParent returns the parent that makes commit unnecessary, or zero: the
// only parent of an emptied carry, or the later parent of a merge that has become a fast-forward.
func (r removal) findEquivalentParent(commit *object.Commit, getMergeBase func() (oid.ID, error)) (oid.ID, error) {
	parent := commit.Parents[len(commit.Parents)-1]
	tree, err := r.workingCopy.GetTreeID(parent)
	if err != nil || tree != commit.Tree {
		return oid.Zero, err
	}
	if len(commit.Parents) == 1 {
		return parent, nil
	}
	mergeBase, err := getMergeBase()
	if err != nil || mergeBase != commit.Parents[0] || strings.Contains(commit.Message, linkTrailer) {
		return oid.Zero, err
	}
	return parent, nil
}

// replaceMessage returns the message of a carry commit that keeps only remaining.
// A message that the user has changed stays as it is.
func (r removal) replaceMessage(message string, remaining []File) (string, error) {
	recordID := parseRecordID(message)
	recorded, err := r.store.readRecord(recordID)
	if err != nil || len(remaining) == 0 || message != formatMessage(recorded, recordID) {
		return message, err
	}
	recordID, err = r.store.writeRecord(remaining)
	return formatMessage(remaining, recordID), err
}
