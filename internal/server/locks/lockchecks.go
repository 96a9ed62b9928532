package locks

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
)

// A lock request is evaluated again after a conflict or a barrier. Then only the files that changed get a new check.
// A grant from the earlier view would commit if its read set were unchanged, whatever else has changed since.
// So a check that allowed a grant holds for as long as its part of that read set does.

// versionedCheck is the check of one path of a request. It is zero until the path has been checked.
type versionedCheck struct {
	chain.LockCheck
	// sequence is that of the view that was checked.
	sequence uint64
}

// getScopeVersion returns the newest version in the part of a grant's read set that all its checks depend on.
func (w *WorkingCopy) getScopeVersion() uint64 {
	refName := refname.GetBranchRef(w.branch)
	branchVersion := w.Keys.Branch(refName).GetVersion(w.Reader)
	if !w.registeredBase.IsZero() {
		branchVersion = max(branchVersion, w.Keys.Registration(refName, w.Request.Caller.Name).GetVersion(w.Reader))
	}
	return max(branchVersion, w.Keys.Scope(w.Scope).GetVersion(w.Reader),
		w.Keys.RetractEpoch(w.Scope).GetVersion(w.Reader), w.Keys.AttributesEpoch().GetVersion(w.Reader))
}

// isReusable reports whether earlier holds in the view of s, whose getScopeVersion is scopeVersion.
func isReusable(current *evaluation.Session, earlier *versionedCheck, scopeVersion uint64) bool {
	// A fast-forward of the branch or a new anchor, which are in no read set, can change these results.
	if !earlier.TipContainsHead || !earlier.BaseContainsHead || earlier.IsMergeable || earlier.CanBecomeMergeable {
		return false
	}
	lacksHead := func(sidecar chain.LockCheck) bool { return !sidecar.TipContainsHead || !sidecar.BaseContainsHead }
	id := current.GetFileID(earlier.File)
	if _, isSidecar := evaluation.GetOwnerID(id); isSidecar || slices.ContainsFunc(earlier.Sidecars, lacksHead) {
		return false
	}
	version := max(scopeVersion, id.Record().GetVersion(current.Reader), id.SidecarChange().GetVersion(current.Reader))
	if !earlier.IsUnmergeableOnTrunk {
		version = max(version, current.Keys.TrunkChange(id.Scope, id.Key).GetVersion(current.Reader))
	}
	return version <= earlier.sequence
}

// lockChecks has the checks of the paths of one request, and outlives its evaluations.
type lockChecks struct {
	paths  []string
	checks []versionedCheck
	// scopeVersion is that of the current evaluation, unless it is the first.
	scopeVersion uint64
}

func newLockChecks(paths []string) *lockChecks {
	return &lockChecks{paths: paths, checks: make([]versionedCheck, len(paths))}
}

// updateCheck returns the check of the path at index in the view of origin. An evaluation begins with index 0.
func (c *lockChecks) updateCheck(origin *WorkingCopy, index int) (_ *chain.LockCheck, err error) {
	known := &c.checks[index]
	if index == 0 && known.sequence != 0 {
		c.scopeVersion = origin.getScopeVersion()
	}
	if known.sequence == 0 || !isReusable(origin.Session, known, c.scopeVersion) {
		if known.LockCheck, err = origin.checkFile(c.paths[index]); err != nil {
			known.LockCheck = chain.LockCheck{}
		}
		known.sequence = origin.View.GetSequence()
	}
	return &known.LockCheck, err
}
