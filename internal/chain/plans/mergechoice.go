package plans

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// buildPlan applies the user's choices to each group of files, and lists what differs from Result.
func (p *mergePlanner) buildPlan() (MergePlan, error) {
	var plan MergePlan
	for _, keys := range p.groups.partition(p.keys.Values) {
		group := make([]*mergedFile, len(keys))
		for index, key := range keys {
			group[index] = p.files[key]
		}
		if conflict := p.chooseTargets(group); len(conflict.Paths) > 0 {
			plan.Conflicts = append(plan.Conflicts, conflict)
		}
	}
	var revisions sets.Ordered[oid.ID]
	var listed sets.Ordered[filekey.Key]
	for _, key := range p.keys.Values {
		file := p.files[key]
		if file.isMergeable && !file.isChosen || file.isUndecided {
			continue
		}
		if (p.isGitConflict[key] || !file.target.HasSameContent(file.result.at)) && listed.Add(key) {
			plan.Files = append(plan.Files, PlannedFile{file.path, file.target.Commit})
		}
		revision, err := p.findCarriedRevision(file)
		if err != nil {
			return plan, err
		}
		if !revision.IsZero() {
			revisions.Add(revision)
		}
	}
	plan.CarriedRevisions, plan.RenamedEdits = revisions.Values, p.listRenamedEdits(&listed)
	return plan, nil
}

// listRenamedEdits omits the files in listed, which the plan decides.
func (p *mergePlanner) listRenamedEdits(listed *sets.Ordered[filekey.Key]) (paths []string) {
	for _, key := range p.keys.Values {
		if file := p.files[key]; p.isRenamedEdit(file) && !listed.Contains(key) {
			paths = append(paths, file.path)
		}
	}
	return paths
}

// isRenamedEdit reports a mergeable file that one side has edited and the other removed, without a conflict.
// Git has then applied the edit to another path.
func (p *mergePlanner) isRenamedEdit(file *mergedFile) bool {
	if !file.isMergeable || file.isChosen || p.isGitConflict[file.key] || p.isResolved[file.key] {
		return false
	}
	isChangedTwice := !file.ours.at.HasSameContent(file.base.at) && !file.theirs.at.HasSameContent(file.base.at)
	return isChangedTwice && file.result.at.IsAbsent() && file.ours.at.IsAbsent() != file.theirs.at.IsAbsent()
}

// chooseTargets sets the target of each file in group. If the group is in conflict, all of
// its files come from one side. It returns the conflict if the user has chosen none.
func (p *mergePlanner) chooseTargets(group []*mergedFile) MergeConflict {
	hasFile := func(isMatch func(*mergedFile) bool) bool { return slices.ContainsFunc(group, isMatch) }
	hasKey := func(isMember map[filekey.Key]bool) bool {
		return hasFile(func(file *mergedFile) bool { return isMember[file.key] })
	}
	for _, file := range group {
		file.target, file.isChosen, file.isUndecided = file.ordered.at, false, false
		if p.isOwnVersion(file) {
			file.target = file.result.at
		}
	}
	if hasKey(p.isOmitted) {
		for _, file := range group {
			file.target, file.isChosen = file.ours.at, true
		}
		return MergeConflict{}
	}
	isChangedTwice := hasFile((*mergedFile).isChangedByOurs) && hasFile((*mergedFile).isChangedByTheirs) &&
		hasFile((*mergedFile).hasDifferentSides)
	isUnordered := hasKey(p.isRefused) || hasFile((*mergedFile).revivesRetractedSource)
	conflict := MergeConflict{IsStale: hasKey(p.isRefused) && isChangedTwice || isUnordered && splitsUnpushedEdit(group)}
	// A cherry-pick of an unpushed move whose source Ours lacks would only create a file, beside the asset or after its delete.
	isMovedTwice := isChangedTwice && p.query.Kind == KindCherryPick && hasFile((*mergedFile).isRemovedByBoth) &&
		hasFile((*mergedFile).isWrittenByTheirs) && hasFile((*mergedFile).isEditedByTheirs)
	if !conflict.IsStale && !isMovedTwice && !hasFile(func(file *mergedFile) bool { return file.isConflict }) {
		return MergeConflict{}
	}
	isStaleConflict := func(file *mergedFile) bool { return file.isConflict && p.isStale(file) }
	conflict.IsStale = conflict.IsStale || hasFile(isStaleConflict)
	keepsOurs, takesTheirs, isResolved := hasKey(p.isOurs), hasKey(p.isTheirs), hasKey(p.isResolved)
	for _, file := range group {
		switch {
		case !file.isConflict && !file.hasDifferentSides() && !p.isRefused[file.key]:
		case conflict.IsStale || !keepsOurs && !takesTheirs && !isResolved:
			file.isUndecided, conflict.Paths = true, append(conflict.Paths, file.path)
		case keepsOurs:
			file.target, file.isChosen = file.ours.at, true
		case takesTheirs:
			file.target, file.isChosen = file.theirs.at, true
		default:
			file.target = file.result.at
		}
	}
	return conflict
}

