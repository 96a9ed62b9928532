package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
)

// replaceLockedPlaceholders gives an editor the contents of locks' files. The locks are held even if it fails.
func (s *Session) replaceLockedPlaceholders(ctx context.Context, locks []api.Lock) error {
	if !s.workingCopy.AllowsPlaceholders() {
		return nil
	}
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

// refuseOverwrittenPlaceholders refuses to commit an edit whose author never had the asset that it replaces.
func (s *Session) refuseOverwrittenPlaceholders(
	ctx context.Context, changes []workcopy.Change, isSelected func(path string) bool,
) error {
	var paths []string
	for _, change := range changes {
		if isSelected(change.Path) && !change.IsStaged {
			paths = append(paths, change.Path)
		}
	}
	paths, err := s.workingCopy.SelectOverwrittenPlaceholders(ctx, paths)
	if len(paths) == 0 {
		return err
	}
	pathspecs := explain.QuotePathspecs(paths[:min(len(paths), maxListedLocks)]...)
	return refuse(CodeLocalEdits,
		"You saved over a placeholder, so your edit lacks the content of "+describePaths(paths)+". Nothing was committed.",
		"Discard the edit and get the content:  git restore -- "+pathspecs,
		"Or, to replace that content on purpose, confirm that:  git add -- "+pathspecs)
}

// markPlaceholders corrects the reports of placeholders, and of the edits that replaced one.
func (s *Session) markPlaceholders(ctx context.Context, reports []FileReport) error {
	if !s.workingCopy.AllowsPlaceholders() {
		return nil
	}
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
	overwrittenPaths, err := s.workingCopy.SelectOverwrittenPlaceholders(ctx, editedPaths)
	isPlaceholder, isOverwritten := workcopy.MatchFiles(placeholderPaths), workcopy.MatchFiles(overwrittenPaths)
	for index := range reports {
		switch report := &reports[index]; {
		case isPlaceholder(report.Path):
			report.IsSafeToEdit = false
			report.Problem = cmp.Or(report.Problem, "The file is a placeholder: its content was not downloaded.")
			report.NextCommand = cmp.Or(report.NextCommand, "git causal download")
		case isOverwritten(report.Path):
			report.IsSafeToEdit, report.IsSafeToPush = false, false
			report.Problem = "You saved over a placeholder, so your edit lacks the file's content. " +
				"Discard it with git restore, or confirm it with git add."
		}
	}
	return err
}
