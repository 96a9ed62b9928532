package checker

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	testPath       = "g0000/hot-0.bin"
	initialContent = "v0"
)

// option edits an operation.
type option func(*history.Operation)

// newOperation returns an accepted operation on testPath at replica a.
func newOperation(kind history.Kind, user string, file history.File, options ...option) *history.Operation {
	file.Path = testPath
	operation := &history.Operation{Kind: kind, Replica: "a", User: user, Scope: api.DefaultScope, Code: history.Accepted, Files: []history.File{file}}
	for _, edit := range options {
		edit(operation)
	}
	return operation
}

func newGrant(user, base, lockID string, options ...option) *history.Operation {
	return newOperation(history.KindLock, user, history.File{Base: base, Owner: user, LockID: lockID}, options...)
}

// newLockRefusal refuses a request of bob.
func newLockRefusal(file history.File) *history.Operation {
	return newOperation(history.KindLock, "bob", file, withCode(file.Code))
}

// newRelease releases the lock with id 1.
func newRelease(user string, options ...option) *history.Operation {
	return newOperation(history.KindRelease, user, history.File{LockID: "1"}, options...)
}

// newPush pushes revision "r-" + content.
func newPush(user, base, content string, options ...option) *history.Operation {
	operation := newOperation(history.KindPush, user, history.File{Base: base, Content: content})
	operation.RequestID, operation.Revision, operation.Subject = "r-"+content, "r-"+content, "edit "+content
	operation.Branch, operation.OldTip = user, "r-"+base
	for _, edit := range options {
		edit(operation)
	}
	return operation
}

func newList(owner, lockID string, options ...option) *history.Operation {
	return newOperation(history.KindList, "reader", history.File{Owner: owner, LockID: lockID}, options...)
}

// newChainRead shows a file whose links alice wrote.
func newChainRead(owner, lockID string, contents ...string) *history.Operation {
	file := history.File{Owner: owner, LockID: lockID}
	for _, content := range contents {
		file.Links = append(file.Links, history.Link{Revision: "r-" + content, Content: content, Author: "alice"})
	}
	return newOperation(history.KindChain, "reader", file)
}

func withCode(code api.Code) option {
	return func(operation *history.Operation) { operation.Code = code }
}

func withUser(user string) option {
	return func(operation *history.Operation) { operation.User = user }
}

func withRequestID(id string) option {
	return func(operation *history.Operation) { operation.RequestID = id }
}

func withInterval(start, end float64) option {
	return func(operation *history.Operation) { operation.Interval = newInterval(start, end) }
}

func withUnknownOutcome(operation *history.Operation) {
	operation.Code, operation.Files[0].Owner = api.CodeOutcomeUnknown, ""
	if operation.Kind == history.KindLock {
		operation.Files[0].LockID = ""
	}
}

func withGoneLock(operation *history.Operation)    { operation.Files[0].Code = api.CodeNotFound }
func withStaleReply(operation *history.Operation)  { operation.IsStale = true }
func withUnlock(operation *history.Operation)      { operation.HasUnlock = true }
func withProvisional(operation *history.Operation) { operation.IsProvisional = true }

func toTime(seconds float64) history.Time { return time.Duration(seconds * float64(time.Second)) }

func newInterval(start, end float64) history.Interval {
	return history.Interval{Start: toTime(start), End: toTime(end)}
}

// newHistory gives operation N the interval from N s to N.5 s and a request id, unless it has them.
func newHistory(operations ...*history.Operation) *history.History {
	for index, operation := range operations {
		if isWrite := operation.Kind == history.KindLock || operation.Kind == history.KindRelease; isWrite && operation.RequestID == "" {
			operation.RequestID = fmt.Sprint("request-", index)
		}
		if operation.End == 0 {
			operation.Interval = newInterval(float64(index), float64(index)+0.5)
		}
	}
	slices.SortStableFunc(operations, func(left, right *history.Operation) int { return int(left.End - right.End) })
	return &history.History{Header: history.Header{InitialContent: initialContent}, Operations: operations}
}

// addProbes adds ten probes of replica a per second.
func addProbes(record *history.History, start, end float64, hasQuorum bool) {
	for time := start; time < end; time += 0.1 {
		record.Probes = append(record.Probes, &history.Probe{Time: toTime(time), Replica: "a", HasQuorum: hasQuorum, IsCutOff: !hasQuorum})
	}
}

// requireViolations requires that exactly the expected rules are violated.
func requireViolations(t *testing.T, record *history.History, expected ...Rule) {
	t.Helper()
	report := Check(record)
	slices.Sort(expected)
	if actual := slices.Sorted(maps.Keys(report.ViolationCounts)); !slices.Equal(actual, expected) {
		t.Fatalf("the violated rules are %q; expected %q: %v", actual, expected, report.Validate())
	}
	if (report.Validate() == nil) != (len(expected) == 0) {
		t.Fatalf("Validate returned %v with the violations %q", report.Validate(), expected)
	}
}
