package guard

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
)

// RefuseEditsHeldElsewhere refuses a submit of edits whose locks belong to another
// working copy, because the server checks only the user of a push. locks are the
// user's in the branch's scope. It reports whether the submit may carry such a
// file, in which case the push option that releases locks would release that one.
func (g *Guard) RefuseEditsHeldElsewhere(ctx context.Context, locks []api.Lock, changes changeset.LocalFiles) (bool, error) {
	locks = slices.DeleteFunc(slices.Clone(locks), func(lock api.Lock) bool { return !lockset.IsHeldElsewhere(g.server, &lock) })
	if len(locks) == 0 {
		return false, nil
	}
	isUnpushed, err := filestate.FindUnpushedFiles(ctx, g.repo, g.repo.Branch)
	if err != nil {
		return false, err
	}
	files := changeset.LocalFiles{}
	for _, lock := range lockset.ExpandLocks(locks) {
		if key := filekey.FromPath(lock.Path); isUnpushed[key] || changes.GetChange(lock.Path) == changeset.ChangeUnpushed {
			files[key] = changeset.LocalFile{Path: lock.Path, Change: changeset.ChangeUnpushed}
		}
	}
	if len(files) == 0 {
		return true, nil // A merge of pushed commits can carry any file.
	}
	branch, _, err := branches.FindBranch(ctx, g.repo, g.server)
	if err != nil {
		return false, err
	}
	reports, err := g.checker.CheckOnline(ctx, branch, files)
	if errors.Is(err, connection.ErrStale) {
		return true, nil // A replica without a majority refuses every edit itself.
	}
	if err != nil {
		return false, err
	}
	var refusals []*api.Refusal
	var paths []string
	for _, report := range reports {
		// An edit and its revert leave no change, but each appends a link.
		isEdit := !report.IsSafeToPush || changes.GetChange(report.Path) == changeset.ChangeNone
		if report.State == filestate.StateElsewhere && isEdit {
			refusals = append(refusals, explain.RefuseLockHeldElsewhere(report.Lock, g.repo.Branch, nil))
			paths = append(paths, report.Path)
		}
	}
	if len(refusals) == 0 {
		return true, nil
	}
	return false, refusal.AddCommonRemedy(explain.CombineFiles(refusals, "Nothing was pushed."), lockset.NewMoveRemedy(paths))
}
