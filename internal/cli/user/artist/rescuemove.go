package artist

import (
	"bytes"
	"context"
	"path"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// maxRedirectorSize is the size in bytes of the largest file that can be a redirector.
const maxRedirectorSize = 16 << 10

// moveCandidates are the changes of one commit, or the uncommitted ones, that can form moves.
type moveCandidates struct {
	// deleted and rewritten have the contents before the change.
	deleted, rewritten, created []chain.Entry
}

// add counts a file that became a redirector as deleted.
func (m *moveCandidates) add(oldFile, newFile workcopy.File, isRedirector func() bool) {
	oldEntry := chain.Entry{Path: oldFile.Path, Blob: oldFile.ID}
	switch {
	case oldFile.IsAbsent() && newFile.Mode.IsBlob():
		m.created = append(m.created, chain.Entry{Path: newFile.Path, Blob: newFile.ID})
	case !oldFile.Mode.IsBlob():
	case newFile.IsAbsent() || isRedirector():
		m.deleted = append(m.deleted, oldEntry)
	default:
		m.rewritten = append(m.rewritten, oldEntry)
	}
}

// isRedirector recognizes what Unreal leaves at a moved asset's old path: a small package of class ObjectRedirector.
func isRedirector(content []byte) bool {
	return bytes.Contains(bytes.ToLower(content), []byte("redirector"))
}

func (s *Session) isWorkingRedirector(path string) bool {
	return isRedirector(s.workingCopy.ReadSmallWorkingFile(path, maxRedirectorSize))
}

// addMoveHalves adds the other half of each local move that selected has one half of. A destination
// that stayed would fork the asset, and a delete that stayed would remove it from the branch.
func (s *Session) addMoveHalves(ctx context.Context, selected localFiles, isInPlace bool) error {
	var steps []moveCandidates
	if !isInPlace {
		commits, err := s.workingCopy.DiffUnpushed(ctx, s.workingCopy.Head)
		if err != nil {
			return err
		}
		steps = make([]moveCandidates, len(commits))
		for index, differences := range commits {
			for _, difference := range differences {
				steps[index].add(difference.Old, difference.New, func() bool { return s.isWorkingRedirector(difference.New.Path) })
			}
		}
	}
	uncommitted, err := s.listUncommittedCandidates(ctx)
	if err != nil {
		return err
	}
	var moves [][]string
	for _, candidates := range append(steps, uncommitted) {
		stepMoves, err := s.listMoves(ctx, candidates)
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

func (s *Session) listUncommittedCandidates(ctx context.Context) (moveCandidates, error) {
	var candidates moveCandidates
	if !s.workingCopy.GetMergeHead().IsZero() {
		return candidates, nil // The changes are the other branch's.
	}
	changes, err := s.workingCopy.ListChanges(ctx)
	if err != nil {
		return candidates, err
	}
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return candidates, err
	}
	var createdPaths []string
	for _, change := range changes {
		committed, err := s.workingCopy.LookUpFile(s.workingCopy.Head, change.Path)
		if err != nil {
			return candidates, err
		}
		switch conflict, isUnmerged := unmerged[change.Path]; {
		case isUnmerged && !conflict.Base.IsAbsent():
			candidates.add(conflict.Base, conflict.Theirs, func() bool {
				content, _ := s.workingCopy.ReadSmallFile(ctx, conflict.Theirs, maxRedirectorSize) // A failure gives no content.
				return isRedirector(content)
			})
		case committed.IsAbsent():
			createdPaths = append(createdPaths, change.Path)
		case s.workingCopy.IsOnDisk(change.Path):
			candidates.add(committed, committed, func() bool { return s.isWorkingRedirector(change.Path) })
		default:
			candidates.add(committed, workcopy.File{}, nil)
		}
	}
	created, err := s.workingCopy.ReadWorkingFiles(ctx, createdPaths, false)
	for _, file := range created {
		candidates.add(workcopy.File{}, file, nil)
	}
	return candidates, err
}

// listMoves returns the paths of each move: its sources and their destinations. A rewritten
// file is a source only if a new file has its former content or its name.
func (s *Session) listMoves(ctx context.Context, candidates moveCandidates) ([][]string, error) {
	if len(candidates.created) == 0 {
		return nil, nil
	}
	getPath := func(entry chain.Entry) string { return entry.Path }
	entries := slices.Concat(candidates.deleted, candidates.rewritten, candidates.created)
	isUnmergeable, err := s.workingCopy.FindUnmergeable(ctx, mapSlice(entries, getPath))
	if err != nil {
		return nil, err
	}
	isMergeable := func(entry chain.Entry) bool { return !isUnmergeable[entry.Path] }
	deleted, created := slices.DeleteFunc(candidates.deleted, isMergeable), slices.DeleteFunc(candidates.created, isMergeable)
	hasContent, hasName := map[oid.ID]bool{}, map[string]bool{}
	for _, entry := range created {
		hasContent[entry.Blob], hasName[path.Base(entry.Path)] = true, true
	}
	for _, entry := range candidates.rewritten {
		if !isMergeable(entry) && (hasContent[entry.Blob] || hasName[path.Base(entry.Path)]) {
			deleted = append(deleted, entry)
		}
	}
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
