package checker

import (
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

var (
	heldRecord     = history.Record{Path: testPath, Version: 1, Owner: "alice", LockID: "1"}
	releasedRecord = history.Record{Path: testPath, Version: 2, LockID: "1"}
)

// newWatchedHistory has a release that is acknowledged at 1.5 s, and a watcher that has seen only its grant.
func newWatchedHistory(streamEnd float64) *history.History {
	record := newHistory(newGrant("alice", "v0", "1"), newRelease("alice"))
	record.Streams = []*history.Stream{{Interval: newInterval(0, streamEnd), Watcher: "w", Replica: "a"}}
	addEvent(record, "w", 0.6, heldRecord)
	return record
}

func addEvent(record *history.History, watcher string, seconds float64, feedRecord history.Record) {
	record.Events = append(record.Events, &history.Event{Time: toTime(seconds), Watcher: watcher, Records: []history.Record{feedRecord}})
}

func TestReleaseVisibility(t *testing.T) {
	check := func(name string, streamEnd, probeEnd float64, edit func(*history.History), expected ...Rule) {
		t.Run(name, func(t *testing.T) {
			record := newWatchedHistory(streamEnd)
			addProbes(record, 0, probeEnd, true)
			edit(record)
			requireViolations(t, record, expected...)
		})
	}
	check("in time", 20, 20, func(record *history.History) { addEvent(record, "w", 6.4, releasedRecord) })
	check("late", 20, 20, func(record *history.History) { addEvent(record, "w", 6.6, releasedRecord) }, RuleReleaseVisible)
	check("never", 20, 20, func(*history.History) {}, RuleReleaseVisible)
	check("coalesced with the next grant", 20, 20, func(record *history.History) {
		addEvent(record, "w", 2, history.Record{Path: testPath, Version: 3, Owner: "bob", LockID: "2"})
	})
	check("disconnected", 3, 20, func(*history.History) {})
	check("replica paused", 20, 3, func(*history.History) {})
	releaseAfterGap := func(record *history.History, isRestarted bool) {
		record.Probes = append(record.Probes, &history.Probe{Time: toTime(1.8), Replica: "a", HasQuorum: true, IsRestarted: isRestarted})
		addProbes(record, 1.9, 20, true)
		record.Operations[1].Interval = newInterval(2, 2.5)
	}
	check("connection to a replica that lost power", 20, 1, func(record *history.History) { releaseAfterGap(record, true) })
	check("never on a connection that precedes the next process's first probe", 1, 1, func(record *history.History) {
		releaseAfterGap(record, true)
		record.Streams = append(record.Streams, &history.Stream{Interval: newInterval(1.75, 20), Watcher: "w", Replica: "a"})
	}, RuleReleaseVisible)
	check("never on a connection that outlived a pause", 20, 1, func(record *history.History) { releaseAfterGap(record, false) }, RuleReleaseVisible)
	check("late on a connection that outlived a pause", 20, 1, func(record *history.History) {
		releaseAfterGap(record, false)
		addEvent(record, "w", 8, releasedRecord)
	}, RuleReleaseVisible)
	check("skipped by a resumed stream", 1, 20, func(record *history.History) {
		record.Streams = append(record.Streams, &history.Stream{Interval: newInterval(10, 20), Watcher: "w", Replica: "a"})
	}, RuleReleaseVisible)
}

func TestFeedOrder(t *testing.T) {
	for name, test := range map[string]struct {
		watcher string
		record  history.Record
	}{
		"version falls":            {"w", history.Record{Path: testPath, Version: 0, LockID: "0"}},
		"released lock returns":    {"w", history.Record{Path: testPath, Version: 3, Owner: "alice", LockID: "1"}},
		"version has two meanings": {"other", history.Record{Path: testPath, Version: 2, Owner: "bob", LockID: "2"}},
		"lock has another owner":   {"other", history.Record{Path: testPath, Version: 5, Owner: "bob", LockID: "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			record := newWatchedHistory(20)
			addEvent(record, "w", 2, releasedRecord)
			addEvent(record, "w", 2.5, releasedRecord)
			requireViolations(t, record)
			addEvent(record, test.watcher, 3, test.record)
			requireViolations(t, record, RuleFeedOrder)
		})
	}
}

func TestStreamMustEndWithoutAMajority(t *testing.T) {
	for streamEnd, expected := range map[float64][]Rule{12.5: nil, 13.5: {RuleStreamEnds}} {
		reported, injected := newHistory(), newHistory()
		addProbes(reported, 0, 10, true)
		addProbes(reported, 10, 20, false)
		// This replica never notices.
		addProbes(injected, 0, 20, true)
		injected.Faults = []*history.Fault{{Interval: newInterval(10, 20), Isolated: []string{"a"}}}
		for _, record := range []*history.History{reported, injected} {
			record.Streams = []*history.Stream{{Interval: newInterval(0, streamEnd), Watcher: "w", Replica: "a"}}
			requireViolations(t, record, expected...)
		}
	}
}

func TestCutOffReplica(t *testing.T) {
	newNote := func(options ...option) *history.Operation {
		return newOperation(history.KindNote, "alice", history.File{}, append(options, func(note *history.Operation) { note.Files = nil })...)
	}
	newRefusal := func(options ...option) *history.Operation {
		return newGrant("alice", "v0", "", append(options, withUnknownOutcome, withCode(api.CodeNoQuorum))...)
	}
	for name, test := range map[string]struct {
		operation *history.Operation
		expected  []Rule
	}{
		"refuses a lock":         {newRefusal(), nil},
		"serves a stale list":    {newList("", "", withStaleReply), nil},
		"takes a note":           {newNote(withProvisional), nil},
		"grants a lock":          {newGrant("alice", "v0", "1"), []Rule{RuleMinorityRefuses}},
		"hides staleness":        {newList("", ""), []Rule{RuleMinorityRefuses}},
		"commits a note":         {newNote(), []Rule{RuleMinorityRefuses}},
		"accepts a waiter":       {newPoll("alice", 0), []Rule{RuleMinorityRefuses}},
		"leaves a poll in doubt": {newPoll("alice", 0, withUnknownOutcome), []Rule{RulePromptRefusal}},
		"refuses slowly":         {newRefusal(withInterval(1, 3.5)), []Rule{RulePromptRefusal}},
		"leaves a lock in doubt": {newGrant("alice", "v0", "", withUnknownOutcome), []Rule{RulePromptRefusal}},
		"refuses a list":         {newList("", "", withCode(api.CodeNoQuorum)), []Rule{RuleMinorityServes}},
		"refuses a note":         {newNote(withCode(api.CodeNoQuorum)), []Rule{RuleMinorityServes}},
		"refuses a text submit":  {newNote(withCode(api.CodeNoQuorum), func(note *history.Operation) { note.Kind = history.KindSubmit }), []Rule{RuleMinorityServes}},
		"takes an edit":          {newPush("alice", "v0", "v1", withProvisional), []Rule{RuleMinorityRefuses, RuleLinearizable, RuleChainOrder}},
	} {
		t.Run(name, func(t *testing.T) {
			record := newHistory(test.operation)
			addProbes(record, 0, 10, false)
			record.Faults = []*history.Fault{{Interval: newInterval(0, 10), Isolated: []string{"a"}}}
			requireViolations(t, record, test.expected...)
		})
	}
}

func TestLaggingFollowerMustNotReportAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		hasQuorum  bool
		caughtUpAt float64
		expected   []Rule
	}{
		"catches up in time":     {true, 10.5, nil},
		"says that it is behind": {false, 20, nil},
		"hides that it lags":     {true, 11.5, []Rule{RuleStatusCurrent}},
	} {
		t.Run(name, func(t *testing.T) {
			record := newHistory()
			addProbes(record, 0, 20, test.hasQuorum)
			for _, probe := range record.Probes {
				if probe.Time >= toTime(test.caughtUpAt) {
					probe.AppliedIndex = 7
				}
			}
			record.Probes = append(record.Probes, &history.Probe{Time: toTime(1), Replica: "b", HasQuorum: true, AppliedIndex: 7})
			requireViolations(t, record, test.expected...)
		})
	}
}
