package checkout

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
)

// abortPlan divides the edits of an abort, and has the write that leaves only the kept ones on top of its target.
type abortPlan struct {
	kept, displaced []uncommittedEdit
	// collidingPaths are the files of the target that are above or below one of displaced.
	collidingPaths []string
	write          treeWrite
}

// planAbort stores the content of each file that it may replace, and changes nothing else.
func planAbort(ctx context.Context, repo *gitrepo.Repository, target abortTarget) (plan abortPlan, err error) {
	plan.write = treeWrite{tree: target.tree, isWhole: true}
	if plan.write.index, err = snapshot.ReadIndex(repo); err != nil {
		return plan, err
	}
	isUnstaged, err := listPathsResetByAbort(ctx, repo, target)
	if err != nil {
		return plan, err
	}
	if plan.write.stored, err = snapshot.ReadInventory(ctx, repo, slices.Sorted(maps.Keys(isUnstaged)), true); err != nil {
		return plan, err
	}
	edits, err := listUncommittedEdits(ctx, repo, plan.write.stored, isUnstaged)
	if err != nil {
		return plan, err
	}
	if edits, err = omitInstalledFiles(repo, target, edits); err != nil {
		return plan, err
	}
	if target.commit != repo.Head {
		if edits, err = addCommittedEdits(ctx, repo, edits); err != nil {
			return plan, err
		}
	}
	files, err := listTargetFiles(repo, target, plan.write)
	if err != nil {
		return plan, err
	}
	if err := plan.divideEdits(ctx, repo, target, edits, files); err != nil {
		return plan, err
	}
	err = plan.fillWrite(ctx, repo, files)
	return plan, err
}

// omitInstalledFiles removes from edits the versions of target that a killed abort has written.
func omitInstalledFiles(repo *gitrepo.Repository, target abortTarget, edits []uncommittedEdit) (remaining []uncommittedEdit, _ error) {
	unfinished, err := snapshot.ReadUnfinishedWrites(repo)
	if err != nil || !slices.Contains(unfinished, target.tree) {
		return edits, err
	}
	for _, edit := range edits {
		file, err := target.lookUpFile(repo, edit.working.Path)
		if err != nil {
			return nil, err
		}
		isInstalled := edit.working == file && (edit.staged == file || edit.staged == edit.base)
		if !isInstalled || edit.mayHaveDroppedContent {
			remaining = append(remaining, edit)
		}
	}
	return remaining, nil
}

// listTargetFiles returns the version that target has of each path at which HEAD, the index or a stored file may differ from it.
func listTargetFiles(repo *gitrepo.Repository, target abortTarget, write treeWrite) ([]trees.File, error) {
	paths, err := repo.Trees.ListDifferentPaths(repo.Head, target.commit)
	if err != nil {
		return nil, err
	}
	staged, err := snapshot.DiffIndex(repo, write.index)
	if err != nil {
		return nil, err
	}
	for _, difference := range staged {
		paths = append(paths, difference.Staged.Path)
	}
	paths = sliceutil.ListDistinct(append(paths, snapshot.ListFilePaths(write.stored.ListWorkingFiles())...))
	files := make([]trees.File, len(paths))
	for position, path := range paths {
		if files[position], err = target.lookUpFile(repo, path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// divideEdits displaces each edit whose base target lacks or that collides with one of targetFiles, and the other ends of its move.
func (p *abortPlan) divideEdits(ctx context.Context, repo *gitrepo.Repository, target abortTarget, edits []uncommittedEdit, targetFiles []trees.File) error {
	isDisplaced := map[string]bool{}
	for _, edit := range edits {
		file, err := target.lookUpFile(repo, edit.working.Path)
		if err != nil {
			return err
		}
		isDisplaced[file.Path] = edit.isUncertain || file.ID != edit.base.ID
	}
	moves, err := listEditMoves(ctx, repo, edits)
	if err != nil {
		return err
	}
	// Each newly displaced edit brings a file of the target back, which can collide with a further edit.
	for isGrowing := true; isGrowing; {
		for _, path := range moves.ListConnected(func(path string) bool { return isDisplaced[path] }) {
			isDisplaced[path] = true
		}
		isGrowing = false
		p.collidingPaths = nil
		for editPath, filePaths := range findCollisions(edits, targetFiles, isDisplaced) {
			isGrowing = isGrowing || !isDisplaced[editPath]
			isDisplaced[editPath] = true
			p.collidingPaths = append(p.collidingPaths, filePaths...)
		}
	}
	for _, edit := range edits {
		if isDisplaced[edit.working.Path] {
			p.displaced = append(p.displaced, edit)
		} else {
			p.kept = append(p.kept, edit)
		}
	}
	return nil
}

// findCollisions maps the path of each edit that has a file to those of targetFiles above or below it that the abort writes.
func findCollisions(edits []uncommittedEdit, targetFiles []trees.File, isDisplaced map[string]bool) map[string][]string {
	hasFile := map[string]bool{}
	for _, edit := range edits {
		hasFile[edit.working.Path] = !edit.working.IsAbsent() || !edit.staged.IsAbsent()
	}
	collisions, isWritten := map[string][]string{}, map[string]bool{}
	for _, file := range targetFiles {
		if _, isEdited := hasFile[file.Path]; file.IsAbsent() || isEdited && !isDisplaced[file.Path] {
			continue
		}
		isWritten[file.Path] = true
		for parent := gitrepo.GetParent(file.Path); parent != ""; parent = gitrepo.GetParent(parent) {
			if hasFile[parent] {
				collisions[parent] = append(collisions[parent], file.Path)
			}
		}
	}
	for path := range hasFile {
		for parent := gitrepo.GetParent(path); parent != "" && hasFile[path]; parent = gitrepo.GetParent(parent) {
			if isWritten[parent] {
				collisions[path] = append(collisions[path], parent)
			}
		}
	}
	return collisions
}

// fillWrite leaves the file and the entry of a kept edit untouched where it can, so their bytes, modes and flags stay.
func (p *abortPlan) fillWrite(ctx context.Context, repo *gitrepo.Repository, targetFiles []trees.File) error {
	write := &p.write
	stored := snapshot.IndexByPath(write.stored.ListWorkingFiles())
	isKept := map[string]bool{}
	for _, edit := range p.kept {
		path := edit.working.Path
		isKept[path] = true
		entry, err := write.index.LookUp(path, repo.Objects.ReadTree)
		if err != nil {
			return err
		}
		onDisk, isStored := stored[path]
		if !isStored && repo.IsOnDisk(path) {
			onDisk = snapshot.GetFile(entry)
		}
		isWritten := onDisk.ID != edit.working.ID
		if isWritten {
			write.files = append(write.files, edit.working)
		}
		staged := gitindex.Entry{Path: path, Mode: edit.staged.Mode, ID: edit.staged.ID}
		if !entry.IntentToAdd && (isWritten || !gitindex.HaveSameVersion(entry, staged)) {
			write.entries = append(write.entries, staged)
		}
	}
	isCurrent := map[trees.File]bool{}
	for _, local := range write.stored.Files {
		isCurrent[local.Working] = !local.Working.IsAbsent() && !local.MayHaveDroppedContent
	}
	var files []trees.File
	for _, file := range targetFiles {
		entry, err := write.index.LookUp(file.Path, repo.Objects.ReadTree)
		if err != nil {
			return err
		}
		_, isStored := stored[file.Path]
		if !isKept[file.Path] && (isStored || !gitindex.HaveSameVersion(entry, snapshot.NewEntry(file))) {
			files = append(files, file)
		}
	}
	return write.addUpdatedFiles(ctx, repo, files, isCurrent)
}
