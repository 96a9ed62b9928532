package chain

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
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
	Violations []Violation
	// Unchosen has the violations that a submit of the last commit would get without Push.Land. Violations has none of them.
	Unchosen []Violation
	// Groups are the sets of paths that the drafts change together: the ends of moves, and sidecars.
	Groups [][]string
}

// FilePreview is the answer for one key. Only IsMergeable is set for a mergeable file.
type FilePreview struct {
	IsMergeable bool
	Head        Link
	// Positions is in the order of PreviewQuery.Commits.
	Positions []Position
}

// Preview checks a push of each commit in turn, with the code that checks real pushes.
// Clients thus need no copy of the rule to judge their unpushed commits.
func (r Rules) Preview(query PreviewQuery) (Preview, error) {
	e, err := r.newDraftEvaluation(query.Unpushed)
	if err != nil {
		return Preview{}, err
	}
	e.push.Overwrite = query.Overwrite
	for _, commit := range query.Commits {
		if err := e.checkPushOf(commit); err != nil {
			return Preview{}, err
		}
	}
	preview := Preview{Files: make([]FilePreview, len(query.Keys)), Violations: e.violations}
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
	*evaluation
	history *draftHistory
	// drafts are those that no scope has accepted.
	drafts []Draft
	scope  Scope
	branch string
	// tip is the branch's tip after the pushes so far.
	tip oid.ID
}

// newDraftEvaluation omits the accepted drafts. A clone takes an accepted commit for unpushed
// once no branch has it, and its retracted content would then pass for a new edit.
func (r Rules) newDraftEvaluation(unpushed Unpushed) (*draftEvaluation, error) {
	scope, err := r.getExistingScope(unpushed.Scope)
	if err != nil {
		return nil, err
	}
	stored := newEvaluation(r, Push{})
	drafts, err := selectMatches(unpushed.Drafts, func(draft Draft) (bool, error) {
		isAccepted, err := stored.isAccepted(draft.ID)
		return !isAccepted, err
	})
	history := newDraftHistory(r.History, drafts)
	r.History = history
	return &draftEvaluation{
		evaluation: newEvaluation(r, Push{Pusher: unpushed.User}), history: history, drafts: drafts,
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
	branch := &BranchPlan{Branch: e.branch, Scope: e.scope.Name, NewTip: commit}
	if !isFastForward {
		return e.checkUpdate(branch, e.scope, oid.Zero)
	}
	branch.OldTip, branch.IsTrunk, e.tip = e.tip, e.branch == e.scope.Trunk, commit
	return e.checkUpdate(branch, e.scope, branch.OldTip)
}

// previewLanding lists the unchosen links of a submit of commit. The trunk may have moved since the
// commit's base, so the candidates are the files that differ from a merge base.
func (e *draftEvaluation) previewLanding(commit oid.ID) ([]Violation, error) {
	if e.branch != e.scope.Trunk || commit.IsZero() {
		return nil, nil
	}
	bases, err := e.History.FindMergeBases(commit, e.scope.TrunkTip)
	if err != nil || len(bases) == 0 {
		return nil, err
	}
	err = e.History.Diff(bases[0], commit, func(change Change) error {
		e.landingCandidates.add(filekey.FromPath(change.Path))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return e.listUnchosenLinks(e.scope, commit)
}

func (e *draftEvaluation) previewFile(key filekey.Key, commits []oid.ID) (FilePreview, error) {
	stored, versions, err := e.traceVersions(key, commits...)
	if err != nil {
		return FilePreview{}, err
	}
	isUnmergeable, err := stored.hasUnmergeableVersion(versions)
	if err != nil || !isUnmergeable {
		return FilePreview{IsMergeable: true}, err
	}
	preview := FilePreview{Head: stored.record.Head}
	for _, version := range versions {
		preview.Positions = append(preview.Positions, version.position)
	}
	return preview, nil
}
