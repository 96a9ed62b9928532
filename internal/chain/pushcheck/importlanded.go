package pushcheck

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// fileContent is one version of a file. The content of a delete is oid.Zero.
type fileContent struct {
	file    chain.FileID
	content oid.ID
}

// importedEdit is the commit, outside the trunk, that gave a file a content.
type importedEdit struct {
	fileContent
	commit oid.ID
}

// markLandedCommits applies markLandedEdits to the changes that branches bring into scope, except those of merges.
func (i *importer) markLandedCommits(scope chain.Scope, branches []chain.BranchPlan) error {
	var edits []importedEdit
	var visited sets.Ordered[oid.ID]
	oldContents := map[importedEdit]oid.ID{}
	for _, branch := range branches {
		commits, err := i.ListCommits(branch.NewTip, func(commit oid.ID) (bool, error) {
			if commit.IsZero() || !visited.Add(commit) {
				return true, nil
			}
			return i.IsInScope(commit, scope)
		})
		if err != nil {
			return err
		}
		for _, id := range commits {
			commit, err := i.History.ReadCommit(id)
			if err == nil && len(commit.Parents) == 1 {
				err = i.History.Diff(commit.Parents[0], id, func(change chain.Change) error {
					edit := importedEdit{fileContent{chain.FileID{Scope: scope.Name, Key: filekey.FromPath(change.Path)}, change.NewBlob}, id}
					edits, oldContents[edit] = append(edits, edit), change.OldBlob
					return nil
				})
			}
			if err != nil {
				return err
			}
		}
	}
	if err := i.markLandedEdits(scope, edits); err != nil {
		return err
	}
	return i.markSquashedEdits(scope, edits, oldContents)
}

