package evaluation

import "causal.example/causal/internal/storage/state"

// Trunk is the trunk of a scope in a session's view.
type Trunk = trunk

var (
	RecordStoredTip   = (*Session).recordStoredTip
	FindEquivalentTip = (*Session).findEquivalentTip
)

// OpenTrunk returns the first trunk of a new session.
func (s *Session) OpenTrunk(scope state.Scope) *Trunk {
	s.addTrunk(scope)
	return &s.trunks[0]
}
