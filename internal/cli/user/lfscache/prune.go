package lfscache

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// PruneResult is the result of Prune.
type PruneResult struct {
	ObjectCount   int   `json:"object_count"`
	ByteCount     int64 `json:"byte_count"`
	KeptByteCount int64 `json:"kept_byte_count"`
}

// Prune deletes the LFS objects that a majority of the replicas has, except those of unpushed work
// and those that a switch between the followed branches needs.
func (c Cache) Prune(ctx context.Context) (PruneResult, error) {
	var result PruneResult
	// An object that a concurrent "git add" stores after this list is not deleted.
	store := lfsfiles.GetLFSStore(c.WorkingCopy)
	stored, err := store.ListObjects()
	if err != nil {
		return result, err
	}
	isNeeded, err := c.listNeededObjects(ctx)
	if err != nil {
		return result, err
	}
	unneeded := slices.DeleteFunc(slices.Clone(stored), func(pointer lfspointer.Pointer) bool {
		return isNeeded[pointer]
	})
	isOnServer, err := selectInBatches(ctx, unneeded, c.Server.SelectDurableObjects)
	if err != nil {
		return result, err
	}
	for _, pointer := range stored {
		if !isOnServer[pointer] {
			result.KeptByteCount += pointer.Size
			continue
		}
		if err := store.RemoveObject(pointer); err != nil {
			return result, err
		}
		result.ObjectCount++
		result.ByteCount += pointer.Size
	}
	return result, nil
}

// listNeededObjects includes unpushed work that the server has, because it collects the uploads of a refused push.
func (c Cache) listNeededObjects(ctx context.Context) (pointerSet, error) {
	unpushed, err := lfsfiles.ListUnpushedPointerFiles(ctx, c.WorkingCopy)
	if err != nil {
		return nil, err
	}
	cone, err := pathspec.ReadConeOrAll(c.WorkingCopy)
	if err != nil {
		return nil, err
	}
	_, followed, err := c.listTips(ctx, nil)
	if err != nil {
		return nil, err
	}
	switched, err := c.listSwitchFiles(ctx, cone, followed)
	if err != nil {
		return nil, err
	}
	replaced, err := c.listReplacedFiles(ctx)
	isNeeded := pointerSet{}
	isNeeded.addFiles(slices.Concat(unpushed, switched, replaced))
	return isNeeded, err
}

// listReplacedFiles returns HEAD's versions of the files with uncommitted changes. A stash or a switch checks them out.
func (c Cache) listReplacedFiles(ctx context.Context) ([]lfsfiles.PointerFile, error) {
	changes, err := snapshot.ListChanges(ctx, c.WorkingCopy)
	if err != nil {
		return nil, err
	}
	paths := sliceutil.MapSlice(changes, func(change snapshot.Change) string { return change.Path })
	files, err := c.WorkingCopy.Trees.LookUpFiles(c.WorkingCopy.Head, paths)
	if err != nil {
		return nil, err
	}
	return lfsfiles.SelectPointerFiles(ctx, c.WorkingCopy, files)
}

// ListLostPaths returns the paths with a version, staged or committed after base, whose LFS object the clone
// lacks. With asksServer it omits those that the server has. It first recreates an object from the file on disk.
func (c Cache) ListLostPaths(ctx context.Context, base oid.ID, asksServer bool) (map[string]bool, error) {
	files, err := lfsfiles.ListPendingPointerFiles(ctx, c.WorkingCopy, base)
	if err != nil {
		return nil, err
	}
	lost, err := c.SelectLostVersions(ctx, files, asksServer)
	isLost := map[string]bool{}
	for _, file := range lost {
		isLost[file.Path] = true
	}
	return isLost, err
}

// SelectLostVersions is ListLostPaths for the versions in files.
func (c Cache) SelectLostVersions(ctx context.Context, files []lfsfiles.PointerFile, asksServer bool) (lost []trees.File, err error) {
	store := lfsfiles.GetLFSStore(c.WorkingCopy)
	files = slices.DeleteFunc(files, func(file lfsfiles.PointerFile) bool { return store.HasObject(file.Pointer) })
	isOnServer := pointerSet{}
	if asksServer {
		absent := sliceutil.MapSlice(files, func(file lfsfiles.PointerFile) lfspointer.Pointer { return file.Pointer })
		if isOnServer, err = c.findOnServer(ctx, absent); err != nil {
			return nil, err
		}
	}
	for _, file := range files {
		if isOnServer[file.Pointer] {
			continue
		}
		// The working file may still have the content.
		if _, err := snapshot.ReadWorkingFiles(ctx, c.WorkingCopy, []string{file.Path}, true); err != nil {
			return nil, err
		}
		if !store.HasObject(file.Pointer) {
			lost = append(lost, file.File)
		}
	}
	return lost, nil
}
