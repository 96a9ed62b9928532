package repo

import (
	"slices"

	"causal.example/causal/internal/chain"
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
func (w *workingCopy) getScopeVersion() uint64 {
	refName := getBranchRef(w.branch)
	branchVersion := w.keys.Branch(refName).GetVersion(w.reader)
	if !w.registeredBase.IsZero() {
		branchVersion = max(branchVersion, w.keys.Registration(refName, w.request.Caller.Name).GetVersion(w.reader))
	}
	return max(branchVersion, w.keys.Scope(w.scope).GetVersion(w.reader),
		w.keys.RetractEpoch(w.scope).GetVersion(w.reader), w.keys.AttributesEpoch().GetVersion(w.reader))
}

// isReusable reports whether earlier holds in the view of s, whose getScopeVersion is scopeVersion.
func (s *session) isReusable(earlier *versionedCheck, scopeVersion uint64) bool {
	// A fast-forward of the branch or a new anchor, which are in no read set, can change these results.
	if !earlier.TipContainsHead || !earlier.BaseContainsHead || earlier.IsMergeable || earlier.CanBecomeMergeable {
		return false
	}
	lacksHead := func(sidecar chain.LockCheck) bool { return !sidecar.TipContainsHead || !sidecar.BaseContainsHead }
	id := s.getFileID(earlier.File)
	if _, isSidecar := getOwnerID(id); isSidecar || slices.ContainsFunc(earlier.Sidecars, lacksHead) {
		return false
	}
	version := max(scopeVersion, id.Record().GetVersion(s.reader), id.SidecarChange().GetVersion(s.reader))
	if !earlier.IsUnmergeableOnTrunk {
		version = max(version, s.keys.TrunkChange(id.Scope, id.Key).GetVersion(s.reader))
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
func (c *lockChecks) updateCheck(origin *workingCopy, index int) (_ *chain.LockCheck, err error) {
	known := &c.checks[index]
	if index == 0 && known.sequence != 0 {
		c.scopeVersion = origin.getScopeVersion()
	}
	if known.sequence == 0 || !origin.isReusable(known, c.scopeVersion) {
		if known.LockCheck, err = origin.checkFile(c.paths[index]); err != nil {
			known.LockCheck = chain.LockCheck{}
		}
		known.sequence = origin.view.GetSequence()
	}
	return &known.LockCheck, err
}
