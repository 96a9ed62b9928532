package artist

import (
	"cmp"
	"path"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/threeway"
	"causal.example/causal/internal/cli/user/workcopy"
)

// mergePlanner builds the plan of one merge from the resolver's results and the user's choices.
type mergePlanner struct {
	merge  pendingMerge
	shared mergeContext
	plan   mergePlan
	// isClash has the paths that would be both a file and a directory.
	isClash map[string]bool
	// choicePaths is the result of findForeignMoves.
	choicePaths map[filekey.Key]string
	// hasOwnCreation reports an unpushed new file, which may be the destination of an unpushed delete.
	hasOwnCreation bool
}

func isOwnCreation(file mergedFile) bool {
	isNew := file.entries[baseIndex].IsAbsent() && file.entries[theirsIndex].IsAbsent()
	return isNew && !file.entries[oursIndex].IsAbsent() && !file.chain.IsMergeable &&
		file.chain.Positions[oursIndex].IsEdit
}

// findClashes finds the files that the merge would keep where its tree has a directory.
func (p *mergePlanner) findClashes(workingCopy *workcopy.Copy, files []mergedFile) error {
	p.isClash = map[string]bool{}
	for _, file := range files {
		isDirectory, err := workingCopy.IsDirectory(p.merge.getResultTree(), file.path)
		if err != nil {
			return err
		}
		if !isDirectory {
			continue
		}
		keepsFile := file.isConflict
		if !file.chain.IsMergeable {
			side, isDecided := getSide(p.resolveInScope(file))
			keepsFile = !isDecided || !file.entries[side].IsAbsent()
		}
		if keepsFile && p.merge.committedTree.IsZero() {
			p.isClash[file.path] = true
		}
	}
	return nil
}

// findClash returns filePath or its parent directory if that is a clash, and otherwise "".
func (p *mergePlanner) findClash(filePath string) string {
	for ; len(p.isClash) > 0 && filePath != "."; filePath = path.Dir(filePath) {
		if p.isClash[filePath] {
			return filePath
		}
	}
	return ""
}

func getSide(result threeway.Result) (side int, isDecided bool) {
	if result == threeway.Theirs {
		return theirsIndex, true
	}
	return oursIndex, result != threeway.Conflict
}

func (p *mergePlanner) resolveInScope(file mergedFile) threeway.Result {
	base, ours, theirs := file.listVersions(file.chain)
	// A retract in this scope says nothing about another scope's edit with the same content.
	theirs.IsVoid = theirs.IsVoid && p.shared.source == nil
	if p.hasOwnCreation {
		// Merging a move with the other side's delete would leave only the new file, which nothing checks.
		ours = ours.AssumeEdit()
	}
	return threeway.Resolve(base, ours, theirs)
}

func (p *mergePlanner) planFile(file mergedFile) {
	if clash := cmp.Or(p.findClash(file.path), p.choicePaths[filekey.FromPath(file.path)]); clash != "" {
		// A committed merge already has the user's choice, which no rule for single files may undo.
		if _, isChosen := p.getChosenSide(clash); isChosen || !p.hasCommittedChoice(clash) {
			p.applyChoice(file, clash)
		}
		return
	}
	if file.chain.IsMergeable {
		if file.isConflict {
			p.plan.textConflicts = append(p.plan.textConflicts, file.path)
		}
		return
	}
	side, isDecided := getSide(p.resolveInScope(file))
	switch {
	case isDecided && p.shared.source != nil && side == theirsIndex && file.chain.Positions[side].Index == api.OffChain:
		p.takeForeignEdit(file, false)
	case isDecided:
		p.keepSide(file, side)
	case hasStaleEdit(file):
		p.plan.stalePaths = append(p.plan.stalePaths, file.path)
	case p.shared.source != nil:
		p.planForeignEdit(file)
	default:
		p.askUser(file)
	}
}

func hasStaleEdit(file mergedFile) bool {
	_, ours, theirs := file.listVersions(file.chain)
	isStale := func(version threeway.Version) bool { return version.IsEdit && version.Index < file.chain.HeadIndex }
	return isStale(ours.AssumeEdit()) || isStale(theirs.AssumeEdit())
}

