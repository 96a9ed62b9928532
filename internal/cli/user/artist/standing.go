package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// standing relates the local version of an unmergeable file to its chain.
type standing struct {
	// isEdited reports content, now or in an unpushed commit, that is neither pushed nor a carry.
	isEdited bool
	// lacksHead reports that the local version neither is nor follows the head.
	lacksHead bool
	// isNew reports a file that neither the base revision nor the scope has.
	isNew bool
	// hasStaleCommit reports that HEAD itself has an edit that lacks the head.
	hasStaleCommit bool
	// refusal is what a push would get for a cause other than the lock or a missing head.
	refusal *api.Refusal
}

// assessedFile is a local file with what the server, or else the view, says about it.
type assessedFile struct {
	localFile
	status api.FileStatus
	standing
	// base and committed are the file's entries in the base revision and in HEAD.
	base, committed gitrepo.File
}

// assumeEdit sets the standing of a change that is an edit on top of the base revision.
func (f *assessedFile) assumeEdit() {
	f.standing = standing{isEdited: f.change != ChangeNone, lacksHead: f.status.IsBaseBehind}
	if f.isEdited && !f.lacksHead {
		// A change of letter case is no edit.
		f.isEdited = f.change == ChangeUncommitted || !hasSameContent(f.base, f.committed)
		f.isNew = f.base.IsAbsent()
	}
}

// readUncommitted returns the working files that the assessment of files depends on: those that
// lack the head, and if one of them is deleted, all new ones, which may be its destinations.
func (s *Session) readUncommitted(
	ctx context.Context, files []*assessedFile, changes localFiles,
) ([]gitrepo.File, error) {
	selected := localFiles{}
	for _, file := range files {
		if file.change == ChangeUncommitted && file.status.IsBaseBehind && !file.isUnmerged {
			selected.add(file.path)
		}
	}
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, selected.listPaths(), false)
	if err != nil || !slices.ContainsFunc(working, gitrepo.File.IsAbsent) {
		return working, err
	}
	var createdPaths []string
	for key, change := range changes {
		committed, err := s.repo.LookUpFile(s.repo.Head, change.path)
		if err != nil {
			return nil, err
		}
		if _, isSelected := selected[key]; !isSelected && change.change == ChangeUncommitted && committed.IsAbsent() {
			createdPaths = append(createdPaths, change.path)
		}
	}
	created, err := snapshot.ReadWorkingFiles(ctx, s.repo, createdPaths, false)
	return append(working, slices.DeleteFunc(created, gitrepo.File.IsAbsent)...), err
}

// findInterruptedUpdates returns the paths of the files that are only missing on disk, and were not moved. That is
// what an interrupted update leaves.
func (s *Session) findInterruptedUpdates(ctx context.Context, files []*assessedFile) (map[string]bool, error) {
	isInterrupted := map[string]bool{}
	for _, file := range files {
		if file.isMissing && file.status.IsBaseBehind && hasSameContent(file.base, file.committed) {
			isInterrupted[file.path] = true
		}
	}
	if len(isInterrupted) == 0 {
		return isInterrupted, nil
	}
	moves, err := snapshot.ListUncommittedMoves(ctx, s.repo)
	for _, path := range slices.Concat(moves...) {
		delete(isInterrupted, path)
	}
	return isInterrupted, err
}

