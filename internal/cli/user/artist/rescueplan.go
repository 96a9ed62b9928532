package artist

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

const squashSubject = "Keep the changes that were not rescued"

// rescuePlanner finds what a rescue must set aside. It rebuilds the branch, asks the server's push check,
// sets aside what that refuses, and repeats. Each round sets aside more, so the rounds end.
type rescuePlanner struct {
	session *Session
	scope   string
	// tip is the branch's tip on the server, or zero.
	tip oid.ID
	// isSelected limits which edits are set aside only because another user holds their lock.
	isSelected workcopy.Matcher
	// groups has, for each changed file, the files that must stay with it.
	groups map[filekey.Key][]string
	// isCreatedOrDeleted has an entry for each path that differs between the pushed base and HEAD.
	isCreatedOrDeleted map[string]bool

	// dropped are the files whose committed changes are set aside.
	dropped localFiles
	// isSquashed reports that the branch becomes one commit, because pushed commits bring in what is refused.
	isSquashed bool
}

// rebuiltBranch is the result of one round.
type rebuiltBranch struct {
	repair
	// integrated is repair.tip on top of the server's tip, or zero if the user must merge the two.
	integrated oid.ID
	// refusedPaths are the files that keep the result from landing.
	refusedPaths []string
	// hasDiscard reports a merge that needs the user's choice.
	hasDiscard bool
}

func (s *Session) newRescuePlanner(
	ctx context.Context, branch api.Branch, isSelected workcopy.Matcher,
) (_ *rescuePlanner, err error) {
	p := &rescuePlanner{
		session: s, scope: branch.Scope, isSelected: isSelected,
		groups: map[filekey.Key][]string{}, isCreatedOrDeleted: map[string]bool{}, dropped: localFiles{},
	}
	if branch.Name == s.workingCopy.Branch {
		p.tip, err = s.fetchBranch(ctx, branch)
		if err != nil {
			return nil, err
		}
	}
	differences, err := s.workingCopy.Diff(ctx, s.workingCopy.SharedBase, s.workingCopy.Head)
	if err != nil {
		return nil, err
	}
	for _, difference := range differences {
		p.isCreatedOrDeleted[difference.New.Path] = difference.Old.IsAbsent() || difference.New.IsAbsent()
	}
	preview, err := s.previewPush(ctx, p.scope, s.workingCopy.SharedBase, s.workingCopy.Head)
	for _, encoded := range preview.Groups {
		group := mapSlice(encoded, api.DecodePath)
		for _, path := range group {
			p.groups[filekey.FromPath(path)] = group
		}
	}
	return p, err
}

// dropFiles sets aside paths with their groups, and reports whether any is new.
func (p *rescuePlanner) dropFiles(paths []string) bool {
	oldCount := len(p.dropped)
	for _, path := range paths {
		key := filekey.FromPath(path)
		if _, isDropped := p.dropped[key]; isDropped {
			continue
		}
		p.dropped.add(path)
		for _, member := range p.groups[key] {
			p.dropped.add(member)
		}
	}
	p.dropped.addDirectorySidecars(p.isCreatedOrDeleted)
	return len(p.dropped) > oldCount
}

// rebuildUntilAccepted returns a branch that the server accepts once the user holds the free locks.
func (p *rescuePlanner) rebuildUntilAccepted(ctx context.Context) (rebuiltBranch, error) {
	for {
		rebuilt, err := p.rebuildBranch(ctx)
		switch {
		case err != nil || len(rebuilt.refusedPaths) == 0:
			return rebuilt, err
		case p.dropFiles(rebuilt.refusedPaths):
		case !p.isSquashed:
			p.isSquashed = true
		default:
			// The refusal names a file that is unchanged by now, so its cause is among the remaining changes.
			paths, err := p.session.workingCopy.ListDifferentPaths(ctx, p.session.workingCopy.SharedBase, rebuilt.tip)
			if err != nil || !p.dropFiles(paths) {
				return rebuilt, err
			}
		}
	}
}

func (p *rescuePlanner) rebuildBranch(ctx context.Context) (rebuilt rebuiltBranch, err error) {
	s := p.session
	if p.isSquashed {
		rebuilt.tip, err = p.squashBranch(ctx)
	} else {
		rebuilt.repair, err = s.repairBranch(ctx, mergeContext{scope: p.scope}, p.dropped.listPaths())
	}
	if conflict, isConflict := errors.AsType[*workcopy.ConflictError](err); isConflict {
		return rebuiltBranch{refusedPaths: conflict.Paths}, nil
	}
	if err != nil {
		return rebuilt, err
	}
	oldTip, newTip := s.workingCopy.SharedBase, rebuilt.tip
	if !p.tip.IsZero() {
		rebuilt.integrated, err = s.integrate(ctx, p.scope, rebuilt.tip, p.tip)
	}
	if conflict, isConflict := errors.AsType[*workcopy.ConflictError](err); isConflict {
		rebuilt.refusedPaths = conflict.StalePaths
	} else if err != nil {
		return rebuilt, err
	}
	if !rebuilt.integrated.IsZero() {
		oldTip, newTip = p.tip, rebuilt.integrated
	}
	preview, err := s.previewPush(ctx, p.scope, oldTip, newTip)
	isChoice := workcopy.MatchFiles(rebuilt.undecidedPaths)
	for _, refusal := range preview.Refusals {
		switch path := api.DecodePath(refusal.Path); {
		case isDiscard(refusal) && isChoice(path):
			rebuilt.hasDiscard = true
		case refusal.Code == api.CodeNoLock && !isDiscard(refusal):
		case refusal.Code != api.CodeHeld || refusal.MissingLink != nil || p.isSelected.Match(path):
			rebuilt.refusedPaths = append(rebuilt.refusedPaths, path)
		}
	}
	return rebuilt, err
}

// squashBranch returns one commit on the pushed base with the changes of HEAD that are not dropped, or that base.
func (p *rescuePlanner) squashBranch(ctx context.Context) (oid.ID, error) {
	workingCopy := p.session.workingCopy
	differences, err := workingCopy.Diff(ctx, workingCopy.SharedBase, workingCopy.Head)
	differences = slices.DeleteFunc(differences, func(difference workcopy.Difference) bool {
		return p.dropped[filekey.FromPath(difference.New.Path)].path != ""
	})
	if err != nil || len(differences) == 0 {
		return workingCopy.SharedBase, err
	}
	files := mapSlice(differences, func(difference workcopy.Difference) workcopy.File { return difference.New })
	return p.session.commitEntries(ctx, workingCopy.SharedBase, files, squashSubject)
}
