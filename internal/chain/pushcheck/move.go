package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// checkPendingFiles decides the carries and edits of step together, and stores the moves among its new links.
func (e *Evaluation) checkPendingFiles(step *step) error {
	if len(step.pending) == 0 {
		return nil
	}
	moves, err := e.findStepMoves(step, step.changes)
	if err != nil {
		return err
	}
	markRecreatedSidecars(step)
	if err := markRepeatedDeletes(step); err != nil {
		return err
	}
	for _, file := range step.pending {
		if file.isEdit() {
			if file.isOnHead, err = e.isOnHead(step, file); err != nil {
				return err
			}
		}
	}
	if err := e.checkClosure(step); err != nil {
		return err
	}
	if err := e.markForeignMoveDiscards(step); err != nil {
		return err
	}
	isAppended := map[*pendingFile]bool{}
	for _, file := range step.pending {
		if file.isEdit() {
			if isAppended[file], err = e.checkEdit(step, file); err != nil {
				return err
			}
		}
	}
	for _, move := range moves {
		var members []chain.MoveMember
		for _, file := range move {
			if isAppended[file.pendingFile] {
				id := chain.LinkID{Key: file.change.key, Index: file.chain.Record.Head.Index}
				members = append(members, chain.MoveMember{LinkID: id, MoveRole: file.role})
			}
		}
		e.storeMove(step.scope.Name, members)
		if e.IsImport {
			e.noteSplitMoves(step, move, isAppended)
		}
	}
	// A merge plan sets IsImport too, but has no hiddenDestinations.
	if e.hiddenDestinations != nil && !step.isMerge && !step.branch.IsTrunk {
		return e.noteCarriedMoves(step)
	}
	return nil
}

// storeMove makes members, which are new links, one move.
func (e *Evaluation) storeMove(scope string, members []chain.MoveMember) {
	for index, membership := range chain.BuildRing(members) {
		e.Chains[chain.FileID{Scope: scope, Key: members[index].Key}].SetMove(members[index].Index, membership)
	}
}

// movedFile is one path of a move that a step makes.
type movedFile struct {
	*pendingFile
	role chain.MoveRole
}

// findStepMoves returns the moves that involve an edit. A would-be carry in one of them becomes an edit: it moves the
// asset a second time, without the links that it would have passed.
func (e *Evaluation) findStepMoves(step *step, changes *stepChanges) ([][]movedFile, error) {
	if len(step.pending) < 2 || !slices.ContainsFunc(step.pending, (*pendingFile).isEdit) {
		return nil, nil
	}
	var files []*pendingFile
	var candidates []chain.Change
	for _, file := range step.pending {
		candidate, err := describeMoveCandidate(step, file)
		if err != nil {
			return nil, err
		}
		if candidate.OldBlob != candidate.NewBlob {
			files, candidates = append(files, file), append(candidates, candidate)
		}
	}
	detected, err := moves.DetectMoves(candidates, changes.listSidecars(), e.History)
	var detectedMoves [][]movedFile
	for _, members := range detected {
		move := make([]movedFile, len(members))
		for index, member := range members {
			move[index] = movedFile{files[member.Index], member.MoveRole}
		}
		editIndex := slices.IndexFunc(move, movedFile.isEdit)
		if editIndex < 0 {
			continue
		}
		for _, file := range move {
			if !file.isEdit() && file.role.IsSource() {
				file.newPath = move[editIndex].change.getPath()
			}
			file.carriedIndex, file.isMoved = chain.OffChain, true
		}
		detectedMoves = append(detectedMoves, move)
	}
	return detectedMoves, err
}

// describeMoveCandidate returns what the detector sees of file, which is equal blobs if it can be in no new move. Of a
// carry it sees only the asset that leaves the path, or the one that arrives where the head is a delete.
func describeMoveCandidate(step *step, file *pendingFile) (chain.Change, error) {
	head := file.chain.Record.Head
	change := chain.Change{
		Path:    file.change.getPath(),
		OldBlob: file.change.parents[0].GetContent(), NewBlob: file.change.result.GetContent(),
	}
	switch {
	case step.isMerge && file.isEdit():
		change.OldBlob = head.Content
	case step.isMerge:
		return chain.Change{}, nil
	case file.isEdit() || change.NewBlob.IsZero() || change.OldBlob.IsZero() && head.Content.IsZero():
	default:
		isVacated, err := file.passesSource()
		if err != nil || !isVacated {
			return chain.Change{}, err
		}
		change.NewBlob = oid.Zero
	}
	return change, nil
}

// passesSource reports whether a carry passes a link at which an asset left the path.
func (f *pendingFile) passesSource() (bool, error) {
	if !f.chain.Record.HasMoves {
		return false, nil
	}
	links, err := f.chain.ListEdits(f.parents.Floor, f.carriedIndex)
	return slices.ContainsFunc(links, func(link chain.Link) bool { return link.Move.IsSource() }), err
}

// markRecreatedSidecars turns the carry of a sidecar whose head is a delete into an edit, if the step appends a
// create of its asset. A sidecar's bytes outlast many versions of the asset, and a merge would apply that delete.
func markRecreatedSidecars(step *step) {
	isCreated := map[filekey.Key]bool{}
	for _, file := range step.pending {
		if file.isEdit() && file.change.parents[0].IsAbsent() && !step.isMerge {
			isCreated[file.change.key] = true
		}
	}
	for _, file := range step.pending {
		if !file.isEdit() && file.change.parents[0].IsAbsent() && file.chain.Record.Head.Content.IsZero() {
			if owner, _ := filekey.GetSidecarOwner(file.change.key); isCreated[owner] {
				file.carriedIndex = chain.OffChain
			}
		}
	}
}

// markRepeatedDeletes turns a carried delete that skips an edit into an edit, if the step also appends a create. An
// editor rewrites an asset when it renames it, so that file may be the asset without the skipped edit.
func markRepeatedDeletes(step *step) error {
	createIndex := slices.IndexFunc(step.pending, func(file *pendingFile) bool {
		return file.isEdit() && !file.isMoved && file.change.parents[0].IsAbsent()
	})
	if step.isMerge || createIndex < 0 {
		return nil
	}
	for _, file := range step.pending {
		if file.isEdit() || !file.change.result.IsAbsent() {
			continue
		}
		skipsEdit, err := file.skipsEditUnawares()
		if err != nil {
			return err
		}
		if skipsEdit {
			file.carriedIndex, file.newPath = chain.OffChain, step.pending[createIndex].change.getPath()
		}
	}
	return nil
}

// skipsEditUnawares reports whether a carried delete skips an edit that no trailer or move accounts for.
func (f *pendingFile) skipsEditUnawares() (bool, error) {
	position, err := f.chain.GetPosition(f.change.result)
	if err != nil || position >= f.carriedIndex {
		return false, err
	}
	if isMoved, err := f.passesSource(); err != nil || isMoved {
		return false, err
	}
	links, err := f.chain.ListEdits(f.parents.Position, f.carriedIndex)
	return len(links) > 1 || f.parents.Position == chain.OffChain, err
}
