package access

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A path rule compares a branch's old and new tips, so it holds for every way in which a file can change:
// an edit, a delete, each half of a move, a carry, a merge or a forced update.

// checkChanges decides each file that update changes on a branch of the scope scopeName.
func (c *PushCheck) checkChanges(update *refUpdate, scopeName string) error {
	if !c.policy.LimitsPaths(c.user, update.Ref) {
		return nil
	}
	scopeTrunk, err := c.findTrunk(scopeName)
	if err != nil {
		return err
	}
	defaultTrunk, err := c.findTrunk(chain.DefaultScope)
	if err != nil {
		return err
	}
	check := changeCheck{PushCheck: c, update: update, scopeTrunk: scopeTrunk, defaultTrunk: defaultTrunk}
	if !pushcheck.IsRescueBranch(state.GetBranchName(scopeTrunk.ref)) {
		check.sourceRef = scopeTrunk.ref
	}
	switch {
	case update.Old.IsZero():
		err = check.checkCreation()
	case update.Ref == scopeTrunk.ref:
		err = c.visitChanges(update.Old, update.New, func(path string) error { return check.decideChange(path, policy.Request{}) })
	default:
		err = check.checkSideBranch()
	}
	if err != nil || scopeTrunk == defaultTrunk {
		return err
	}
	return check.checkMergeOfDefaultTrunk()
}

// changeCheck decides the files of one update.
type changeCheck struct {
	*PushCheck
	update                   *refUpdate
	scopeTrunk, defaultTrunk trunk
	// sourceRef is the ref of scopeTrunk, or empty if no rule has decided its tip.
	sourceRef string
}

// decideChange decides path with the exemptions of request.
func (c changeCheck) decideChange(path string, request policy.Request) error {
	request.Action, request.Path = policy.ActionChange, path
	return c.decide(c.update, request)
}

// isDenied selects the paths that need a decision, so a merge of a large trunk takes no memory for its other files.
func (c changeCheck) isDenied(path string) bool {
	return c.policy.Decide(c.completeRequest(c.update, policy.Request{Action: policy.ActionChange, Path: path})) != nil
}

func (c changeCheck) checkCreation() error {
	if err := c.checkFork(c.scopeTrunk, ""); err != nil || c.scopeTrunk == c.defaultTrunk {
		return err
	}
	// Any writer can create a scope, so the changes of its trunk are exempt only from the rules that have decided them there.
	return c.checkFork(c.defaultTrunk, c.sourceRef)
}

// checkFork decides the versions of a new branch that it does not have from a tip of source.
func (c changeCheck) checkFork(source trunk, sourceRef string) error {
	branch, err := c.findLineage(c.update.New, source.tip)
	if err != nil {
		return err
	}
	err = c.visitOwnChanges(branch, c.isDenied, func(path string) error { return c.decideChange(path, policy.Request{SourceRef: sourceRef}) })
	if err != nil {
		return err
	}
	undecided, err := c.listUndecidedVersions(branch, source, c.defaultTrunk, c.isDenied)
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(undecided)) {
		if err := c.decideChange(path, policy.Request{SourceRef: sourceRef, DiscardedRef: source.ref}); err != nil {
			return adviseTrunkMerge(err, source)
		}
	}
	return nil
}

