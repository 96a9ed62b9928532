package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

const unseenCause = "you saved over a placeholder, or outside the directories that you checked out"

// replaceLockedPlaceholders gives an editor the contents of locks' files. The locks are held even if it fails.
func (s *Session) replaceLockedPlaceholders(ctx context.Context, locks []api.Lock) error {
	paths := make([]string, len(locks))
	for index, lock := range locks {
		paths[index] = lock.Path
	}
	files, err := s.workingCopy.LookUpFiles(s.workingCopy.Head, paths)
	if err != nil {
		return err
	}
	result, err := s.getCache().ReplacePlaceholders(ctx, files)
	if err == nil && result.PlaceholderCount > 0 {
		err = errors.New("the server lacks its LFS object")
	}
	if err != nil {
		return fmt.Errorf("a file is locked, but is still a placeholder: %w\nBefore you edit it, run:  git causal download", err)
	}
	return nil
}

// refuseUnseenEdits refuses an edit in changedPaths or up to the commit tip whose author never had the version that it replaces.
func (s *Session) refuseUnseenEdits(ctx context.Context, options SubmitOptions, changedPaths []string, tip oid.ID) error {
	if options.OverwriteUnseen {
		return nil
	}
	paths, err := s.workingCopy.ListUnseenEdits(ctx, changedPaths, tip)
	if len(paths) == 0 {
		return err
	}
	options.OverwriteUnseen = true
	return refuse(CodeLocalEdits,
		"Your edit lacks the content of "+describePaths(paths)+": "+unseenCause+". Nothing was pushed.",
		"Save your version, and return to the branch's:  git causal rescue "+explain.QuotePaths(mapSlice(paths, s.workingCopy.GetRelativePath)...),
		"Or, to replace that content on purpose:  "+options.formatCommitCommand())
}

// markPlaceholders corrects the reports of placeholders, and of the edits of a version that was never on disk.
func (s *Session) markPlaceholders(ctx context.Context, reports []FileReport) error {
	var paths, editedPaths, placeholderPaths []string
	for _, report := range reports {
		paths = append(paths, report.Path)
		if report.Change == ChangeUncommitted {
			editedPaths = append(editedPaths, report.Path)
		}
	}
	files, err := s.workingCopy.LookUpFiles(s.workingCopy.Head, paths)
	if err != nil {
		return err
	}
	placeholders, err := s.workingCopy.SelectPlaceholders(ctx, files)
	if err != nil {
		return err
	}
	for _, file := range placeholders {
		placeholderPaths = append(placeholderPaths, file.Path)
	}
	overwrittenPaths, err := s.workingCopy.ListUnseenEdits(ctx, editedPaths, s.workingCopy.Head)
	isPlaceholder, isOverwritten := workcopy.MatchFiles(placeholderPaths), workcopy.MatchFiles(overwrittenPaths)
	for index := range reports {
		switch report := &reports[index]; {
		case isPlaceholder(report.Path):
			report.IsSafeToEdit = false
			report.Problem = cmp.Or(report.Problem, "The file is a placeholder: its content was not downloaded.")
			report.NextCommand = cmp.Or(report.NextCommand, "git causal download")
		case isOverwritten(report.Path):
			report.IsSafeToEdit, report.IsSafeToPush = false, false
			report.Problem = "Your edit lacks the file's content: " + unseenCause + "."
			report.NextCommand = "git causal rescue " + explain.QuotePaths(s.workingCopy.GetRelativePath(report.Path))
		}
	}
	return err
}
