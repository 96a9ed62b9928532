package chain

import "cmp"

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
			branches := []string{step.branch.Branch, cmp.Or(source.record.Head.Branch, step.scope.Trunk)}
			destination := departure{file: file.chain.file, path: file.change.getPath(), branches: branches}
			e.splitMoves = append(e.splitMoves, splitMove{source.file, destination})
		}
	}
}

// addSplitMoveDepartures makes the destination of each split move a fork, unless a
// later link has deleted the asset. Otherwise the asset would be lockable at two paths.
func (i *importer) addSplitMoveDepartures() {
	for _, split := range i.splitMoves {
		head := i.chains[split.destination.file].record.Head
		if !head.Content.IsZero() || head.Move.IsSource() {
			i.departures = append(i.departures, split.destination)
		}
	}
}