// placeOnline corrects the standings of changed files by the server's check of the unpushed
// commits and the working tree. branch.Tip may be empty.
func (s *Session) placeOnline(ctx context.Context, branch api.Branch, files []*assessedFile, changes localFiles) error {
	const headIndex, workingIndex, tipIndex = 0, 1, 2
	head := s.repo.Head
	files = slices.DeleteFunc(
		files, func(file *assessedFile) bool { return head == s.base && !file.status.IsBaseBehind },
	)
	if len(files) == 0 || s.base.IsZero() {
		return nil
	}
	working, err := s.readUncommitted(ctx, files, changes)
	if err != nil {
		return err
	}
	query := positionQuery{scope: branch.Scope, commits: []oid.ID{head}, remoteCommit: branch.Tip}
	query.paths = mapSlice(files, func(file *assessedFile) string { return file.path })
	query.addVirtualCommit(working, slices.DeleteFunc([]oid.ID{head, s.repo.GetMergeHead()}, oid.ID.IsZero)...)
	chains, err := s.findPositions(ctx, query)
	if err != nil {
		return err
	}
	isInterrupted, err := s.findInterruptedUpdates(ctx, files)
	if err != nil {
		return err
	}
	for index, file := range files {
		chain := chains[index]
		if chain.IsMergeable {
			// A path that the trunk has deleted can be locked, so only its versions show that it is mergeable.
			file.status.IsMergeable = file.lacksHead && (!file.isUnmerged || !file.committed.IsAbsent())
			continue
		}
		position := chain.Positions[workingIndex]
		if branch.Tip != "" && position.IsInferred {
			// A submit first integrates the tip, where the resolver takes this for an edit.
			tip := chain.Positions[tipIndex].Index
			if position.Floor < tip && tip < position.Index {
				position = api.Position{Index: position.Floor, IsEdit: true}
			}
		}
		file.applyPosition(position, chain)
		file.hasStaleCommit = chain.Positions[headIndex].IsEdit && chain.Positions[headIndex].Index < chain.HeadIndex
		if isInterrupted[file.path] && file.lacksHead && !file.hasStaleCommit {
			file.standing = standing{lacksHead: true}
		}
	}
	return nil
}

func (f *assessedFile) applyPosition(position api.Position, chain api.FilePositions) {
	isUnhashed := f.change == ChangeUncommitted && (!f.status.IsBaseBehind || f.isUnmerged)
	f.isEdited, f.lacksHead = position.IsEdit || isUnhashed, position.Index < chain.HeadIndex
	refusal := chain.Refusal
	// reportWindowsName judges names, also those of uncommitted files.
	if refusal == nil || refusal.Code == api.CodeInvalid {
		return
	}
	// A later commit can hide the refused edit.
	f.isEdited = true
	switch {
	case refusal.Code == api.CodeBehind || refusal.Code == api.CodeHeld:
		f.lacksHead = f.lacksHead || refusal.MissingLink != nil
	case refusal.Code != api.CodeNoLock || refusal.MissingLink != nil:
		f.refusal = refusal
	}
}

// placeOffline is placeOnline without the server. Only the head's own content is known to be a carry.
func (s *Session) placeOffline(ctx context.Context, files []*assessedFile, changes localFiles) error {
	files = slices.DeleteFunc(files, func(file *assessedFile) bool { return !file.status.IsBaseBehind })
	working, err := s.readUncommitted(ctx, files, changes)
	if err != nil {
		return err
	}
	workingContents := map[string]oid.ID{}
	for _, file := range working {
		workingContents[file.Path] = file.ID
	}
	isInterrupted, err := s.findInterruptedUpdates(ctx, files)
	if err != nil {
		return err
	}
	for _, file := range files {
		content, isHashed := workingContents[file.path]
		if !isHashed {
			content = file.committed.ID
		}
		headContent, _ := oid.Parse(file.status.Head.Content) // A delete gives zero.
		hasHead, err := s.containsRevision(ctx, s.repo.Head, file.status.Head.Revision)
		if err == nil && !hasHead && !headContent.IsZero() {
			hasHead, err = history.HadContent(ctx, s.repo, s.base, s.repo.Head, file.path, headContent)
		}
		switch {
		case err != nil:
			return err
		case content == headContent && (hasHead || !content.IsZero()):
			file.standing = standing{}
		case isInterrupted[file.path]:
			file.standing = standing{lacksHead: true}
		default:
			file.lacksHead = !hasHead
		}
	}
	return nil
}
