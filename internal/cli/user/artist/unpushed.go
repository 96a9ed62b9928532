package artist

import (
	"cmp"
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
)

// unpushedEdits are the edits of one local branch that the server does not have.
type unpushedEdits struct {
	changes     localFiles
	isCommitted map[filekey.Key]bool
	// submitCommand submits that branch from the current directory.
	submitCommand string
}

// getCure returns the command that pushes the edit of path, or "" if it has none.
func (e unpushedEdits) getCure(path string) string {
	switch change := e.changes.getChange(path); {
	case change == ChangeUncommitted:
		return e.submitCommand + ` -m "Describe the change" ` + explain.QuotePaths(path)
	case change == ChangeUnpushed || e.isCommitted[filekey.FromPath(path)]:
		return e.submitCommand
	}
	return ""
}

// refuseUnpushedEdits looks at the current branch and at the one on which each
// lock was taken.
func (s *Session) refuseUnpushedEdits(ctx context.Context, locks []api.Lock) error {
	editsByBranch := map[string]unpushedEdits{}
	var refusals []*api.Refusal
	for _, lock := range locks {
		for _, branch := range []string{s.workingCopy.Branch, lock.Branch} {
			if _, isKnown := editsByBranch[branch]; !isKnown {
				var err error
				if editsByBranch[branch], err = s.findUnpushedEdits(ctx, branch); err != nil {
					return err
				}
			}
		}
		cure := cmp.Or(editsByBranch[s.workingCopy.Branch].getCure(lock.Path), editsByBranch[lock.Branch].getCure(lock.Path))
		if cure == "" {
			continue
		}
		refusal := refuse(CodeLocalEdits, explain.FormatName(lock.Path)+" has unpushed edits, which could not land once someone else edits it.",
			"Push them and release the lock:  "+cure, "Or release it anyway:  git causal unlock --force "+explain.QuotePaths(lock.Path))
		refusal.Path = lock.Path
		refusals = append(refusals, refusal)
	}
	if len(refusals) > 0 {
		return explain.CombineFiles(refusals, "Nothing was unlocked.")
	}
	return nil
}

// findUnpushedEdits includes the uncommitted changes of the worktree, if any, that is on branch.
func (s *Session) findUnpushedEdits(ctx context.Context, branch string) (edits unpushedEdits, err error) {
	if edits.isCommitted, err = s.findUnpushedFiles(ctx, branch); err != nil {
		return edits, err
	}
	if branch == s.workingCopy.Branch {
		edits.submitCommand = "git causal submit"
		edits.changes, err = s.scanChanges(ctx)
		return edits, err
	}
	worktree, err := s.workingCopy.OpenWorktree(ctx, branch)
	if worktree == nil {
		edits.submitCommand = "git switch " + explain.QuotePaths(branch) + " && git causal submit"
		return edits, err
	}
	defer worktree.Close()
	edits.submitCommand, edits.changes = "git -C "+explain.QuotePaths(worktree.Root)+" causal submit", localFiles{}
	return edits, edits.changes.addUncommitted(ctx, worktree)
}

// findUnpushedFiles returns the files that the unpushed commits of a local branch change.
func (s *Session) findUnpushedFiles(ctx context.Context, branch string) (map[filekey.Key]bool, error) {
	isUnpushed := map[filekey.Key]bool{}
	if branch == "" || (branch == s.workingCopy.Branch && s.workingCopy.Head == s.base) {
		return isUnpushed, nil
	}
	paths, err := s.workingCopy.ListUnpushedPaths(ctx, branch)
	for _, path := range paths {
		isUnpushed[filekey.FromPath(path)] = true
	}
	return isUnpushed, err
}
