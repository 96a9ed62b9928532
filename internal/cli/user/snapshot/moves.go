package snapshot

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// localEvidence implements chain.Evidence on the clone. Nothing stores the result, so content that cannot be read, as
// when the clone is offline, is no evidence.
type localEvidence struct {
	ctx  context.Context
	repo *gitrepo.Repository
	// pathsOnDisk has the contents that are in the working tree, and may be in no blob.
	pathsOnDisk map[oid.ID]string
}

func (e localEvidence) readContent(blob oid.ID, maxSize int64) []byte {
	if path, isOnDisk := e.pathsOnDisk[blob]; isOnDisk {
		return ReadSmallWorkingFile(e.repo, path, maxSize)
	}
	content, _ := lfsfiles.ReadSmallFile(e.ctx, e.repo, trees.File{ID: blob}, maxSize)
	return content
}

func (e localEvidence) ReadRedirectorTarget(blob oid.ID) (string, error) {
	target, _ := evidence.ParseRedirector(e.readContent(blob, evidence.MaxRedirectorSize))
	return target, e.ctx.Err()
}

func (localEvidence) IsNew(oid.ID) (bool, error) { return false, nil }

func (e localEvidence) ReadGUID(blob oid.ID) (string, error) {
	guid, _ := evidence.ParseGUID(e.readContent(blob, chain.MaxSidecarSize))
	return guid, e.ctx.Err()
}

// ReadGUID returns the GUID in a committed sidecar, or "" if it has none or cannot be read.
func ReadGUID(ctx context.Context, repo *gitrepo.Repository, sidecar trees.File) string {
	if sidecar.IsAbsent() || !plans.CanHaveGUID(sidecar.Path) {
		return ""
	}
	guid, _ := localEvidence{ctx: ctx, repo: repo}.ReadGUID(sidecar.ID)
	return guid
}

// HasAsset reports a committed file that exists and is no redirector.
func HasAsset(ctx context.Context, repo *gitrepo.Repository, file trees.File) bool {
	if file.IsAbsent() || !evidence.CanBeRedirector(file.Path) {
		return !file.IsAbsent()
	}
	target, _ := localEvidence{ctx: ctx, repo: repo}.ReadRedirectorTarget(file.ID)
	return target == ""
}

func toChange(d trees.Difference) chain.Change {
	change := chain.Change{Path: d.New.Path}
	if d.Old.Mode.IsBlob() {
		change.OldBlob = d.Old.ID
	}
	if d.New.Mode.IsBlob() {
		change.NewBlob = d.New.ID
	}
	return change
}

// ListMovedPaths returns the paths from which commit moved the asset at path or, with isForward, to which it moved
// the asset that was there.
func ListMovedPaths(ctx context.Context, repo *gitrepo.Repository, commit oid.ID, path string, isForward bool) ([]string, error) {
	differences, err := history.DiffWithParent(repo, commit)
	if err != nil {
		return nil, err
	}
	var paths []string
	key, changes := filekey.FromPath(path), sliceutil.MapSlice(differences, toChange)
	detectedMoves, err := moves.DetectMoves(changes, nil, localEvidence{ctx: ctx, repo: repo})
	for _, move := range detectedMoves {
		for _, member := range move {
			if filekey.FromPath(changes[member.Index].Path) != key || paths != nil {
				continue
			}
			for _, other := range move {
				source, destination := other, member
				if isForward {
					source, destination = destination, source
				}
				if source.IsSource() && source.OldAsset == destination.NewAsset {
					paths = append(paths, changes[other.Index].Path)
				}
			}
		}
	}
	return paths, err
}