// planForeignEdit decides a file that the source changed in its own scope, by that scope's chain.
func (p *mergePlanner) planForeignEdit(file mergedFile) {
	base, ours, _ := file.listVersions(file.chain)
	if !file.sourceChain.IsMergeable {
		sourceBase, sourceOurs, sourceTheirs := file.listVersions(file.sourceChain)
		if sourceOurs.Index != api.OffChain &&
			threeway.Resolve(sourceBase, sourceOurs, sourceTheirs) == threeway.Theirs {
			p.takeForeignEdit(file, false)
			return
		}
	}
	if ours.HasContentOf(base) && !file.chain.HasEdits {
		// The change predates the source's chain, and this scope has no edit to lose.
		p.takeForeignEdit(file, !ours.Blob.IsZero())
		return
	}
	p.askUser(file)
}

func (p *mergePlanner) takeForeignEdit(file mergedFile, isOverwrite bool) {
	p.keepSide(file, theirsIndex)
	p.plan.locks = append(p.plan.locks, neededLock{path: file.entries[theirsIndex].Path, isOverwrite: isOverwrite})
}

// hasCommittedChoice reports whether the merge's version of filePath can be one that the user chose.
func (p *mergePlanner) hasCommittedChoice(filePath string) bool {
	return !p.merge.committedTree.IsZero() && (p.shared.isRescued == nil || !p.shared.isRescued(filePath))
}

// askUser leaves a committed merge alone if the user resolved its conflict to the later link.
func (p *mergePlanner) askUser(file mergedFile) {
	_, ours, theirs := file.listVersions(file.chain)
	later := theirsIndex
	if theirs.IsBelow(ours) {
		later = oursIndex
	}
	isChosen := file.isConflict || !hasSameContent(file.result, file.automatic)
	if !p.hasCommittedChoice(file.path) || !isChosen || !hasSameContent(file.result, file.entries[later]) {
		p.applyChoice(file, file.path)
	}
}

func (p *mergePlanner) getChosenSide(choicePath string) (side int, isChosen bool) {
	if p.shared.keepsOurs.Match(choicePath) {
		return oursIndex, true
	}
	return theirsIndex, p.shared.takesTheirs.Match(choicePath)
}

// applyChoice keeps the side that the user chose for choicePath, which is the file or a directory above it.
func (p *mergePlanner) applyChoice(file mergedFile, choicePath string) {
	side, isChosen := p.getChosenSide(choicePath)
	if !isChosen {
		p.plan.undecidedPaths = append(p.plan.undecidedPaths, choicePath)
		return
	}
	p.keepSide(file, side)
	if file.chain.IsMergeable {
		return
	}
	_, ours, theirs := file.listVersions(file.chain)
	lock := neededLock{path: file.path, isOverwrite: true}
	switch {
	case ours.HasContentOf(theirs):
		return
	case side == oursIndex && ours.IsBelow(theirs):
		lock.branch, lock.base = file.chain.HeadBranch, p.merge.Theirs.String()
		if p.shared.named.Tip == lock.base && p.shared.source == nil {
			lock.branch = p.shared.named.Name
		}
	case side == oursIndex || (ours.IsBelow(theirs) && p.shared.source == nil):
		return
	case p.shared.named.Name == p.shared.branch.Name && ours.Index == file.chain.HeadIndex && !ours.IsEdit:
		// The pushed branch is the side without the head, so the server would not grant it the lock.
		lock.branch, lock.base = file.chain.HeadBranch, file.chain.HeadRevision
	}
	// The earlier side's content becomes a new edit on top of the later link.
	p.plan.locks = append(p.plan.locks, lock)
}

// keepSide leaves the result alone if it has the side's content, since Git has merged its mode and spelling.
func (p *mergePlanner) keepSide(file mergedFile, side int) {
	isUnresolved := file.isConflict && p.merge.committedTree.IsZero()
	if isUnresolved || !hasSameContent(file.result, file.entries[side]) {
		p.plan.fixes = append(p.plan.fixes, file.entries[side])
	}
}
