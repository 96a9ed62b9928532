package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// fileChange is a file before and after one commit, or one uncommitted change.
type fileChange struct {
	workcopy.Difference
	// isOnDisk reports that the new content is in the working tree, and may be in no blob.
	isOnDisk bool
}

// addMoveHalves adds the other half of each local move that selected has one half of. A destination
// that stayed would fork the asset, and a delete that stayed would remove it from the branch.
func (s *Session) addMoveHalves(ctx context.Context, selected localFiles, isUncommittedOnly bool) error {
	var commits [][]workcopy.Difference
	uncommitted, err := s.listUncommittedChanges(ctx)
	if err == nil && !isUncommittedOnly {
		commits, err = s.workingCopy.DiffUnpushed(ctx, s.workingCopy.Head)
	}
	if err != nil {
		return err
	}
	return s.addHalvesOfSteps(ctx, selected, append(mapSlice(commits, listCommittedChanges), uncommitted)...)
}

func listCommittedChanges(differences []workcopy.Difference) []fileChange {
	return mapSlice(differences, func(difference workcopy.Difference) fileChange {
		return fileChange{Difference: difference}
	})
}

// addHalvesOfSteps is addMoveHalves for the given steps, oldest first.
func (s *Session) addHalvesOfSteps(ctx context.Context, selected localFiles, steps ...[]fileChange) error {
	var moves [][]string
	for _, changes := range steps {
		stepMoves, err := s.listMoves(ctx, changes)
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

// listUncommittedChanges takes the change of an unmerged file from the index. It hashes only new files.
func (s *Session) listUncommittedChanges(ctx context.Context) ([]fileChange, error) {
	if !s.workingCopy.GetMergeHead().IsZero() {
		return nil, nil // The changes are the other branch's.
	}
	statuses, err := s.workingCopy.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return nil, err
	}
	var changes []fileChange
	var createdPaths []string
	for _, status := range statuses {
		committed, err := s.workingCopy.LookUpFile(s.workingCopy.Head, status.Path)
		if err != nil {
			return nil, err
		}
		change := fileChange{Difference: workcopy.Difference{Old: committed, New: workcopy.File{Path: status.Path}}}
		switch conflict := unmerged[status.Path]; {
		case !conflict.Base.IsAbsent():
			change.Old, change.New = conflict.Base, conflict.Theirs
		case committed.IsAbsent():
			createdPaths = append(createdPaths, status.Path)
			continue
		case s.workingCopy.IsOnDisk(status.Path):
			change.New.Mode, change.isOnDisk = committed.Mode, true
		}
		changes = append(changes, change)
	}
	created, err := s.workingCopy.ReadWorkingFiles(ctx, createdPaths, false)
	for _, file := range created {
		changes = append(changes, fileChange{Difference: workcopy.Difference{New: file}, isOnDisk: true})
	}
	return changes, err
}

// selectUnmergeable keeps the changes of files that the clone's attributes or their content make unmergeable.
func (s *Session) selectUnmergeable(ctx context.Context, changes []fileChange) ([]fileChange, error) {
	paths := mapSlice(changes, func(change fileChange) string { return change.New.Path })
	hasAttribute, err := s.workingCopy.FindUnmergeable(ctx, paths)
	return slices.DeleteFunc(changes, func(change fileChange) bool {
		switch {
		case hasAttribute[change.New.Path]:
			return false
		case change.isOnDisk:
			return !s.workingCopy.IsBinaryOnDisk(change.New.Path)
		case change.New.IsAbsent():
			return !s.workingCopy.IsBinaryBlob(change.Old)
		}
		return !s.workingCopy.IsBinaryBlob(change.New)
	}), err
}

// localEvidence implements chain.Evidence for the versions in one list of changes.
type localEvidence struct {
	readContent map[oid.ID]func() []byte
}

func (e localEvidence) ReadRedirectorTarget(blob oid.ID) (string, error) {
	target, _ := evidence.ParseRedirector(e.readContent[blob]())
	return target, nil
}

func (e localEvidence) ReadGUID(blob oid.ID) (string, error) {
	guid, _ := evidence.ParseGUID(e.readContent[blob]())
	return guid, nil
}

// listMoves returns the paths of each move in one commit: its sources and their destinations.
func (s *Session) listMoves(ctx context.Context, changes []fileChange) ([][]string, error) {
	isCreatedOrDeleted := func(change fileChange) bool { return change.Old.IsAbsent() || change.New.IsAbsent() }
	if !slices.ContainsFunc(changes, isCreatedOrDeleted) {
		return nil, nil
	}
	changes, err := s.selectUnmergeable(ctx, changes)
	if err != nil {
		return nil, err
	}
	reader := localEvidence{map[oid.ID]func() []byte{}}
	candidates := mapSlice(changes, func(change fileChange) chain.Change {
		for _, file := range []workcopy.File{change.Old, change.New} {
			reader.readContent[file.ID] = func() []byte {
				if change.isOnDisk && file == change.New {
					return s.workingCopy.ReadSmallWorkingFile(file.Path, evidence.MaxRedirectorSize)
				}
				content, _ := s.workingCopy.ReadSmallFile(ctx, file, evidence.MaxRedirectorSize) // A failure gives no content.
				return content
			}
		}
		return chain.Change{Path: change.New.Path, OldBlob: change.Old.ID, NewBlob: change.New.ID}
	})
	moves, err := chain.DetectMoves(candidates, nil, reader)
	return mapSlice(moves, func(move []chain.MovedChange) []string {
		return mapSlice(move, func(member chain.MovedChange) string { return candidates[member.Index].Path })
	}), err
}
