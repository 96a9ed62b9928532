package pushcheck

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
)

// splitMove is a branch's move of an asset that another branch has edited, moved or deleted.
type splitMove struct {
	source      chain.FileID
	destination departure
}

// noteSplitMoves records each asset of move for which isAppended has the destination and lacks the source.
func (e *Evaluation) noteSplitMoves(step *step, move []movedFile, isAppended map[*pendingFile]bool) {
	refusedSources := map[int]*chain.FileChain{}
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
func (e *Evaluation) noteCarriedMoves(step *step) error {
	isPlainBranchEdit := func(link chain.Link) bool {
		return !link.IsBase() && !link.IsMoved() && link.Branch != step.scope.Trunk
	}
	var chains []*chain.FileChain
	var candidates []chain.Change
	for _, file := range step.pending {
		if !file.change.result.IsAbsent() {
			continue
		}
		if isCarried, err := e.carriesHeadMove(step, file.chain); err != nil {
			return err
		} else if !isCarried {
			chains = append(chains, file.chain)
			candidates = append(candidates, chain.Change{Path: file.change.getPath(), OldBlob: file.change.parents[0].GetContent()})
		}
	}
	sourceCount := len(candidates)
	for _, key := range step.changes.keys {
		change, fileChain := step.changes.byKey[key][0].Change, e.Chains[chain.FileID{Scope: step.scope.Name, Key: key}]
		if sourceCount == 0 || fileChain == nil || fileChain.Record.HasMoves || !change.OldBlob.IsZero() {
			continue
		}
		index := slices.IndexFunc(fileChain.NewLinks, func(link chain.Link) bool { return !link.IsBase() })
		if index >= 0 && isPlainBranchEdit(fileChain.NewLinks[index]) &&
			fileChain.NewLinks[index].Content == change.NewBlob && fileChain.NewLinks[index].Revision != step.commit {
			chains, candidates = append(chains, fileChain), append(candidates, change)
		}
	}
	if len(candidates) == sourceCount {
		return nil
	}
	detectedMoves, err := moves.DetectMoves(candidates, step.changes.listSidecars(), e.History)
	for _, members := range detectedMoves {
		sources := map[int]*chain.FileChain{}
		for _, member := range members {
			if member.IsSource() {
				sources[member.OldAsset] = chains[member.Index]
			}
		}
		for _, member := range members {
			source, destination, path := sources[member.NewAsset], chains[member.Index], candidates[member.Index].Path
			switch {
			case source == nil:
			case source.Record.Head.Content.IsZero() && isPlainBranchEdit(source.Record.Head):
				found := departure{file: destination.File, path: path, branches: []string{step.branch.Branch}}
				e.hiddenDestinations[source.File] = append(e.hiddenDestinations[source.File], found)
				found.file, found.path = source.File, source.Record.Path
				e.hiddenSources[destination.File] = append(e.hiddenSources[destination.File], found)
			default:
				e.addSplitMove(step, source, destination, path)
			}
		}
	}
	return err
}

// carriesHeadMove reports whether the head of source is part of a move whose destination step creates.
// Another new file with the content of source is then a copy.
func (e *Evaluation) carriesHeadMove(step *step, source *chain.FileChain) (bool, error) {
	move, err := e.ReadMove(source, source.Record.Head)
	if err != nil || move == nil {
		return false, err
	}
	return slices.ContainsFunc(move.ListDestinations(source.Record.Head.Move.MoveRole), func(destination chain.MoveMember) bool {
		changes := step.changes.byKey[destination.Key]
		return len(changes) > 0 && changes[0].OldBlob.IsZero()
	}), nil
}

func (e *Evaluation) addSplitMove(step *step, source, destination *chain.FileChain, destinationPath string) {
	branches := []string{step.branch.Branch, cmp.Or(source.Record.Head.Branch, step.scope.Trunk)}
	e.splitMoves = append(e.splitMoves, splitMove{source.File, departure{file: destination.File, path: destinationPath, branches: branches}})
}

// addSplitMoveDepartures makes the destination of each split move a fork, unless a
// later link has deleted the asset. Otherwise the asset would be lockable at two paths.
func (i *importer) addSplitMoveDepartures() {
	for _, split := range i.splitMoves {
		head := i.Chains[split.destination.file].Record.Head
		if !head.Content.IsZero() || head.Move.IsSource() || len(i.hiddenDestinations[split.destination.file]) > 0 {
			i.departures = append(i.departures, split.destination)
		}
	}
}
