package evaluation

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// The objects of a trunk's tip arrive after the state names it: from the outbox, or from a peer after a large
// push. Nearly every request reads a file there, and must not wait for other users' packs. Each update of a
// trunk rewrites the TrunkChange marker of every file that it changes. So if a file's marker is no newer
// than an earlier tip, that tip has the same entries for the file as the current one.

// storedTip is a tip of a trunk whose objects this replica has.
type storedTip struct {
	tip oid.ID
	// version is that of the ref's record in the state's epoch.
	epoch, version uint64
}

// trunk is the trunk of a scope in a session's view.
type trunk struct {
	scope string
	// ref has the last tip of a deleted trunk.
	ref state.Ref
	// isStored is set once the session has found the objects of ref.Tip.
	isStored bool
}

func (s *Session) addTrunk(scope state.Scope) {
	if slices.ContainsFunc(s.trunks, func(known trunk) bool { return known.scope == scope.Name }) {
		return
	}
	ref, _ := s.Keys.Ref(scope.Trunk).Get(s.View)
	ref.Name, ref.Tip = scope.Trunk, cmp.Or(ref.Tip, scope.DeletedTip)
	s.trunks = append(s.trunks, trunk{scope: scope.Name, ref: ref})
}

// findStoredCommit returns a commit that this replica has, and whose entries for key equal those of commit.
func (h *History) findStoredCommit(commit oid.ID, key filekey.Key) (oid.ID, error) {
	index := slices.IndexFunc(h.trunks, func(known trunk) bool { return known.ref.Tip == commit })
	if index < 0 {
		return commit, h.EnsureObjects(commit)
	}
	current := &h.trunks[index]
	if !current.isStored && !h.Repository.HasObject(commit) {
		if earlier, isFound := h.findEquivalentTip(current, key); isFound && h.Repository.HasObject(earlier) {
			return earlier, nil
		}
	}
	return commit, h.ensureTrunk(current)
}

// findEquivalentTip returns the latest stored tip of current, unless the trunk may have changed key since.
func (s *Session) findEquivalentTip(current *trunk, key filekey.Key) (tip oid.ID, isFound bool) {
	stored, markedSince := s.getStoredTip(current), current.ref.MarkedSince
	isMarked := stored.epoch == s.View.GetEpoch() && markedSince != 0 && markedSince <= stored.version
	// A request with a newer view may have stored its tip, and markers of that view are not in this one.
	isEarlier := stored.version <= s.Keys.Ref(current.ref.Name).GetVersion(s.View)
	isUnchanged := s.Keys.TrunkChange(current.scope, key).GetVersion(s.View) <= stored.version
	return stored.tip, isMarked && isEarlier && isUnchanged
}

func (s *Session) getStoredTip(current *trunk) storedTip {
	value, _ := s.storedTips.Load(refname.BranchID{Repository: s.Request.Repository, RefName: current.ref.Name})
	stored, _ := value.(storedTip)
	return stored
}

// ensureTrunk waits for the objects of current, and records its tip as stored.
func (h *History) ensureTrunk(current *trunk) error {
	if current.isStored {
		return nil
	}
	if err := h.EnsureObjects(current.ref.Tip); err != nil {
		return err
	}
	current.isStored = true
	h.recordStoredTip(current)
	return nil
}

// EnsureTrunks is EnsureObjects for the tip of each trunk that the Session has read.
func (h *History) EnsureTrunks() error {
	for index := range h.trunks {
		if err := h.ensureTrunk(&h.trunks[index]); err != nil {
			return err
		}
	}
	return nil
}

// recordStoredTip may lose a race against a session with an older view. Any stored tip is correct.
func (s *Session) recordStoredTip(current *trunk) {
	next := storedTip{current.ref.Tip, s.View.GetEpoch(), s.Keys.Ref(current.ref.Name).GetVersion(s.View)}
	if stored := s.getStoredTip(current); stored.epoch != next.epoch || stored.version < next.version {
		s.storedTips.Store(refname.BranchID{Repository: s.Request.Repository, RefName: current.ref.Name}, next)
	}
}
