package chain

import (
	"cmp"
	"slices"
)

// splitMove is a branch's move of an asset that another branch has edited, moved or deleted.
type splitMove struct {
	source      FileID
	destination departure
}

// noteSplitMoves records each asset of move for which isAppended has the destination and lacks the source.
func (e *evaluation) noteSplitMoves(step *step, move []movedFile, isAppended map[*pendingFile]bool) {
	refusedSources := map[int]*fileChain{}
	for _, file := range move {
		if file.role.IsSource() && !isAppended[file.pendingFile] {
			refusedSources[file.role.OldAsset] = file.chain
		}
	}
	for _, file := range move {
		if source := refusedSources[file.role.NewAsset]; source != nil && isAppended[file.pendingFile] {
			e.addSplitMove(step, source, file.chain, file.change.getPath())
		}
	}
}

// noteCarriedMoves records each move of step whose destination another commit has just linked as a file without moves.
// That commit may be a squash that changed the name and the bytes, and so shows no move.
func (e *evaluation) noteCarriedMoves(step *step) error {
	isPlainBranchEdit := func(link Link) bool { return !link.IsBase() && !link.IsMoved() && link.Branch != step.scope.Trunk }
	var chains []*fileChain
	var candidates []Change
	for _, file := range step.pending {
		if !file.change.result.isAbsent() {
			continue
		}
		if isCarried, err := e.carriesHeadMove(step, file.chain); err != nil {
			return err
		} else if !isCarried {
			chains = append(chains, file.chain)
			candidates = append(candidates, Change{Path: file.change.getPath(), OldBlob: file.change.parents[0].getContent()})
		}
	}
	sourceCount := len(candidates)
	for _, key := range step.changes.keys {
		change, chain := step.changes.byKey[key][0].Change, e.chains[FileID{step.scope.Name, key}]
		if sourceCount == 0 || chain == nil || chain.record.HasMoves || !change.OldBlob.IsZero() {
			continue
		}
		index := slices.IndexFunc(chain.newLinks, func(link Link) bool { return !link.IsBase() })
		if index >= 0 && isPlainBranchEdit(chain.newLinks[index]) &&
			chain.newLinks[index].Content == change.NewBlob && chain.newLinks[index].Revision != step.commit {
			chains, candidates = append(chains, chain), append(candidates, change)
		}
	}
	if len(candidates) == sourceCount {
		return nil
	}
	moves, err := DetectMoves(candidates, step.changes.listSidecars(), e.History)
	for _, members := range moves {
		sources := map[int]*fileChain{}
		for _, member := range members {
			if member.IsSource() {
				sources[member.OldAsset] = chains[member.Index]
			}
		}
		for _, member := range members {
			source, destination, path := sources[member.NewAsset], chains[member.Index], candidates[member.Index].Path
			switch {
			case source == nil:
			case source.record.Head.Content.IsZero() && isPlainBranchEdit(source.record.Head):
				found := departure{file: destination.file, path: path, branches: []string{step.branch.Branch}}
				e.hiddenDestinations[source.file] = append(e.hiddenDestinations[source.file], found)
				found.file, found.path = source.file, source.record.Path
				e.hiddenSources[destination.file] = append(e.hiddenSources[destination.file], found)
			default:
				e.addSplitMove(step, source, destination, path)
			}
		}
	}
	return err
}

// carriesHeadMove reports whether the head of source is part of a move whose destination step creates.
// Another new file with the content of source is then a copy.
func (e *evaluation) carriesHeadMove(step *step, source *fileChain) (bool, error) {
	move, err := e.readMove(source, source.record.Head)
	if err != nil || move == nil {
		return false, err
	}
	return slices.ContainsFunc(move.ListDestinations(source.record.Head.Move.MoveRole), func(destination MoveMember) bool {
		changes := step.changes.byKey[destination.Key]
		return len(changes) > 0 && changes[0].OldBlob.IsZero()
	}), nil
}

func (e *evaluation) addSplitMove(step *step, source, destination *fileChain, destinationPath string) {
	branches := []string{step.branch.Branch, cmp.Or(source.record.Head.Branch, step.scope.Trunk)}
	e.splitMoves = append(e.splitMoves, splitMove{source.file, departure{file: destination.file, path: destinationPath, branches: branches}})
}

// addSplitMoveDepartures makes the destination of each split move a fork, unless a
// later link has deleted the asset. Otherwise the asset would be lockable at two paths.
func (i *importer) addSplitMoveDepartures() {
	for _, split := range i.splitMoves {
		head := i.chains[split.destination.file].record.Head
		if !head.Content.IsZero() || head.Move.IsSource() || len(i.hiddenDestinations[split.destination.file]) > 0 {
			i.departures = append(i.departures, split.destination)
		}
	}
}
