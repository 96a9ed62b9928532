package checker

import (
	"fmt"
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

type operations = []*history.Operation

func newRetract(user, content string, options ...option) *history.Operation {
	return newOperation(history.KindRetract, user, history.File{Base: content}, options...)
}

// afterEdit returns a history in which alice has pushed v1 and released the file, followed by rest.
func afterEdit(rest ...*history.Operation) operations {
	return append(operations{newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1", withUnlock), newChainRead("", "", "v1")}, rest...)
}

func isLinearizable(sequence operations) bool {
	return findNonlinearizable(initialContent, groupByFile(newHistory(sequence...))[fileKey{api.DefaultScope, testPath}]) == ""
}

func TestModelAcceptsCorrectHistories(t *testing.T) {
	for name, sequence := range map[string]operations{
		"a lock passes on":           {newGrant("alice", "v0", "1"), newRelease("alice"), newGrant("bob", "v0", "2")},
		"the holder asks again":      {newGrant("alice", "v0", "1"), newGrant("alice", "v0", "1")},
		"a grant overlaps a release": {newGrant("alice", "v0", "1"), newGrant("bob", "v0", "2", withInterval(1, 3)), newRelease("alice", withInterval(2, 4))},
		"an unknown grant is lost":   {newGrant("alice", "v0", "", withUnknownOutcome), newGrant("bob", "v0", "2")},
		"an unknown grant lands late": {
			newGrant("alice", "v0", "", withUnknownOutcome), newList("", ""), newList("alice", "1"),
		},
		"an unreported lock is withdrawn": {
			newGrant("alice", "v0", "", withUnknownOutcome), newList("alice", "1"), newGrant("bob", "v0", "2"),
		},
		"a retry takes a new lock after a withdrawal": {
			newGrant("alice", "v0", "", withUnknownOutcome, withRequestID("x")), newList("alice", "1"),
			newGrant("alice", "v0", "", withUnknownOutcome, withRequestID("x")), newList("alice", "2"),
			newGrant("alice", "v0", "3", withRequestID("x")),
		},
		"a retry reports a grant that was since released": {
			newGrant("alice", "v0", "", withUnknownOutcome, withRequestID("x")), newList("alice", "1"), newRelease("admin"),
			newGrant("alice", "v0", "1", withRequestID("x")), newList("", ""),
		},
		"a request that was repeated after a release takes the lock": {
			newGrant("alice", "v0", "", withUnknownOutcome, withRequestID("x")), newGrant("alice", "v0", "1"), newRelease("alice"),
			newGrant("alice", "v0", "", withUnknownOutcome, withRequestID("x")), newList("alice", "2"),
		},
		"a late release spares a newer lock": {
			newGrant("alice", "v0", "1"), newRelease("alice"), newGrant("bob", "v0", "2"), newRelease("alice", withGoneLock), newList("bob", "2"),
		},
		"a stale list shows a released lock": {newGrant("alice", "v0", "1"), newRelease("alice"), newList("alice", "1", withStaleReply)},
		"a refusal names the head":           afterEdit(newLockRefusal(history.File{Base: "v0", Code: api.CodeBehind, MissingRevision: "r-v1"})),
		"a carry needs no lock":              afterEdit(newPush("bob", "v0", "v1", withRequestID("carry")), newGrant("bob", "v1", "2")),
		"a retract moves the head back":      afterEdit(newRetract("alice", "v1"), newGrant("bob", "v0", "2")),
		"an unknown push lands":              {newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1", withUnknownOutcome), newChainRead("alice", "1", "v1")},
	} {
		if !isLinearizable(sequence) {
			t.Errorf("refused the history in which %s", name)
		}
	}
}

func TestModelRefusesWrongHistories(t *testing.T) {
	held := func(missingRevision string) history.File {
		return history.File{Base: "v0", Code: api.CodeHeld, Owner: "alice", LockID: "1", MissingRevision: missingRevision}
	}
	for name, sequence := range map[string]operations{
		"a file has two holders":              {newGrant("alice", "v0", "1"), newGrant("bob", "v0", "2")},
		"the holder gets another lock":        {newGrant("alice", "v0", "1"), newGrant("alice", "v0", "2")},
		"a grant is lost":                     {newGrant("alice", "v0", "1"), newRelease("alice", withGoneLock)},
		"a list lacks a grant":                {newGrant("alice", "v0", "1"), newList("", "")},
		"a released lock returns":             {newGrant("alice", "v0", "1"), newRelease("alice"), newList("alice", "1")},
		"a lock id is reused":                 {newGrant("alice", "v0", "1"), newRelease("alice"), newGrant("bob", "v0", "1")},
		"a refusal names a released lock":     {newGrant("alice", "v0", "1"), newRelease("alice"), newLockRefusal(held(""))},
		"a refused request takes effect":      {newGrant("alice", "v0", "", withUnknownOutcome, withCode(api.CodeNoQuorum)), newList("alice", "1")},
		"a late release takes a newer lock":   {newGrant("alice", "v0", "1"), newRelease("alice"), newGrant("bob", "v0", "2"), newRelease("alice")},
		"a held file is refused as queued":    {newGrant("alice", "v0", "1"), newLockRefusal(history.File{Base: "v0", Code: api.CodeQueued})},
		"an unknown grant takes effect twice": {newGrant("alice", "v0", "", withUnknownOutcome), newList("alice", "1"), newRelease("admin"), newList("alice", "2")},
		"a request id takes effect twice":     {newGrant("alice", "v0", "1", withRequestID("x")), newRelease("alice"), newGrant("alice", "v0", "2", withRequestID("x"))},
		"a request from before a release takes the lock": {
			newGrant("alice", "v0", "", withUnknownOutcome), newGrant("alice", "v0", "1"), newRelease("alice"), newList("alice", "2"),
		},
		"a request from before a cancellation takes the lock": {
			newGrant("alice", "v0", "", withUnknownOutcome), newList("", ""),
			newOperation(history.KindCancel, "alice", history.File{}), newList("alice", "1"),
		},
		"a lock is withdrawn after its user listed it": {
			newGrant("alice", "v0", "", withUnknownOutcome), newList("alice", "1"), newList("alice", "1", withUser("alice")),
			newList("", ""),
		},
		"a lock is withdrawn after its user requested it again": {
			newGrant("alice", "v0", "", withUnknownOutcome), newList("alice", "1"), newGrant("alice", "v0", "1"), newList("", ""),
		},
		"a lock is withdrawn after a retry reported it": {
			newGrant("alice", "v0", "", withUnknownOutcome, withRequestID("x")), newList("alice", "1"),
			newGrant("alice", "v0", "1", withRequestID("x")), newList("", ""),
		},
		"a lock is withdrawn after an edit": {
			newGrant("alice", "v0", "", withUnknownOutcome), newList("alice", "1"), newPush("alice", "v0", "v1"), newList("", ""),
		},
		"a copy of a holder's request takes the lock": {
			newGrant("alice", "v0", "1"), newGrant("alice", "v0", "1", withRequestID("x")), newRelease("alice"),
			newGrant("alice", "v0", "2", withRequestID("x")),
		},
		"a branch that is behind gets a lock":   afterEdit(newGrant("bob", "v0", "2")),
		"a current branch is refused":           afterEdit(newLockRefusal(history.File{Base: "v1", Code: api.CodeBehind, MissingRevision: "r-v1"})),
		"a refusal names no revision":           afterEdit(newLockRefusal(history.File{Base: "v0", Code: api.CodeBehind})),
		"a refusal names another revision":      afterEdit(newLockRefusal(history.File{Base: "v0", Code: api.CodeBehind, MissingRevision: "other"})),
		"a held refusal omits the revision":     {newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1"), newLockRefusal(held(""))},
		"an edit needs no lock":                 {newPush("alice", "v0", "v1")},
		"another user's lock allows an edit":    {newGrant("alice", "v0", "1"), newPush("bob", "v0", "v1")},
		"an edit is not on the head":            {newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1"), newPush("alice", "v0", "v2")},
		"a valid edit is refused":               {newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1", withCode(api.CodeNoLock))},
		"an acknowledged edit is lost":          afterEdit(newChainRead("", "")),
		"edits are reordered":                   {newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1"), newPush("alice", "v1", "v2"), newChainRead("alice", "1", "v2", "v1")},
		"a push with unlock keeps the lock":     afterEdit(newList("alice", "1")),
		"a retract ignores another user's lock": afterEdit(newGrant("bob", "v1", "2"), newRetract("alice", "v1")),
	} {
		if isLinearizable(sequence) {
			t.Errorf("accepted the history in which %s", name)
		}
	}
}

// A search over the subsets of the unknown outcomes would exceed searchTimeout.
func TestManyUnknownOutcomesDoNotHideAViolation(t *testing.T) {
	var sequence operations
	for index := range 200 {
		sequence = append(sequence, newGrant(fmt.Sprint("user", index), "v0", "", withUnknownOutcome, withRequestID(fmt.Sprint(index))))
	}
	sequence = append(sequence, newGrant("alice", "v0", "1"), newRelease("alice"), newList("user7", "2", withUser("user7")))
	requireViolations(t, newHistory(sequence...))
	requireViolations(t, newHistory(append(sequence, newGrant("bob", "v0", "3"))...), RuleLinearizable)
}

func TestLockThatItsUserWasNotToldOfMustNotRemain(t *testing.T) {
	newSingleAttempt := func(isUnanswered bool, last *history.Operation) *history.History {
		grant := newGrant("alice", "v0", "", withUnknownOutcome)
		grant.IsUnanswered = isUnanswered
		sequence := operations{grant, newChainRead("alice", "1"), last}
		for _, operation := range sequence {
			operation.Files[0].Path = history.SingleAttemptDirectory + "0.bin"
		}
		return newHistory(sequence...)
	}
	requireViolations(t, newSingleAttempt(false, newChainRead("", "")))
	requireViolations(t, newSingleAttempt(false, newChainRead("alice", "1")), RuleNoUnreportedLock)
	requireViolations(t, newSingleAttempt(true, newChainRead("alice", "1")))
}

func TestScopesHaveSeparateLocks(t *testing.T) {
	other := newGrant("bob", "v0", "2")
	other.Scope = "release"
	requireViolations(t, newHistory(newGrant("alice", "v0", "1"), other))
}

func TestPartOfABatchIsAViolation(t *testing.T) {
	list := newList("", "", withStaleReply)
	list.Files = []history.File{{Path: "g0000/set-0.bin", Owner: "alice", LockID: "1"}, {Path: "g0000/set-1.bin"}}
	requireViolations(t, newHistory(list), RuleBatchAtomic)
}

func TestUndocumentedRefusalIsAViolation(t *testing.T) {
	for _, code := range []api.Code{api.CodeInternal, api.CodeUnknownBranch, api.CodeUnauthenticated} {
		requireViolations(t, newHistory(newGrant("alice", "v0", "", withUnknownOutcome, withCode(code))), RuleDocumentedCode)
	}
}
