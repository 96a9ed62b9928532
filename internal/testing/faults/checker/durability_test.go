package checker

import (
	"slices"
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// newAuditedHistory has an accepted and a refused edit, a provisional note, a submit, and the audit of replica a.
func newAuditedHistory() *history.History {
	record := newHistory(
		newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1", withUnlock), newPush("bob", "v1", "v2", withCode(api.CodeNoLock)),
		&history.Operation{Kind: history.KindNote, RequestID: "note", Revision: "note", Code: history.Accepted, IsProvisional: true},
		&history.Operation{Kind: history.KindSubmit, RequestID: "submit", Revision: "merge", Subject: "text", Code: history.Accepted},
		newChainRead("", "", "v1"), newOperation(history.KindDownload, "reader", history.File{Content: "v1"}),
	)
	record.Replicas = []string{"a"}
	record.Audits = []*history.Audit{{
		Start: toTime(5), Replica: "a", Refs: map[string]string{"refs/heads/alice": "r-v1", "refs/diverged/a/1": "note"},
		Reachable: []string{"r-v1", "note", "submit", "merge"}, TrunkSubjects: []string{"text"}, Diverged: []string{"note"},
	}}
	return record
}

func appendOperation(record *history.History, operation *history.Operation) {
	operation.Interval = newInterval(20, 21)
	record.Operations = append(record.Operations, operation)
}

func TestAudit(t *testing.T) {
	requireViolations(t, newAuditedHistory())
	for name, test := range map[string]struct {
		edit     func(*history.History, *history.Audit)
		expected Rule
	}{
		"no audit":              {func(record *history.History, _ *history.Audit) { record.Audits = nil }, RuleDurable},
		"no final chain":        {func(record *history.History, _ *history.Audit) { record.Operations[5].IsStale = true }, RuleDurable},
		"lost LFS object":       {func(record *history.History, _ *history.Audit) { record.Operations = record.Operations[:6] }, RuleDurable},
		"lost commit":           {func(_ *history.History, audit *history.Audit) { audit.Reachable = audit.Reachable[1:] }, RuleDurable},
		"lost submit":           {func(_ *history.History, audit *history.Audit) { audit.TrunkSubjects = nil }, RuleDurable},
		"copied submit":         {func(_ *history.History, audit *history.Audit) { audit.Reachable[2] = "copy" }, RuleDurable},
		"repeated submit":       {func(_ *history.History, audit *history.Audit) { audit.TrunkSubjects = []string{"text", "text"} }, RuleDurable},
		"branch moved back":     {func(_ *history.History, audit *history.Audit) { audit.Refs["refs/heads/alice"] = "r-v0" }, RuleDurable},
		"refused push landed":   {func(_ *history.History, audit *history.Audit) { audit.Retained = []string{"r-v2"} }, RuleRefusedAbsent},
		"lost provisional push": {func(_ *history.History, audit *history.Audit) { audit.Reachable = []string{"r-v1", "submit", "merge"} }, RuleProvisionalKept},
		"unreported divergence": {func(_ *history.History, audit *history.Audit) { audit.Diverged = nil }, RuleProvisionalKept},
		"different refs": {func(record *history.History, audit *history.Audit) {
			other := *audit
			other.Refs = nil
			record.Audits = append(record.Audits, &other)
		}, RuleDurable},
		"old tip in a current read": {func(record *history.History, _ *history.Audit) {
			appendOperation(record, &history.Operation{Kind: history.KindBranch, Branch: "alice", Revision: "r-v0", Code: history.Accepted})
		}, RuleDurable},
		"stale chain with another link": {func(record *history.History, _ *history.Audit) {
			read := newChainRead("", "", "v9")
			read.IsStale = true
			appendOperation(record, read)
		}, RuleChainOrder},
		"link with another revision": {func(record *history.History, _ *history.Audit) {
			file := &record.Operations[5].Files[0]
			file.Links = slices.Clone(file.Links)
			file.Links[0].Revision = "other"
		}, RuleChainOrder},
	} {
		t.Run(name, func(t *testing.T) {
			record := newAuditedHistory()
			test.edit(record, record.Audits[0])
			requireViolations(t, record, test.expected)
		})
	}
}
