package locks

import (
	"cmp"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/lockcheck"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/storage/state"
)

// checkBaseScope refuses a working copy whose base revision belongs only to other scopes than w.scope.
// A lock there would not exclude the holder in the scope that the working copy is really on.
func (w *WorkingCopy) checkBaseScope() error {
	if namesake := scopes.FindDivergedNamesake(w.Session, w.branch, w.Scope); namesake != nil && w.registeredBase.IsZero() {
		if !w.IsCurrent() {
			return evaluation.ErrNeedsCurrentView
		}
		return explain.RefuseNamesake(*namesake, w.Scope)
	}
	if w.Base.IsZero() || w.Base == w.Tip && w.registeredBase.IsZero() {
		return nil
	}
	isInScope, err := pushcheck.IsBasedOnScope(w.Rules, w.Base, w.Scope)
	switch {
	case err != nil || isInScope:
		return err
	case !w.IsCurrent():
		return evaluation.ErrNeedsCurrentView
	}
	scope := api.Scope{Name: w.Scope, Trunk: scopes.FindBranchOfScope(w.Session, w.Scope)}
	return explain.RefuseForeignBase(w.branch, scope, w.Base.String(), w.registeredBase.IsZero(), w.branch+"-"+w.Request.Caller.Name)
}

// findBlockingSidecar returns the first sidecar of check that prevents its grant, or nil. A sidecar has a lock of its
// own only if it was granted while its owner was mergeable.
func (w *WorkingCopy) findBlockingSidecar(check *chain.LockCheck) *chain.LockCheck {
	for index := range check.Sidecars {
		sidecar := &check.Sidecars[index]
		holder := sidecar.Record.Holder
		if w.isBehind(*sidecar) || holder != "" && holder != w.Request.Caller.Name {
			return sidecar
		}
	}
	return nil
}

// WorkingCopy is the branch and base revision from which a user asks for locks.
type WorkingCopy struct {
	*evaluation.Session
	Rules   chain.Rules
	history *evaluation.History
	branch  string
	Scope   string
	Tip     oid.ID
	// Base is oid.Zero if the client did not supply it.
	Base oid.ID
	// mergedRevisions is api.LockRequest.MergedRevisions.
	mergedRevisions []oid.ID
	// registeredBase is state.Branch.Base.
	registeredBase oid.ID
	// movesLocks is api.LockRequest.Move.
	movesLocks bool
	prediction *releasePrediction
	late       lateCheck
}

// OpenWorkingCopy resolves the branch and the base revision that a request names. baseRevision may be empty.
func OpenWorkingCopy(current *evaluation.Session, branchName, baseRevision string) (*WorkingCopy, error) {
	refName := refname.GetBranchRef(branchName)
	branch, err := current.FindBranch(refName)
	if err != nil {
		return nil, err
	}
	rules, objects, err := current.OpenRules(nil)
	if err != nil {
		return nil, err
	}
	base, err := objects.ResolveBase(baseRevision)
	if err != nil {
		return nil, err
	}
	ref, _ := current.Keys.Ref(refName).Get(current.Reader)
	return &WorkingCopy{
		Session: current, Rules: rules, history: objects, branch: state.GetBranchName(refName), Scope: branch.Scope,
		Tip: cmp.Or(ref.Tip, base, branch.Base), Base: base, registeredBase: branch.Base,
	}, nil
}

// checkRegistration refuses a working copy whose unpushed branch only has the name of the registered one.
func (w *WorkingCopy) checkRegistration() error {
	if w.registeredBase.IsZero() {
		return nil
	}
	isMatch, err := pushcheck.MatchesRegistration(w.Rules, chain.Branch{Scope: w.Scope, Base: w.registeredBase}, w.Tip)
	if err == nil && !isMatch {
		return explain.RefuseUnknownBranch(w.branch)
	}
	return err
}

// resolveMergedRevisions sets mergedRevisions. A group has at most one other file per sidecar suffix.
func (w *WorkingCopy) resolveMergedRevisions(revisions []string) error {
	if limit := len(filekey.SidecarSuffixes); len(revisions) > limit {
		return api.Refusef(api.CodeTooLarge, "The request has %d merged_revisions; the limit is %d.", len(revisions), limit)
	}
	for _, revision := range revisions {
		commit, err := w.history.ResolveBase(revision)
		if err != nil {
			return err
		}
		if commit.IsZero() {
			return api.Refusef(api.CodeInvalid, "The request has an empty element in merged_revisions.")
		}
		w.mergedRevisions = append(w.mergedRevisions, commit)
	}
	return nil
}

// checkFile returns the check of the file that has the lock of input.CleanPath.
func (w *WorkingCopy) checkFile(cleanPath string) (chain.LockCheck, error) {
	return w.runCheck(lockcheck.CheckLock, cleanPath)
}

func (w *WorkingCopy) runCheck(checkQuery func(chain.Rules, chain.LockQuery) (chain.LockCheck, error), cleanPath string) (chain.LockCheck, error) {
	// Matching one path against .gitattributes can take long, and reads no object.
	if err := w.Context.Err(); err != nil {
		return chain.LockCheck{}, err
	}
	check, err := checkQuery(w.Rules, chain.LockQuery{Scope: w.Scope, Path: cleanPath, Tip: w.Tip, Base: w.Base, MergedRevisions: w.mergedRevisions})
	w.applyPrivateTip(&check)
	for index := range check.Sidecars {
		w.applyPrivateTip(&check.Sidecars[index])
	}
	return check, err
}

// applyPrivateTip lets a working copy at the tip of its private branch ask from that branch.
func (w *WorkingCopy) applyPrivateTip(check *chain.LockCheck) {
	if !check.TipContainsHead && check.BaseContainsHead && !w.Base.IsZero() {
		check.TipContainsHead = w.IsPrivateTip(w.Base, w.Scope)
	}
}

// isBehind reports whether the branch or the working copy lacks the head.
func (w *WorkingCopy) isBehind(check chain.LockCheck) bool {
	return !check.TipContainsHead || w.isBaseBehind(check)
}

// isBaseBehind reports whether the working copy lacks the head. Without a base
// revision it can only tell that the user's last contact preceded the edit. A user
// without any recorded contact may have cloned from a cut-off replica, so they count as behind.
func (w *WorkingCopy) isBaseBehind(check chain.LockCheck) bool {
	head := check.Record.Head
	if !w.Base.IsZero() || head.IsBase() || head.Author == w.Request.Caller.Name {
		return !check.BaseContainsHead
	}
	editSequence := w.GetFileID(check.File).Link(head.Index).GetVersion(w.Reader)
	contactSequence := w.Keys.LastContact(w.Request.Caller.Name).GetVersion(w.Reader)
	return contactSequence < editSequence
}

// renderHead says where a deleted file went only if the working copy lacks the
// delete, because that reads the delete's commit.
func (w *WorkingCopy) renderHead(check chain.LockCheck) (*api.Link, error) {
	head := state.Link{Link: check.Record.Head, Path: check.Record.Path}
	if check.HasRecord {
		file, _ := w.GetFileID(check.File).Record().Get(w.Reader)
		head.Path = file.Head.Path
	}
	if check.TipContainsHead && !w.isBaseBehind(check) {
		return head.Render(), nil
	}
	if !check.Record.HasMoves {
		return linkreport.RenderLink(w.Session, check.File, head)
	}
	return linkreport.RenderLinkFor(w.Session, cmp.Or(w.Base, w.Tip), check.File, head)
}
