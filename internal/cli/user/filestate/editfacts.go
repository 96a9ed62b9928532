package filestate

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// editFacts relates the local version of an unmergeable file to its chain.
type editFacts struct {
	// HasEdit reports content, now or in an unpushed commit, that is neither pushed nor a carry.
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

// CheckedFile is a local file with what the server, or else the view, says about it.
type CheckedFile struct {
	changeset.LocalFile
	status api.FileStatus
	editFacts
	// base and committed are the file's entries in the base revision and in HEAD.
	base, committed trees.File
}

// assumeEdit sets the editFacts of a change that is an edit on top of the base revision.
func (f *CheckedFile) assumeEdit() {
	f.editFacts = editFacts{isEdited: f.Change != changeset.ChangeNone, lacksHead: f.status.IsBaseBehind}
	if f.isEdited && !f.lacksHead {
		// A change of letter case is no edit.
		f.isEdited = f.Change == changeset.ChangeUncommitted || !positions.HasSameContent(f.base, f.committed)
		f.isNew = f.base.IsAbsent()
	}
}

// readUncommitted returns the working files that the report on files depends on: those that
// lack the head, and if one of them is deleted, all new ones, which may be its destinations.
func readUncommitted(
	ctx context.Context, repo *gitrepo.Repository, files []*CheckedFile, changes changeset.LocalFiles,
) ([]trees.File, error) {
	selected := changeset.LocalFiles{}
	for _, file := range files {
		if file.Change == changeset.ChangeUncommitted && file.status.IsBaseBehind && !file.IsUnmerged {
			selected.Add(file.Path)
		}
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, selected.ListPaths(), false)
	if err != nil || !slices.ContainsFunc(working, trees.File.IsAbsent) {
		return working, err
	}
	var createdPaths []string
	for key, change := range changes {
		committed, err := repo.Trees.LookUpFile(repo.Head, change.Path)
		if err != nil {
			return nil, err
		}
		if _, isSelected := selected[key]; !isSelected && change.Change == changeset.ChangeUncommitted && committed.IsAbsent() {
			createdPaths = append(createdPaths, change.Path)
		}
	}
	created, err := snapshot.ReadWorkingFiles(ctx, repo, createdPaths, false)
	return append(working, slices.DeleteFunc(created, trees.File.IsAbsent)...), err
}

// findInterruptedUpdates returns the paths of the files that are only missing on disk, and were not moved. That is
// what an interrupted update leaves.
func findInterruptedUpdates(ctx context.Context, repo *gitrepo.Repository, files []*CheckedFile) (map[string]bool, error) {
	isInterrupted := map[string]bool{}
	for _, file := range files {
		if file.IsMissing && file.status.IsBaseBehind && positions.HasSameContent(file.base, file.committed) {
			isInterrupted[file.Path] = true
		}
	}
	if len(isInterrupted) == 0 {
		return isInterrupted, nil
	}
	moves, err := snapshot.ListUncommittedMoves(ctx, repo)
	for _, path := range slices.Concat(moves...) {
		delete(isInterrupted, path)
	}
	return isInterrupted, err
}

// locateOnline corrects the editFacts of changed files by the server's check of the unpushed
// commits and the working tree. branch.Tip may be empty.
func (c *Checker) locateOnline(ctx context.Context, branch api.Branch, files []*CheckedFile, changes changeset.LocalFiles) error {
	const headIndex, workingIndex, tipIndex = 0, 1, 2
	head := c.repo.Head
	files = slices.DeleteFunc(
		files, func(file *CheckedFile) bool { return head == c.repo.BaseRevision && !file.status.IsBaseBehind },
	)
	if len(files) == 0 || c.repo.BaseRevision.IsZero() {
		return nil
	}
	working, err := readUncommitted(ctx, c.repo, files, changes)
	if err != nil {
		return err
	}
	query := positions.PositionQuery{Scope: branch.Scope, Commits: []oid.ID{head}, RemoteCommit: branch.Tip}
	query.Paths = sliceutil.MapSlice(files, func(file *CheckedFile) string { return file.Path })
	query.AddVirtualCommit(working, slices.DeleteFunc([]oid.ID{head, c.repo.GetMergeHead()}, oid.ID.IsZero)...)
	chains, err := positions.FindPositions(ctx, c.repo, c.server, c.reporter, query)
	if err != nil {
		return err
	}
	isInterrupted, err := findInterruptedUpdates(ctx, c.repo, files)
	if err != nil {
		return err
	}
	for index, file := range files {
		chain := chains[index]
		if chain.IsMergeable {
			// A path that the trunk has deleted can be locked, so only its versions show that it is mergeable.
			file.status.IsMergeable = file.lacksHead && (!file.IsUnmerged || !file.committed.IsAbsent())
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
		if isInterrupted[file.Path] && file.lacksHead && !file.hasStaleCommit {
			file.editFacts = editFacts{lacksHead: true}
		}
	}
	return nil
}

func (f *CheckedFile) applyPosition(position api.Position, chain api.FilePositions) {
	isUnhashed := f.Change == changeset.ChangeUncommitted && (!f.status.IsBaseBehind || f.IsUnmerged)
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

// LocateOffline is locateOnline without the server. Only the head's own content is known to be a carry.
func LocateOffline(ctx context.Context, repo *gitrepo.Repository, files []*CheckedFile, changes changeset.LocalFiles) error {
	files = slices.DeleteFunc(files, func(file *CheckedFile) bool { return !file.status.IsBaseBehind })
	working, err := readUncommitted(ctx, repo, files, changes)
	if err != nil {
		return err
	}
	workingContents := map[string]oid.ID{}
	for _, file := range working {
		workingContents[file.Path] = file.ID
	}
	isInterrupted, err := findInterruptedUpdates(ctx, repo, files)
	if err != nil {
		return err
	}
	for _, file := range files {
		content, isHashed := workingContents[file.Path]
		if !isHashed {
			content = file.committed.ID
		}
		headContent, _ := oid.Parse(file.status.Head.Content) // A delete gives zero.
		hasHead, err := positions.ContainsRevision(repo, repo.Head, file.status.Head.Revision)
		if err == nil && !hasHead && !headContent.IsZero() {
			hasHead, err = history.HadContent(ctx, repo, repo.BaseRevision, repo.Head, file.Path, headContent)
		}
		switch {
		case err != nil:
			return err
		case content == headContent && (hasHead || !content.IsZero()):
			file.editFacts = editFacts{}
		case isInterrupted[file.Path]:
			file.editFacts = editFacts{lacksHead: true}
		default:
			file.lacksHead = !hasHead
		}
	}
	return nil
}
