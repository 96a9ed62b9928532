package plans

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// MergeKind says what commit a MergeQuery plans.
type MergeKind string

// Kinds of a MergeQuery.
const (
	// KindMerge is a commit with the parents Ours and Theirs.
	KindMerge MergeKind = "merge"
	// KindSquash is a child of Ours with the content and positions of a merge.
	KindSquash MergeKind = "squash"
	// KindCherryPick is a child of Ours with the changes from Base to Theirs. Its locks are not planned.
	KindCherryPick MergeKind = "cherry_pick"
	// KindFile decides only ConflictKeys, each by itself, as Git's merge driver must.
	KindFile MergeKind = "file"
)

// MergeQuery asks for the unmergeable files of a merge. The planner never trusts Git's
// result for those: it can come from a line merge, or follow a rename to another path.
type MergeQuery struct {
	Unpushed
	Kind MergeKind
	// Base, Ours and Theirs are accepted commits or ids of Drafts. Base may be oid.Zero.
	Base, Ours, Theirs oid.ID
	// Result is the id of the last draft, which has Git's or the user's result. KindFile has none.
	Result oid.ID
	// ConflictKeys are the files that Git could not merge. ResolvedKeys are those that the user resolved in Result.
	ConflictKeys, ResolvedKeys []filekey.Key
	// OursKeys and TheirsKeys choose a side for each conflict that has one of them.
	OursKeys, TheirsKeys []filekey.Key
	// OmittedKeys keep the version of Ours, with the other files of their moves, even without a conflict.
	OmittedKeys []filekey.Key
	// LockBase is the base revision of the user's lock requests. SourceBranch has Theirs, or is empty.
	LockBase     oid.ID
	SourceBranch string
	// LockBranch is the branch whose tip must also have the heads for those requests, or is empty.
	LockBranch string
}

// MergePlan corrects the Result of a MergeQuery. Without Conflicts, and with Locks granted and none
// of them behind, the corrected commit passes the push check: the planner has run that check on it.
type MergePlan struct {
	// Files are the entries to replace, and the conflicts of Git's that the planner has decided.
	Files []PlannedFile
	// CarriedRevisions are the values of the commit's Causal-Carry trailers.
	CarriedRevisions []oid.ID
	Locks            []PlannedLock
	Conflicts        []MergeConflict
	// RenamedEdits are the mergeable paths whose edit Git has applied to another path. If Files
	// replaces that path, the edit is lost unless the caller reports a conflict.
	RenamedEdits []string
}

// PlannedFile gives Path the entry that it has at Commit, which may be none.
type PlannedFile struct {
	Path   string
	Commit oid.ID
}

// PlannedLock is a file whose result is an edit in the scope.
type PlannedLock struct {
	Path string
	// Branch and its Tip contain the head. They are set if LockBase or the tip of LockBranch lacks it.
	Branch string
	Tip    oid.ID
	// MergedRevisions is the value of LockQuery.MergedRevisions.
	MergedRevisions []oid.ID
	// IsOverwrite reports a chosen version that discards the head. IsBehind reports that neither side has the head.
	IsOverwrite, IsBehind bool
}

// MergeConflict is one file, or all files of a move, for which only one side can be kept.
type MergeConflict struct {
	Paths []string
	// IsStale reports an unpushed change that lacks the head. No choice helps, because its commit is refused.
	IsStale bool
}

// PlanMerge orders each file by its chain, completes the moves that this implies, and applies the user's
// choices. It then checks the result as a push. Each discard that the check finds becomes a conflict.
func PlanMerge(rules chain.Rules, query MergeQuery) (MergePlan, error) {
	planner, err := newMergePlanner(rules, query)
	if err != nil {
		return MergePlan{}, err
	}
	if err := planner.orderFiles(); err != nil {
		return MergePlan{}, err
	}
	if err := planner.takeForeignMovesWhole(); err != nil {
		return MergePlan{}, err
	}
	for {
		plan, err := planner.buildPlan()
		if err != nil || query.Kind == KindFile {
			return plan, err
		}
		isReopened, err := planner.reopenCheckedConflicts()
		if isReopened && err == nil {
			continue
		}
		if err != nil || query.Kind == KindCherryPick {
			return plan, err
		}
		isFinal, err := checkMergePlan(rules, planner, &plan)
		if err != nil || isFinal {
			return plan, err
		}
	}
}