// checkSideBranch decides an update of an existing branch that is no trunk.
func (c changeCheck) checkSideBranch() error {
	before, beforeError := c.findLineage(c.update.Old, c.scopeTrunk.tip)
	after, err := c.findLineage(c.update.New, c.scopeTrunk.tip)
	if err := cmp.Or(beforeError, err); err != nil {
		return err
	}
	isOwnAfter, err := c.listOwnChanges(after)
	if err != nil {
		return err
	}
	if err := c.checkDiscards(before, after, isOwnAfter, c.sourceRef); err != nil {
		return err
	}
	var changedPaths []string
	err = c.visitChanges(c.update.Old, c.update.New, func(path string) error {
		if c.isDenied(path) {
			changedPaths = append(changedPaths, path)
		}
		return nil
	})
	if err != nil || len(changedPaths) == 0 {
		return err
	}
	isOwnBefore, err := c.listOwnChanges(before)
	if err != nil {
		return err
	}
	isAdvancing, err := c.containsAll(after.tip, before.bases...)
	if err != nil {
		return err
	}
	undecided, err := c.listUndecidedVersions(after, c.scopeTrunk, c.defaultTrunk, c.isDenied)
	if err != nil {
		return err
	}
	for _, path := range changedPaths {
		switch {
		case isOwnBefore[path] || isOwnAfter[path]:
			err = c.decideChange(path, policy.Request{})
		case !isAdvancing || undecided[path]:
			err = adviseTrunkMerge(c.decideChange(path, policy.Request{}), c.scopeTrunk)
		default: // The branch exchanges one version of the trunk for a later one.
			err = c.decideChange(path, policy.Request{SourceRef: c.sourceRef})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMergeOfDefaultTrunk applies checkDiscards to a branch of another scope, since any writer can create one and it can land
// on the default trunk too. A merge that the branch has from its own trunk was decided there.
func (c changeCheck) checkMergeOfDefaultTrunk() error {
	trunkBranch, err := c.findLineage(c.update.New, c.scopeTrunk.tip)
	if err != nil {
		return err
	}
	after, err := c.findLineage(c.update.New, c.defaultTrunk.tip)
	if err != nil {
		return err
	}
	for _, base := range trunkBranch.bases {
		if isFromTrunk, err := c.containsAll(base, after.bases...); isFromTrunk && c.sourceRef != "" || err != nil {
			return err
		}
	}
	// A new branch counts as an update from where it left its trunk. Without a fork, checkCreation has decided all its files.
	oldTip := cmp.Or(c.update.Old, cmp.Or(trunkBranch.bases...))
	if oldTip.IsZero() {
		return nil
	}
	before, err := c.findLineage(oldTip, c.defaultTrunk.tip)
	if err != nil || slices.Equal(before.bases, after.bases) {
		return err
	}
	isOwnAfter, err := c.listOwnChanges(after)
	if err != nil {
		return err
	}
	return c.checkDiscards(before, after, isOwnAfter, c.defaultTrunk.ref)
}

// checkDiscards decides each file of isOwnAfter whose new version on trunkRef the update merges without taking it. Landing the
// branch would then revert that version without a conflict.
func (c changeCheck) checkDiscards(before, after lineage, isOwnAfter map[string]bool, trunkRef string) error {
	for _, path := range slices.Sorted(maps.Keys(isOwnAfter)) {
		isMerged, err := c.hasNewBaseVersion(before, after, path)
		if err == nil && !isMerged {
			isMerged, err = c.hasMergedVersion(before, path)
		}
		if err == nil && isMerged {
			err = c.decideChange(path, policy.Request{DiscardedRef: trunkRef})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c changeCheck) listOwnChanges(branch lineage) (map[string]bool, error) {
	isOwn := map[string]bool{}
	return isOwn, c.visitOwnChanges(branch, c.isDenied, func(path string) error {
		isOwn[path] = true
		return nil
	})
}

// adviseTrunkMerge adds the cure to a refusal of a version that the pusher has not written. It returns any other err unchanged.
func adviseTrunkMerge(err error, source trunk) error {
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		description := "The branch would go back to an older version of that file, or take one that was never at the tip of " +
			explain.FormatName(state.GetBranchName(source.ref)) + ". Merge that tip, and push again"
		advice.Append(refusal, advice.NewRemedy(description, advice.Run("git pull --no-rebase --no-edit origin", source.ref)))
	}
	return err
}

// findTrunk returns the trunk of the scope scopeName. For a scope that the push creates, it returns that of the default scope.
func (c *PushCheck) findTrunk(scopeName string) (trunk, error) {
	for _, name := range []string{scopeName, chain.DefaultScope} {
		if scope, exists, err := c.ledger.GetScope(name); exists || err != nil {
			return trunk{ref: refname.GetBranchRef(scope.Trunk), tip: scope.TrunkTip}, err
		}
	}
	return trunk{}, nil
}

// visitChanges includes submodules and changes of mode, which History.Diff omits.
func (c *PushCheck) visitChanges(oldCommit, newCommit oid.ID, visit func(path string) error) error {
	if err := c.objects.EnsureObjects(oldCommit); err != nil {
		return err
	}
	return c.objects.Git.DiffCommits(c.objects.Context, oldCommit, newCommit, func(change gitstore.Change) error { return visit(change.Path) })
}
