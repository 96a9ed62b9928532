package checker

import (
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// restoredHistory names the parts of a history that follow its restore.
type restoredHistory struct {
	*history.History
	read, grant, release *history.Operation
	audit                *history.Audit
}

// newRestoredHistory restores a backup that was taken between the edits v1 and v2, and between the locks 1 and 2.
func newRestoredHistory() restoredHistory {
	download := func(content string) *history.Operation {
		return newOperation(history.KindDownload, "reader", history.File{Content: content})
	}
	restored := restoredHistory{
		read:    newChainRead("", "", "v1"),
		grant:   newGrant("admin", "v1", "3"),
		release: newOperation(history.KindRelease, "admin", history.File{LockID: "2", Code: api.CodeNotFound}),
		audit:   &history.Audit{Start: toTime(7), Replica: "a", Reachable: []string{"r-v1"}},
	}
	restored.History = newHistory(
		newGrant("alice", "v0", "1"), newPush("alice", "v0", "v1", withUnlock), newGrant("alice", "v1", "2"), newPush("alice", "v1", "v2"),
		newChainRead("alice", "2", "v1", "v2"), download("v1"), download("v2"),
		restored.read, download("v1"), restored.grant, restored.release,
	)
	restored.Replicas = []string{"a"}
	restored.Audits = []*history.Audit{{Start: toTime(4), Replica: "a", Reachable: []string{"r-v1", "r-v2"}}, restored.audit}
	restored.Restore = &history.Restore{Start: toTime(7), Backup: newInterval(1.6, 1.9), ResetReplicas: []string{"a"}}
	return restored
}

func TestRestore(t *testing.T) {
	requireViolations(t, newRestoredHistory().History)
	for name, test := range map[string]struct {
		edit     func(restoredHistory)
		expected Rule
	}{
		"no audit":          {func(r restoredHistory) { r.Audits = r.Audits[:1] }, RuleRestoreComplete},
		"lost link":         {func(r restoredHistory) { r.read.Files[0].Links = nil }, RuleRestoreComplete},
		"lost LFS object":   {func(r restoredHistory) { r.Operations[8].Code = api.CodeUnavailable }, RuleRestoreComplete},
		"lost commit":       {func(r restoredHistory) { r.audit.Reachable = nil }, RuleRestoreComplete},
		"later commit":      {func(r restoredHistory) { r.audit.Retained = []string{"r-v2"} }, RuleRestoreComplete},
		"lost lock":         {func(r restoredHistory) { r.Restore.Backup = newInterval(2.6, 2.9) }, RuleRestoreComplete},
		"released lock":     {func(r restoredHistory) { r.read.Files[0].Owner, r.read.Files[0].LockID = "alice", "1" }, RuleRestoreComplete},
		"reissued lock id":  {func(r restoredHistory) { r.grant.Files[0].LockID = "2" }, RuleRestoreEpoch},
		"newer lock id":     {func(r restoredHistory) { r.release.Files[0].Code = "" }, RuleRestoreEpoch},
		"cursor is trusted": {func(r restoredHistory) { r.Restore.ResetReplicas = nil }, RuleRestoreEpoch},
	} {
		t.Run(name, func(t *testing.T) {
			restored := newRestoredHistory()
			test.edit(restored)
			requireViolations(t, restored.History, test.expected)
		})
	}
}