// newUnlockedEvaluation has checked the pushes of both sides of query as if the user held every lock
// and allowed every overwrite. An unpushed edit that can land at all is then a link above the head.
func newUnlockedEvaluation(rules chain.Rules, query MergeQuery) (*draftEvaluation, error) {
	rules.Ledger = unlockedLedger{rules.Ledger, query.User}
	query.Branch = "" // The checks that only a trunk gets depend on the commits that follow.
	e, err := newDraftEvaluation(rules, query.Unpushed)
	if err != nil {
		return nil, err
	}
	e.IsImport, e.Push.Overwrite = true, true
	err = e.checkPushOf(query.Ours)
	if err == nil && e.history.drafts[query.Theirs] != nil {
		err = e.checkPushOf(query.Theirs)
	}
	return e, err
}

// unlockedLedger gives every lock to user.
type unlockedLedger struct {
	chain.Ledger
	user string
}

func (l unlockedLedger) GetRecord(file chain.FileID) (chain.Record, bool, error) {
	record, exists, err := l.Ledger.GetRecord(file)
	if record.Holder != "" {
		record.Holder = l.user
	}
	return record, exists, err
}

// checkMergePlan checks the planned commit, as a merge even for a squash, because only a merge shows
// discards. It adds the locks to plan, or else reopens the discarding files and reports false.
func checkMergePlan(rules chain.Rules, planner *mergePlanner, plan *MergePlan) (isFinal bool, err error) {
	query, err := planner.applyPlan(*plan)
	if err != nil {
		return false, err
	}
	e, err := newUnlockedEvaluation(rules, query)
	if err != nil {
		return false, err
	}
	e.ViolationSet, e.EditedFiles = chain.ViolationSet{}, sets.Ordered[chain.FileID]{}
	e.Push.Overwrite, e.tip = false, query.Ours
	if err := e.checkPushOf(query.Result); err != nil {
		return false, err
	}
	causes := map[filekey.Key]chain.Cause{}
	for _, violation := range e.Violations {
		if violation.Cause == chain.CauseDiscards || violation.Cause == chain.CauseBehind {
			key := filekey.FromPath(violation.Path)
			causes[key] = violation.Cause
			e.EditedFiles.Add(chain.FileID{Scope: query.Scope, Key: key})
		}
	}
	isFinal = true
	for _, id := range e.EditedFiles.Values {
		file := planner.files[id.Key]
		switch {
		case file == nil || file.isUndecided:
		case causes[id.Key] == chain.CauseDiscards && !file.isChosen:
			planner.reopenFile(file)
			isFinal = false
		case query.Kind != KindSquash || !file.target.HasSameContent(file.ours.at):
			lock, err := planner.planLock(file, causes[id.Key])
			if err != nil {
				return false, err
			}
			plan.Locks = append(plan.Locks, lock)
		}
	}
	return isFinal, nil
}

// applyPlan returns the query with a Result that has the files and trailers of plan.
func (p *mergePlanner) applyPlan(plan MergePlan) (MergeQuery, error) {
	query := p.query
	query.Drafts = slices.Clone(query.Drafts)
	result := &query.Drafts[len(query.Drafts)-1]
	result.CarriedRevisions = slices.Concat(result.CarriedRevisions, plan.CarriedRevisions)
	var replaced sets.Ordered[filekey.Key]
	var changes []chain.Entry
	for _, file := range plan.Files {
		key := filekey.FromPath(file.Path)
		at, err := p.ReadSnapshot(file.Commit, key)
		if err != nil {
			return query, err
		}
		replaced.Add(key)
		changes = append(append(changes, chain.Entry{Path: file.Path}), at.Entries...)
	}
	for _, change := range result.Changes {
		if !replaced.Contains(filekey.FromPath(change.Path)) {
			changes = append(changes, change)
		}
	}
	result.Changes = changes
	return query, nil
}
