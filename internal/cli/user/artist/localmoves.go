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

// localEvidence implements chain.Evidence on the clone. Nothing stores the result, so content that cannot be read, as
// when the clone is offline, is no evidence.
type localEvidence struct {
	ctx         context.Context
	workingCopy *workcopy.Copy
	// pathsOnDisk has the contents that are in the working tree, and may be in no blob.
	pathsOnDisk map[oid.ID]string
}

func (e localEvidence) readContent(blob oid.ID, maxSize int64) []byte {
	if path, isOnDisk := e.pathsOnDisk[blob]; isOnDisk {
		return e.workingCopy.ReadSmallWorkingFile(path, maxSize)
	}
	content, _ := e.workingCopy.ReadSmallFile(e.ctx, workcopy.File{ID: blob}, maxSize)
	return content
}

func (e localEvidence) ReadRedirectorTarget(blob oid.ID) (string, error) {
	target, _ := evidence.ParseRedirector(e.readContent(blob, evidence.MaxRedirectorSize))
	return target, e.ctx.Err()
}

func (e localEvidence) ReadGUID(blob oid.ID) (string, error) {
	guid, _ := evidence.ParseGUID(e.readContent(blob, chain.MaxSidecarSize))
	return guid, e.ctx.Err()
}

func newChange(difference workcopy.Difference) chain.Change {
	change := chain.Change{Path: difference.New.Path}
	if difference.Old.Mode.IsBlob() {
		change.OldBlob = difference.Old.ID
	}
	if difference.New.Mode.IsBlob() {
		change.NewBlob = difference.New.ID
	}
	return change
}

// findMovedPath returns the path from which commit moved the asset at path or, with isForward, to which it moved the
// asset that was there. It returns "" if commit has no such move.
func (s *Session) findMovedPath(ctx context.Context, commit oid.ID, path string, isForward bool) (string, error) {
	differences, err := s.workingCopy.DiffWithParent(ctx, commit)
	if err != nil {
		return "", err
	}
	changes := mapSlice(differences, newChange)
	moves, err := chain.DetectMoves(changes, nil, localEvidence{ctx: ctx, workingCopy: s.workingCopy})
	for _, move := range moves {
		index := slices.IndexFunc(move, func(member chain.MovedChange) bool {
			return filekey.FromPath(changes[member.Index].Path) == filekey.FromPath(path)
		})
		for _, other := range move {
			if index < 0 {
				break
			}
			source, destination := other, move[index]
			if isForward {
				source, destination = destination, source
			}
			if source.IsSource() && source.OldAsset == destination.NewAsset {
				return changes[other.Index].Path, nil
			}
		}
	}
	return "", err
}

// addMoveHalves adds to selected the other ends of its uncommitted moves, and the changed sidecars of all these files.
func (s *Session) addMoveHalves(ctx context.Context, selected localFiles) error {
	if !s.workingCopy.GetMergeHead().IsZero() {
		return nil // The changes are the other branch's.
	}
	differences, reader, err := s.listUncommittedChanges(ctx)
	if err != nil {
		return err
	}
	return s.addMovedPaths(ctx, selected, differences, reader)
}

// addMovedPaths is addMoveHalves for any differences.
func (s *Session) addMovedPaths(
	ctx context.Context, selected localFiles, differences []workcopy.Difference, reader localEvidence,
) error {
	changes, otherChanges, err := s.splitUnmergeable(ctx, differences)
	if err != nil {
		return err
	}
	moves, err := chain.DetectMoves(changes, otherChanges, reader)
	for _, move := range moves {
		paths := mapSlice(move, func(member chain.MovedChange) string { return changes[member.Index].Path })
		if slices.ContainsFunc(paths, selected.hasPath) {
			for _, path := range paths {
				selected.add(path)
			}
		}
	}
	for _, difference := range differences {
		owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(difference.New.Path))
		if isSidecar && selected.hasPath(string(owner)) {
			selected.add(difference.New.Path)
		}
	}
	return err
}

// listUncommittedChanges takes the change of an unmerged file from the index.
func (s *Session) listUncommittedChanges(ctx context.Context) ([]workcopy.Difference, localEvidence, error) {
	reader := localEvidence{ctx: ctx, workingCopy: s.workingCopy, pathsOnDisk: map[oid.ID]string{}}
	statuses, err := s.workingCopy.ListChanges(ctx)
	if err != nil {
		return nil, reader, err
	}
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return nil, reader, err
	}
	paths := mapSlice(statuses, func(status workcopy.Change) string { return status.Path })
	working, err := s.workingCopy.ReadWorkingFiles(ctx, slices.Compact(slices.Sorted(slices.Values(paths))), false)
	if err != nil {
		return nil, reader, err
	}
	differences := make([]workcopy.Difference, len(working))
	for index, file := range working {
		committed, err := s.workingCopy.LookUpFile(s.workingCopy.Head, file.Path)
		if err != nil {
			return nil, reader, err
		}
		differences[index], reader.pathsOnDisk[file.ID] = workcopy.Difference{Old: committed, New: file}, file.Path
		if conflict := unmerged[file.Path]; !conflict.Base.IsAbsent() {
			differences[index] = workcopy.Difference{Old: conflict.Base, New: conflict.Theirs}
			differences[index].New.Path = file.Path
		}
	}
	return differences, reader, nil
}

// splitUnmergeable separates the changes of files that attributes or content make unmergeable.
func (s *Session) splitUnmergeable(
	ctx context.Context, differences []workcopy.Difference,
) (changes, otherChanges []chain.Change, err error) {
	paths := mapSlice(differences, func(difference workcopy.Difference) string { return difference.New.Path })
	hasAttribute, err := s.workingCopy.FindUnmergeable(ctx, paths)
	for _, difference := range differences {
		path := difference.New.Path
		if hasAttribute[path] || s.workingCopy.IsBinaryOnDisk(path) ||
			(difference.New.IsAbsent() && s.workingCopy.IsBinaryBlob(difference.Old)) {
			changes = append(changes, newChange(difference))
		} else {
			otherChanges = append(otherChanges, newChange(difference))
		}
	}
	return changes, otherChanges, err
}