// ListPathsNamed returns the paths with the file name name that any commit of a local or remote-tracking branch changes.
func ListPathsNamed(ctx context.Context, repo *gitrepo.Repository, name string) ([]string, error) {
	pattern := strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`).Replace(name)
	output, err := repo.Git.Read(ctx, "log", "--format=", "--name-only", "--no-renames", "--no-show-signature", "-z",
		"--branches", "--remotes="+repo.Remote, "--", ":(top,glob)**/"+pattern)
	return sliceutil.ListDistinct(gitcli.SplitFields(output)), err
}

// Moves has the paths of each move of unmergeable files, followed by their changed sidecars.
type Moves [][]string

// ListConnected returns the paths of the moves that have a path which isSelected accepts.
func (m Moves) ListConnected(isSelected func(path string) bool) []string {
	var connected []string
	for _, paths := range m {
		if slices.ContainsFunc(paths, isSelected) {
			connected = append(connected, paths...)
		}
	}
	return connected
}

// ListMoves returns the moves among differences, whose blobs are in commits.
func ListMoves(ctx context.Context, repo *gitrepo.Repository, differences []trees.Difference) (Moves, error) {
	return detectMoves(ctx, repo, differences, nil)
}

// ListUncommittedMoves is ListMovesAmong for a new scan of the working tree.
func ListUncommittedMoves(ctx context.Context, repo *gitrepo.Repository) (Moves, error) {
	changes, err := ListChanges(ctx, repo)
	if err != nil {
		return nil, err
	}
	return ListMovesAmong(ctx, repo, changes)
}

// ListMovesAmong returns the moves in changes, a result of ListChanges. It takes the change of an unmerged file
// from the index, and also pairs mergeable assets by their GUIDs. It finds none during a merge, whose changes are the other branch's.
func ListMovesAmong(ctx context.Context, repo *gitrepo.Repository, changes []Change) (Moves, error) {
	if len(changes) < 2 || !repo.GetMergeHead().IsZero() {
		return nil, nil
	}
	unmerged, err := ListUnmerged(repo)
	if err != nil {
		return nil, err
	}
	// Git lists a path twice if it is both untracked and a staged delete.
	paths := sliceutil.ListDistinct(ListChangedPaths(changes, func(Change) bool { return true }))
	working, err := ReadWorkingFiles(ctx, repo, paths, false)
	if err != nil {
		return nil, err
	}
	differences, pathsOnDisk := make([]trees.Difference, len(working)), map[oid.ID]string{}
	for index, file := range working {
		committed, err := repo.Trees.LookUpFile(repo.Head, file.Path)
		if err != nil {
			return nil, err
		}
		differences[index], pathsOnDisk[file.ID] = trees.Difference{Old: committed, New: file}, file.Path
		conflict := unmerged[file.Path]
		if !isRemovedSinceConflict(repo, file, conflict.Ours, conflict.Theirs) &&
			(!conflict.Base.IsAbsent() || !conflict.Theirs.IsAbsent()) {
			differences[index] = trees.Difference{Old: conflict.Base, New: conflict.Theirs}
			differences[index].New.Path = file.Path
		}
	}
	detected, err := detectMoves(ctx, repo, differences, pathsOnDisk)
	if err != nil {
		return nil, err
	}
	return addGUIDMoves(detected, differences, localEvidence{ctx, repo, pathsOnDisk})
}

// isRemovedSinceConflict reports whether the user has deleted working, or replaced it with a redirector.
// Git leaves a file that both sides have on disk, and writes no redirector that neither has.
func isRemovedSinceConflict(repo *gitrepo.Repository, working, ours, theirs trees.File) bool {
	if ours.IsAbsent() || theirs.IsAbsent() || working.ID == ours.ID || working.ID == theirs.ID {
		return false
	}
	if working.IsAbsent() || !evidence.CanBeRedirector(working.Path) {
		return working.IsAbsent()
	}
	target, _ := evidence.ParseRedirector(ReadSmallWorkingFile(repo, working.Path, evidence.MaxRedirectorSize))
	return target != ""
}

// detectMoves takes a file for unmergeable by the clone's attributes or by its content.
func detectMoves(
	ctx context.Context, repo *gitrepo.Repository, differences []trees.Difference, pathsOnDisk map[oid.ID]string,
) (Moves, error) {
	hasAttribute, err := FindUnmergeable(ctx, repo, trees.ListPaths(differences))
	if err != nil {
		return nil, err
	}
	var changes, otherChanges []chain.Change
	sidecars := map[filekey.Key][]string{}
	for _, difference := range differences {
		path := difference.New.Path
		if hasAttribute[path] || IsBinaryOnDisk(repo, path) ||
			(difference.New.IsAbsent() && IsBinaryBlob(repo, difference.Old)) {
			changes = append(changes, toChange(difference))
		} else {
			otherChanges = append(otherChanges, toChange(difference))
		}
		if owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(path)); isSidecar {
			sidecars[owner] = append(sidecars[owner], path)
		}
	}
	detected, err := moves.DetectMoves(changes, otherChanges, localEvidence{ctx, repo, pathsOnDisk})
	detectedMoves := make(Moves, len(detected))
	for index, members := range detected {
		var movedSidecars []string
		for _, member := range members {
			path := changes[member.Index].Path
			detectedMoves[index] = append(detectedMoves[index], path)
			movedSidecars = append(movedSidecars, sidecars[filekey.FromPath(path)]...)
		}
		detectedMoves[index] = append(detectedMoves[index], movedSidecars...)
	}
	return detectedMoves, err
}
