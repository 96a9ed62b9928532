package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

func withForce(operation *history.Operation) { operation.IsForced = true }

func TestAuditLogHasEachActionOnce(t *testing.T) {
	for name, test := range map[string]struct {
		sequence operations
		action   string
		// isValid says, by the number of entries, whether the log is correct.
		isValid [3]bool
	}{
		"forced release":            {operations{newRelease("admin", withForce)}, actionForceRelease, [3]bool{false, true, false}},
		"repeated forced release":   {operations{newRelease("admin", withForce), newRelease("admin", withForce)}, actionForceRelease, [3]bool{false, true, false}},
		"unknown forced release":    {operations{newRelease("admin", withForce, withUnknownOutcome)}, actionForceRelease, [3]bool{true, true, false}},
		"forced release of no lock": {operations{newRelease("admin", withForce, withGoneLock)}, actionForceRelease, [3]bool{true, false, false}},
		"holder's release":          {operations{newRelease("alice")}, actionForceRelease, [3]bool{true, false, false}},
		"two retracts":              {operations{newRetract("admin", "v2"), newRetract("alice", "v1")}, actionRetract, [3]bool{false, false, true}},
		"refused retract":           {operations{newRetract("alice", "v1", withCode(api.CodeHeld))}, actionRetract, [3]bool{true, false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			record, audit := newHistory(test.sequence...), &history.Audit{Replica: "a"}
			record.Audits = []*history.Audit{audit}
			for entryCount, isValid := range test.isValid {
				report := newReport()
				checkAuditLogs(report, record)
				require.Equal(t, isValid, report.Validate() == nil, "the verdict on %d entries: %v", entryCount, report.Validate())
				audit.Log = append(audit.Log, api.AuditEntry{Action: test.action, Scope: api.DefaultScope, Path: testPath})
			}
		})
	}
}
