package checker

import "causal.example/causal/internal/testing/faults/history"

// Actions in the audit log.
const (
	actionForceRelease = "force_release"
	actionRetract      = "retract"
)

// loggedAction is a kind of audit log entry about one file.
type loggedAction struct {
	fileKey
	name string
}

// checkAuditLogs requires every replica to have logged each acknowledged forced release and
// retract once, each with an unknown outcome at most once, and no other.
func checkAuditLogs(report *Report, record *history.History) {
	isAcknowledged := listAuditedActions(record)
	for _, audit := range record.Audits {
		counts := map[loggedAction]int{}
		for action := range isAcknowledged {
			counts[action] = 0
		}
		for _, entry := range audit.Log {
			if entry.Action == actionForceRelease || entry.Action == actionRetract {
				counts[loggedAction{fileKey{entry.Scope, entry.Path}, entry.Action}]++
			}
		}
		for action, count := range counts {
			minCount, maxCount := 0, len(isAcknowledged[action])
			for _, isCertain := range isAcknowledged[action] {
				if isCertain {
					minCount++
				}
			}
			report.require(RuleAuditLog, minCount <= count && count <= maxCount,
				"replica %s has %d entries of %s for %v; expected %d to %d", audit.Replica, count, action.name, action.fileKey, minCount, maxCount)
		}
	}
}

// listAuditedActions maps each action, and then each lock id or link content that it may have affected, to whether that was acknowledged.
func listAuditedActions(record *history.History) map[loggedAction]map[string]bool {
	isAcknowledged := map[loggedAction]map[string]bool{}
	for key, steps := range groupByFile(record) {
		for _, step := range steps {
			action, target := loggedAction{key, actionRetract}, step.file.Base
			if step.IsForced {
				action, target = loggedAction{key, actionForceRelease}, step.file.LockID
			}
			hasEffect := step.Code == history.Accepted && step.file.Code == ""
			if (step.IsForced || step.Kind == history.KindRetract) && (hasEffect || step.IsUnknown()) {
				if isAcknowledged[action] == nil {
					isAcknowledged[action] = map[string]bool{}
				}
				isAcknowledged[action][target] = isAcknowledged[action][target] || hasEffect
			}
		}
	}
	return isAcknowledged
}
