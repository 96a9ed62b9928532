package checker

import (
	"testing"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// newPoll polls the queue of a free file.
func newPoll(user string, waitersAhead int, options ...option) *history.Operation {
	poll := newOperation(history.KindQueue, user, history.File{}, options...)
	poll.IsTurn, poll.WaitersAhead = waitersAhead == 0, waitersAhead
	return poll
}

func newLeave(options ...option) *history.Operation {
	return newOperation(history.KindLeave, "alice", history.File{}, options...)
}

func newQueuedRefusal(options ...option) *history.Operation {
	return newOperation(history.KindLock, "bob", history.File{Base: "v0", Code: api.CodeQueued}, append(options, withCode(api.CodeQueued))...)
}

// newRefusedWait is Bob's poll of another file, which is refused for a cycle of holders.
func newRefusedWait() *history.Operation {
	poll := newPoll("bob", 1, withCode(api.CodeConflict))
	poll.Files[0].Path = "other-" + testPath
	return poll
}

func TestQueueAllowsFairHistories(t *testing.T) {
	for name, sequence := range map[string]operations{
		"waiters are served in order": {
			newPoll("alice", 0), newPoll("bob", 1), newQueuedRefusal(), newGrant("alice", "v0", "1"), newRelease("alice"), newPoll("bob", 0), newGrant("bob", "v0", "2"),
		},
		"concurrent polls join in any order": {newPoll("alice", 1, withInterval(1, 3)), newPoll("bob", 0, withInterval(2, 4)), newGrant("bob", "v0", "1", withInterval(5, 6))},
		"a waiter leaves":                    {newPoll("alice", 0), newLeave(), newGrant("bob", "v0", "1")},
		"an entry lapses":                    {newPoll("alice", 0), newGrant("bob", "v0", "1", withInterval(13, 14))},
		"a late renewal joins at the back": {
			newPoll("alice", 0), newPoll("bob", 1, withInterval(2, 6)), newPoll("alice", 1, withInterval(7, 14)), newGrant("bob", "v0", "1", withInterval(14.1, 14.2)),
		},
		"an abandoned poll removes the entry late": {newPoll("alice", 0, withUnknownOutcome), newPoll("alice", 0), newGrant("bob", "v0", "1")},
		"an unknown poll joins late":               {newPoll("alice", 0, withUnknownOutcome), newLeave(), newQueuedRefusal(withInterval(60, 61))},
		"the holder repeats the request":           {newGrant("bob", "v0", "1"), newPoll("alice", 1), newGrant("bob", "v0", "1")},
		"a holder closes a cycle":                  {newGrant("bob", "v0", "1"), newPoll("alice", 1), newRefusedWait()},
		"a replayed grant keeps a newer entry": {
			newGrant("alice", "v0", "1", withRequestID("x")), newRelease("alice"), newPoll("alice", 0), newGrant("alice", "v0", "1", withRequestID("x")), newQueuedRefusal(),
		},
	} {
		t.Run(name, func(t *testing.T) { requireViolations(t, newHistory(sequence...)) })
	}
}

func TestQueueRefusesUnfairHistories(t *testing.T) {
	for name, test := range map[string]struct {
		sequence operations
		expected Rule
	}{
		"an outsider gets a reserved file": {operations{newPoll("alice", 0), newGrant("bob", "v0", "1")}, RuleQueueOrder},
		"the second waiter gets the lock":  {operations{newPoll("alice", 0), newPoll("bob", 1), newGrant("bob", "v0", "1")}, RuleQueueOrder},
		"the second waiter gets the turn":  {operations{newPoll("alice", 0), newPoll("bob", 0)}, RuleQueueOrder},
		"a poll omits a waiter":            {operations{newPoll("alice", 0), newPoll("bob", 1), newPoll("carol", 1)}, RuleQueueOrder},
		"a refused leave takes effect":     {operations{newPoll("alice", 0), newLeave(withCode(api.CodeNoQuorum)), newGrant("bob", "v0", "1")}, RuleQueueOrder},
		"a renewed entry lapses": {
			operations{newPoll("alice", 0), newPoll("alice", 0, withInterval(6, 7)), newGrant("bob", "v0", "1", withInterval(13, 13.5))}, RuleQueueOrder,
		},
		"a cycle without a waiter":        {operations{newGrant("bob", "v0", "1"), newRefusedWait()}, RuleQueueCycle},
		"a cycle through a released lock": {operations{newGrant("bob", "v0", "1"), newPoll("alice", 1), newRelease("bob"), newRefusedWait()}, RuleQueueCycle},
		"nobody waits":                    {operations{newQueuedRefusal()}, RuleQueueReserves},
		"the only waiter is refused":      {operations{newPoll("bob", 0), newQueuedRefusal()}, RuleQueueReserves},
		"an entry outlasts its leave":     {operations{newPoll("alice", 0), newLeave(), newQueuedRefusal()}, RuleQueueReserves},
		"an entry outlasts its grant":     {operations{newPoll("alice", 0), newGrant("alice", "v0", "1"), newRelease("alice"), newQueuedRefusal()}, RuleQueueReserves},
		"an entry outlasts its lease":     {operations{newPoll("alice", 0), newQueuedRefusal(withInterval(17, 18))}, RuleQueueReserves},
	} {
		t.Run(name, func(t *testing.T) { requireViolations(t, newHistory(test.sequence...), test.expected) })
	}
}

func TestWrongClockExcusesUnfairnessOnlyWhileItLasts(t *testing.T) {
	for probeSeconds, expected := range map[float64][]Rule{0.2: nil, 30: {RuleQueueOrder, RuleQueueReserves}} {
		record := newHistory(newPoll("alice", 0), newGrant("bob", "v0", "1"), newRelease("bob"), newQueuedRefusal(withInterval(17, 18)))
		record.Probes = []*history.Probe{{Time: toTime(probeSeconds), Replica: "b", HasQuorum: true, ClockOffset: time.Hour}}
		requireViolations(t, record, expected...)
	}
}