// splitsUnpushedEdit reports whether the chains keep an unpushed edit of a side and replace another of its files in
// group. A retract does that without a change in the other side: it restores the source of a move beside its edited
// destination. So does a later link with the retracted bytes, which outranks the delete of an unpushed move's source.
func splitsUnpushedEdit(group []*mergedFile) bool {
	var isReplaced, keepsEdit [2]bool
	for _, file := range group {
		for index, side := range []tracedCommit{file.ours, file.theirs} {
			switch {
			case file.isMergeable:
			case !file.ordered.at.HasSameContent(side.at):
				isReplaced[index] = true
			case side.position.IsEdit && !side.at.IsAbsent():
				keepsEdit[index] = true
			}
		}
	}
	return isReplaced[0] && keepsEdit[0] || isReplaced[1] && keepsEdit[1]
}

// revivesRetractedSource reports that the chains put a live file back in place of a retracted delete or redirector
// in Ours. An unpushed file at the move's destination can be that asset, although the push check takes it for a new one.
func (f *mergedFile) revivesRetractedSource() bool {
	return !f.isMergeable && f.ours.position.IsVoid && !f.ordered.at.IsAbsent() && !f.ordered.at.HasSameContent(f.ours.at)
}

func (f *mergedFile) isChangedByOurs() bool {
	return !f.isMergeable && !f.ours.at.HasSameContent(f.base.at)
}

func (f *mergedFile) isChangedByTheirs() bool {
	return !f.isMergeable && !f.theirs.at.HasSameContent(f.base.at)
}

func (f *mergedFile) hasDifferentSides() bool {
	return !f.isMergeable && !f.ours.at.HasSameContent(f.theirs.at)
}

func (f *mergedFile) isRemovedByBoth() bool {
	return f.isChangedByOurs() && f.ours.at.IsAbsent() && f.theirs.at.IsAbsent()
}

func (f *mergedFile) isEditedByTheirs() bool {
	return f.isChangedByTheirs() && f.theirs.position.IsEdit
}

func (f *mergedFile) isWrittenByTheirs() bool {
	return f.isChangedByTheirs() && !f.theirs.at.IsAbsent()
}

// reopenFile follows a discard of file. If it was in conflict already, the user's resolution is what discards.
func (p *mergePlanner) reopenFile(file *mergedFile) {
	if file.isConflict {
		for _, key := range p.groups.listMembers(file.key) {
			delete(p.isResolved, key)
		}
	}
	file.isConflict = true
}

// findCarriedRevision returns the revision of the file's target link if the commit is at that link only by a trailer.
func (p *mergePlanner) findCarriedRevision(file *mergedFile) (oid.ID, error) {
	if p.query.Kind == KindCherryPick || p.query.Kind == KindFile {
		return oid.Zero, nil
	}
	index, floor := file.ordered.position.Index, file.ours.position.Index
	if p.query.Kind == KindMerge {
		floor = max(floor, file.theirs.position.Index)
	}
	if !file.isAtLiveLink() || !file.target.HasSameContent(file.ordered.at) || index <= floor {
		return oid.Zero, nil
	}
	link, err := file.stored.GetLink(index)
	if err != nil || !link.IsRepeated {
		return oid.Zero, err
	}
	return link.Revision, nil
}
