package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
)

// addMoveHalves adds the other half of each local move that selected has one half of. A destination
// that stayed would fork the asset, and a delete that stayed would remove it from the branch.
func (s *Session) addMoveHalves(ctx context.Context, selected localFiles, isInPlace bool) error {
	uncommitted, err := s.diffUncommitted(ctx)
	if err != nil {
		return err
	}
	steps := [][]workcopy.Difference{uncommitted}
	if !isInPlace {
		committed, err := s.workingCopy.DiffUnpushed(ctx, s.workingCopy.Head)
		if err != nil {
			return err
		}
		steps = append(committed, uncommitted)
	}
	var moves [][]string
	for _, differences := range steps {
		stepMoves, err := s.listMoves(ctx, differences)
		if err != nil {
			return err
		}
		moves = append(moves, stepMoves...)
	}
	// Moves of one file form a sequence in time, so a pass in each direction follows it to both ends.
	reversed := slices.Clone(moves)
	slices.Reverse(reversed)
	for _, paths := range slices.Concat(moves, reversed) {
		if slices.ContainsFunc(paths, func(path string) bool { return selected[filekey.FromPath(path)].path != "" }) {
			for _, path := range paths {
				selected.add(path)
			}
		}
	}
	return nil
}

// diffUncommitted returns the uncommitted deletes and creations, or nothing if there is no delete.
func (s *Session) diffUncommitted(ctx context.Context) ([]workcopy.Difference, error) {
	if !s.workingCopy.GetMergeHead().IsZero() {
		return nil, nil // The changes are the other branch's.
	}
	changes, err := s.workingCopy.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return nil, err
	}
	var differences []workcopy.Difference
	var createdPaths []string
	for _, change := range changes {
		committed, err := s.workingCopy.LookUpFile(s.workingCopy.Head, change.Path)
		if err != nil {
			return nil, err
		}
		switch conflict, isUnmerged := unmerged[change.Path]; {
		case isUnmerged && conflict.Theirs.IsAbsent() && !conflict.Base.IsAbsent():
			differences = append(differences, workcopy.Difference{Old: conflict.Base})
		case committed.IsAbsent():
			createdPaths = append(createdPaths, change.Path)
		case !s.workingCopy.IsOnDisk(change.Path):
			differences = append(differences, workcopy.Difference{Old: committed})
		}
	}
	if len(differences) == 0 {
		return nil, nil
	}
	created, err := s.workingCopy.ReadWorkingFiles(ctx, createdPaths, false)
	for _, file := range created {
		differences = append(differences, workcopy.Difference{New: file})
	}
	return differences, err
}

// listMoves returns the paths of each move in one commit: its deletes and their destinations.
func (s *Session) listMoves(ctx context.Context, differences []workcopy.Difference) ([][]string, error) {
	var deleted, created []chain.Entry
	for _, difference := range differences {
		switch {
		case difference.Old.Mode.IsBlob() && difference.New.IsAbsent():
			deleted = append(deleted, chain.Entry{Path: difference.Old.Path, Blob: difference.Old.ID})
		case difference.Old.IsAbsent() && difference.New.Mode.IsBlob():
			created = append(created, chain.Entry{Path: difference.New.Path, Blob: difference.New.ID})
		}
	}
	if len(deleted) == 0 || len(created) == 0 {
		return nil, nil
	}
	getPath := func(entry chain.Entry) string { return entry.Path }
	isUnmergeable, err := s.workingCopy.FindUnmergeable(ctx, mapSlice(slices.Concat(deleted, created), getPath))
	if err != nil {
		return nil, err
	}
	isMergeable := func(entry chain.Entry) bool { return !isUnmergeable[entry.Path] }
	deleted, created = slices.DeleteFunc(deleted, isMergeable), slices.DeleteFunc(created, isMergeable)
	var moves [][]string
	// Deletes with the same destinations share one slice, and so one move.
	indexByDestinations := map[*chain.Entry]int{}
	for offset, destinations := range chain.ChooseDestinations(deleted, created) {
		if len(destinations) == 0 {
			continue
		}
		index, isKnown := indexByDestinations[&destinations[0]]
		if !isKnown {
			index, moves = len(moves), append(moves, mapSlice(destinations, getPath))
			indexByDestinations[&destinations[0]] = index
		}
		moves[index] = append(moves[index], deleted[offset].Path)
	}
	return moves, nil
}