// markSquashedEdits adds to squashedEdits those of edits that precede a landed edit of the same file or a landed move of it,
// because a squash gives the trunk only the last content and path. oldContents has the content that each edit replaced.
func (i *importer) markSquashedEdits(scope chain.Scope, edits []importedEdit, oldContents map[importedEdit]oid.ID) error {
	var queue []importedEdit
	unlandedByVersion := map[fileContent][]importedEdit{}
	deletesByCommit := map[oid.ID][]importedEdit{}
	for _, edit := range edits {
		if i.landedEdits[edit] {
			queue = append(queue, edit)
		} else {
			unlandedByVersion[edit.fileContent] = append(unlandedByVersion[edit.fileContent], edit)
			if edit.content.IsZero() {
				deletesByCommit[edit.commit] = append(deletesByCommit[edit.commit], edit)
			}
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		later := queue[0]
		if oldContents[later].IsZero() {
			sources, err := i.markSquashedMoveSources(scope, deletesByCommit[later.commit])
			if err != nil {
				return err
			}
			queue = append(queue, sources...)
			delete(deletesByCommit, later.commit)
		}
		for _, earlier := range unlandedByVersion[fileContent{later.file, oldContents[later]}] {
			isAncestor, err := i.History.IsAncestor(earlier.commit, later.commit)
			if err != nil {
				return err
			}
			if isAncestor && i.squashedEdits.Add(earlier) {
				queue = append(queue, earlier)
			}
		}
	}
	return nil
}

// markSquashedMoveSources adds to squashedEdits, and returns, those of deletes whose file the trunk's tip lacks.
// It compares no contents, because a move can also change the file.
func (i *importer) markSquashedMoveSources(scope chain.Scope, deletes []importedEdit) ([]importedEdit, error) {
	return sets.SelectMatches(deletes, func(edit importedEdit) (bool, error) {
		at, err := i.ReadSnapshot(scope.TrunkTip, edit.file.Key)
		return err == nil && at.IsAbsent() && i.squashedEdits.Add(edit), err
	})
}

// markLandedEdits records in landedEdits whether each of edits has reached the trunk by a squash, a rebase or a
// cherry-pick. That takes a trunk commit that sets the same content and that the edit does not descend from:
// an edit that descends from all of them is a rollback. It reads the trunk's history once, whatever the number of edits.
func (i *importer) markLandedEdits(scope chain.Scope, edits []importedEdit) error {
	commitsByVersion := map[fileContent][]oid.ID{}
	var editCommits sets.Ordered[oid.ID]
	for _, edit := range edits {
		if _, isKnown := i.landedEdits[edit]; !isKnown {
			i.landedEdits[edit] = false
			commitsByVersion[edit.fileContent] = append(commitsByVersion[edit.fileContent], edit.commit)
			editCommits.Add(edit.commit)
		}
	}
	trunkCommits, err := i.listCommitsSinceFork(scope.TrunkTip, editCommits.Values)
	if err != nil {
		return err
	}
	for _, id := range trunkCommits {
		commit, err := i.History.ReadCommit(id)
		if err != nil {
			return err
		}
		err = i.History.Diff(cmp.Or(commit.Parents...), id, func(change chain.Change) error {
			version := fileContent{chain.FileID{Scope: scope.Name, Key: filekey.FromPath(change.Path)}, change.NewBlob}
			return i.markLandedVersion(version, id, commitsByVersion[version])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// markLandedVersion marks the edits to version in editCommits that trunkCommit, which has version, lands.
func (i *importer) markLandedVersion(version fileContent, trunkCommit oid.ID, editCommits []oid.ID) error {
	if len(editCommits) == 0 {
		return nil
	}
	// A merge that only passes the content on does not set it.
	if parent, err := i.findParentWithVersion(trunkCommit, version); err != nil || !parent.IsZero() {
		return err
	}
	for _, editCommit := range editCommits {
		isRollback, err := i.History.IsAncestor(trunkCommit, editCommit)
		if err != nil {
			return err
		}
		if !isRollback {
			i.landedEdits[importedEdit{version, editCommit}] = true
		}
	}
	return nil
}

// listCommitsSinceFork returns the history of trunkTip without a part that all of commits have too.
func (i *importer) listCommitsSinceFork(trunkTip oid.ID, commits []oid.ID) ([]oid.ID, error) {
	base := trunkTip
	for index := 0; index < len(commits) && !base.IsZero(); index++ {
		isShared, err := i.History.IsAncestor(base, commits[index])
		if err == nil && !isShared {
			var bases []oid.ID
			bases, err = i.History.FindMergeBases(base, commits[index])
			base = cmp.Or(bases...)
		}
		if err != nil {
			return nil, err
		}
	}
	return i.ListCommits(trunkTip, func(commit oid.ID) (bool, error) {
		if base.IsZero() {
			return false, nil
		}
		return i.History.IsAncestor(commit, base)
	})
}

// findParentWithVersion returns the first parent of id that has version, or oid.Zero.
func (i *importer) findParentWithVersion(id oid.ID, version fileContent) (oid.ID, error) {
	commit, err := i.History.ReadCommit(id)
	if err != nil {
		return oid.Zero, err
	}
	parents, err := sets.SelectMatches(commit.Parents, func(parent oid.ID) (bool, error) {
		at, err := i.ReadSnapshot(parent, version.file.Key)
		return at.GetContent() == version.content, err
	})
	return cmp.Or(parents...), err
}

// findEditCommit returns the commit from which tip has version, or oid.Zero if it has it from the trunk.
func (i *importer) findEditCommit(tip oid.ID, version fileContent) (oid.ID, error) {
	for {
		if isOnTrunk, err := i.History.IsAncestor(tip, i.Scopes[version.file.Scope].TrunkTip); err != nil || isOnTrunk {
			return oid.Zero, err
		}
		parent, err := i.findParentWithVersion(tip, version)
		if err != nil || parent.IsZero() {
			return tip, err
		}
		tip = parent
	}
}

// inheritsOffChainVersion reports whether an imported merge or fast-forward of a branch takes or edits a parent's off-chain version
// of this scope only because the other parents have not changed the file since their merge base with it. Such a parent
// can have the head's content from before that version, so the result is no edit on top of the head.
func (e *Evaluation) inheritsOffChainVersion(step *step, file *pendingFile) (bool, error) {
	change := file.change
	index := slices.IndexFunc(change.parents, change.result.HasSameContent)
	// A merge plan sets IsImport too, but has no landedEdits.
	if e.landedEdits == nil || !step.isMerge || step.branch.IsTrunk || !file.isOnHead {
		return false, nil
	}
	if index < 0 && !change.result.IsAbsent() {
		// Git has followed a rename, and applied another path's edit to the only parent that has this one.
		index = slices.IndexFunc(change.parents, func(parent chain.Snapshot) bool { return !parent.IsAbsent() })
	}
	if index < 0 {
		return false, nil
	}
	supplier := change.parents[index]
	if position, err := file.chain.GetPosition(supplier); err != nil || position != chain.OffChain || supplier.Commit.IsZero() {
		return false, err
	}
	if isAhead, err := e.IsAheadOfBase(file.chain, supplier); err != nil || isAhead {
		return false, err
	}
	inherited := change
	if !supplier.HasSameContent(change.result) {
		inherited.result = supplier
	}
	if isExternal, err := e.takesExternalContent(step, file.chain, inherited); err != nil || isExternal {
		return false, err
	}
	isChosen, err := sets.ContainsMatch(change.parents, func(parent chain.Snapshot) (bool, error) {
		if parent.HasSameContent(supplier) || parent.Commit.IsZero() {
			return parent.Commit.IsZero(), nil
		}
		bases, err := e.FindMergeBases(parent.Commit, supplier.Commit)
		if err != nil {
			return false, err
		}
		isUnchanged, err := sets.ContainsMatch(bases, func(base oid.ID) (bool, error) {
			at, err := e.ReadSnapshot(base, change.key)
			return at.HasSameContent(parent), err
		})
		return !isUnchanged, err
	})
	return !isChosen, err
}
