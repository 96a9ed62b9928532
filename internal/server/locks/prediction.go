package locks

import (
	"slices"
	"sync"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/storage/state"
)

// A request for one held file can be proposed as a grant that expects the holder's release. That saves a round trip if the
// release is in flight. Otherwise every replica stores and compares a command that conflicts, whereas all waiting requests
// share one barrier. So the number of such predictions in flight is limited. See journal/lock-request-cost.md.

// minDistantRoundTrip is the round trip to a voter from which a second one is worth a conflict for each user and file.
const minDistantRoundTrip = 5 * time.Millisecond

// predictionSlot admits one undecided prediction. Each user has one for each file, so a script that repeats a refused
// request adds one command per round trip to the log. If no voter is distant, all requests share the zero slot.
type predictionSlot struct {
	file state.FileID
	user string
}

// predictionSlots has the slots that this replica's requests occupy.
type predictionSlots struct {
	mutex      sync.Mutex
	isOccupied map[predictionSlot]bool
}

// releasePrediction is one request's use of predictionSlots. The request must call finish.
type releasePrediction struct {
	slots *predictionSlots
	// members are those of the replica's status when the request arrived.
	members []consensus.MemberStatus
	slot    predictionSlot
	hasSlot bool
}

func isDistantVoter(member consensus.MemberStatus) bool {
	return member.Role == consensus.RoleVoter && member.RoundTrip >= minDistantRoundTrip
}

// tryStart reports whether the request of user may expect a release of file. It is false for a nil p.
// An evaluation that needed objects from a peer calls it again.
func (p *releasePrediction) tryStart(file state.FileID, user string) bool {
	if p == nil || p.hasSlot {
		return p != nil
	}
	if slices.ContainsFunc(p.members, isDistantVoter) {
		p.slot = predictionSlot{file, user}
	}
	p.slots.mutex.Lock()
	defer p.slots.mutex.Unlock()
	if p.slots.isOccupied == nil {
		p.slots.isOccupied = map[predictionSlot]bool{}
	}
	p.hasSlot, p.slots.isOccupied[p.slot] = !p.slots.isOccupied[p.slot], true
	return p.hasSlot
}

func (p *releasePrediction) finish() {
	if p.hasSlot {
		p.slots.mutex.Lock()
		defer p.slots.mutex.Unlock()
		delete(p.slots.isOccupied, p.slot)
	}
}
