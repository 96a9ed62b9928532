package repo

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// storedTip is a tip of a trunk whose objects this replica has, and the state in which it was the tip.
type storedTip struct {
	tip             oid.ID
	epoch, sequence uint64
}

type scopeID struct{ repository, scope string }

// lockLedger is the chain.Ledger of lock checks. Unlike ledger, it does not wait for the objects of the trunk's tip.
//
// The newest tip's pack is stored after all earlier ones in the log, or pulled from a peer, so waiting for it
// would delay every lock behind other users' pushes. A check reads only its own file from the trunk, and an
// earlier tip serves as well if the trunk cannot have changed that file since.
type lockLedger struct {
	ledger
	// scope is the working copy's, and its TrunkTip is chosen for the file that is being checked.
	scope chain.Scope
	// currentTip is the trunk's tip. earlier is zero unless that lacks objects and an earlier tip may stand for it.
	currentTip oid.ID
	earlier    storedTip
}

// openLockLedger returns nil if the scope does not exist. hasObject is that of the Git store.
func (s *session) openLockLedger(scopeName string, hasObject func(oid.ID) bool) *lockLedger {
	scope, exists := s.keys.Scope(scopeName).Get(s.reader)
	if !exists {
		return nil
	}
	opened := &lockLedger{ledger: ledger{session: s}}
	opened.scope = opened.convertScope(scope)
	opened.currentTip = opened.scope.TrunkTip

	id := scopeID{s.request.Repository, scopeName}
	value, _ := s.storedTips.Load(id)
	known, _ := value.(storedTip)
	current := storedTip{s.getTrunkTip(s.view, scope), s.view.GetEpoch(), s.view.GetSequence()}
	switch {
	case current.tip != opened.currentTip: // This transaction moves the trunk.
	case hasObject(current.tip):
		if known.tip != current.tip || known.epoch != current.epoch {
			s.storedTips.Store(id, current)
		}
	case known.epoch == current.epoch && known.sequence <= current.sequence && hasObject(known.tip):
		// These change with the attributes, and with each import, deletion or forced update of the trunk.
		lastChange := max(s.keys.AttributesEpoch().GetVersion(s.view), s.keys.Scope(scopeName).GetVersion(s.view),
			s.keys.Branch(scope.Trunk).GetVersion(s.view), s.keys.TrunkLanding(scopeName).GetVersion(s.view))
		if lastChange <= known.sequence {
			opened.earlier = known
		}
	}
	return opened
}

// selectFile chooses the trunk's tip for the check of one file. An ordinary
// update of the trunk changes a file only with a link or with a TrunkChange marker.
func (l *lockLedger) selectFile(path string) {
	l.scope.TrunkTip = l.currentTip
	if l.earlier.tip.IsZero() {
		return
	}
	key := filekey.FromPath(path)
	file, _ := state.FileID{Repository: l.request.Repository, Scope: l.scope.Name, Key: key}.Record().Get(l.reader)
	if file.LinkCount <= 1 && l.keys.TrunkChange(l.scope.Name, key).GetVersion(l.reader) <= l.earlier.sequence {
		l.scope.TrunkTip = l.earlier.tip
	}
}

func (l *lockLedger) GetScope(name string) (chain.Scope, bool, error) {
	if name == l.scope.Name {
		return l.scope, true, nil
	}
	return l.ledger.GetScope(name)
}
