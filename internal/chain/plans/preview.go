package plans

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// Unpushed describes what a user's clone has and the server lacks.
type Unpushed struct {
	Scope, Branch, User string
	// OldTip is the accepted commit that a push of the drafts would fast-forward, or oid.Zero.
	OldTip oid.ID
	// Drafts have distinct ids, and each precedes the drafts that name it as a parent.
	Drafts []Draft
}

// PreviewQuery asks where commits are in the chains of files, and what their push would get.
type PreviewQuery struct {
	Unpushed
	Keys []filekey.Key
	// Commits are accepted commits, ids of Drafts, or oid.Zero for the empty tree.
	Commits []oid.ID
	// Overwrite is that of the push.
	Overwrite bool
	// ListsUnchosen requests Preview.Unchosen.
	ListsUnchosen bool
}

// Preview is the answer to a PreviewQuery.
type Preview struct {
	// Files is in the order of PreviewQuery.Keys.
	Files []FilePreview
	// Violations has the first reason to refuse each file, whether or not the query names it.
	Violations []chain.Violation
	// Unchosen has the violations that a submit of the last commit would get without Push.Land. Violations has none of them.
	Unchosen []chain.Violation
	// Groups are the sets of paths that the drafts change together: the ends of moves, and sidecars.
	Groups [][]string
}

// FilePreview is the answer for one key. Only IsMergeable is set for a mergeable file.
type FilePreview struct {
	IsMergeable bool
	Head        chain.Link
	// Positions is in the order of PreviewQuery.Commits.
	Positions []Position
}

// PreviewPush checks a push of each commit in turn, with the code that checks real pushes.
// Clients thus need no copy of the rule to judge their unpushed commits.
func PreviewPush(rules chain.Rules, query PreviewQuery) (Preview, error) {
	e, err := newDraftEvaluation(rules, query.Unpushed)
	if err != nil {
		return Preview{}, err
	}
	e.Push.Overwrite = query.Overwrite
	for _, commit := range query.Commits {
		if err := e.checkPushOf(commit); err != nil {
			return Preview{}, err
		}
	}
	preview := Preview{Files: make([]FilePreview, len(query.Keys)), Violations: e.Violations}
	for index, key := range query.Keys {
		preview.Files[index], err = e.previewFile(key, query.Commits)
		if err != nil {
			return Preview{}, err
		}
	}
	if query.ListsUnchosen && len(query.Commits) > 0 {
		if preview.Unchosen, err = e.previewLanding(query.Commits[len(query.Commits)-1]); err != nil {
			return Preview{}, err
		}
	}
	preview.Groups, err = e.listDraftGroups(query.Drafts)
	return preview, err
}

// draftEvaluation is an evaluation of pushes whose commits are drafts.
type draftEvaluation struct {
	*pushcheck.Evaluation
	history *draftHistory
	// drafts are those that no scope has accepted.
	drafts []Draft
	scope  chain.Scope
	branch string
	// tip is the branch's tip after the pushes so far.
	tip oid.ID
}

// newDraftEvaluation omits the accepted drafts. A clone takes an accepted commit for unpushed
// once no branch has it, and its retracted content would then pass for a new edit.
func newDraftEvaluation(rules chain.Rules, unpushed Unpushed) (*draftEvaluation, error) {
	scope, err := rules.GetExistingScope(unpushed.Scope)
	if err != nil {
		return nil, err
	}
	stored := overlay.New(rules)
	drafts, err := sets.SelectMatches(unpushed.Drafts, func(draft Draft) (bool, error) {
		isAccepted, err := stored.IsAccepted(draft.ID)
		return !isAccepted, err
	})
	history := newDraftHistory(rules.History, drafts)
	rules.History = history
	return &draftEvaluation{
		Evaluation: pushcheck.NewEvaluation(rules, chain.Push{Pusher: unpushed.User}), history: history, drafts: drafts,
		scope: scope, branch: unpushed.Branch, tip: unpushed.OldTip,
	}, err
}

// checkPushOf adds the links and violations of a push of commit. It skips a commit that has
// nothing to push: a draft without parents, or an accepted commit that is no fast-forward.
func (e *draftEvaluation) checkPushOf(commit oid.ID) (err error) {
	draft := e.history.drafts[commit]
	if commit.IsZero() || commit == e.tip || (draft != nil && len(draft.Parents) == 0) {
		return nil
	}
	isFastForward := false
	if !e.tip.IsZero() {
		isFastForward, err = e.History.IsAncestor(e.tip, commit)
	}
	if err != nil || (draft == nil && !isFastForward) {
		return err
	}
	branch := &chain.BranchPlan{Branch: e.branch, Scope: e.scope.Name, NewTip: commit}
	if !isFastForward {
		return e.CheckUpdate(branch, e.scope, oid.Zero)
	}
	branch.OldTip, branch.IsTrunk, e.tip = e.tip, e.branch == e.scope.Trunk, commit
	return e.CheckUpdate(branch, e.scope, branch.OldTip)
}

// previewLanding lists the unchosen links of a submit of commit. The trunk may have moved since the
// commit's base, so the candidates are the files that differ from a merge base.
func (e *draftEvaluation) previewLanding(commit oid.ID) ([]chain.Violation, error) {
	if e.branch != e.scope.Trunk || commit.IsZero() {
		return nil, nil
	}
	bases, err := e.History.FindMergeBases(commit, e.scope.TrunkTip)
	if err != nil || len(bases) == 0 {
		return nil, err
	}
	err = e.History.Diff(bases[0], commit, func(change chain.Change) error {
		e.LandingCandidates.Add(filekey.FromPath(change.Path))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return e.ListUnchosenLinks(e.scope, commit)
}

func (e *draftEvaluation) previewFile(key filekey.Key, commits []oid.ID) (FilePreview, error) {
	stored, versions, err := e.traceVersions(key, commits...)
	if err != nil {
		return FilePreview{}, err
	}
	isUnmergeable, err := hasUnmergeableVersion(stored, versions)
	if err != nil || !isUnmergeable {
		return FilePreview{IsMergeable: true}, err
	}
	preview := FilePreview{Head: stored.Record.Head}
	for _, version := range versions {
		preview.Positions = append(preview.Positions, version.position)
	}
	return preview, nil
}
