package checker

import (
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// refusalLimit is the time within which a replica that knows that it is cut off must refuse a write.
const refusalLimit = 2 * time.Second

func checkMinority(report *Report, record *history.History, status *timeline) {
	isAttempted := map[string]bool{}
	for _, operation := range record.Operations {
		described := describedOperation{operation}
		if operation.IsProvisional {
			report.require(RuleMinorityRefuses, len(operation.Files) == 0, "%v is provisional", described)
		}
		// A repeated request may get the outcome that a majority gave it earlier.
		if status.isolated.contains(operation.Replica, operation.Interval) && !isAttempted[operation.RequestID] {
			report.require(RuleMinorityRefuses, !needsMajority(operation), "replica %s was isolated, and answered %v", operation.Replica, described)
		}
		isAttempted[operation.RequestID] = operation.RequestID != ""

		switch operation.Kind {
		case history.KindLock, history.KindRelease, history.KindRetract, history.KindPush, history.KindSubmit, history.KindQueue, history.KindLeave:
			if status.cutOff.contains(operation.Replica, history.Interval{Start: operation.Start, End: operation.Start + refusalLimit}) {
				duration := operation.End - operation.Start
				report.addDuration(RulePromptRefusal, duration)
				report.require(RulePromptRefusal, duration <= refusalLimit && !operation.IsUnknown(), "%v", described)
			}
		}
		if isServedWhileCutOff(operation) && status.cutOff.contains(operation.Replica, operation.Interval) {
			report.require(RuleMinorityServes, operation.Code == history.Accepted || operation.Code == api.CodeRefMoved, "%v", described)
		}
	}
}

// isServedWhileCutOff reports whether the operation is a read, or a push of only mergeable files.
func isServedWhileCutOff(operation *history.Operation) bool {
	switch operation.Kind {
	case history.KindList, history.KindChain, history.KindBranch, history.KindFetch, history.KindNote:
		return true
	default:
		return operation.Kind == history.KindSubmit && len(operation.Files) == 0
	}
}

// needsMajority reports whether only a replica with a majority may give the operation's answer.
func needsMajority(operation *history.Operation) bool {
	switch operation.Kind {
	case history.KindLock, history.KindRelease, history.KindRetract, history.KindQueue, history.KindLeave, history.KindBackup:
		return !operation.IsUndecided()
	case history.KindPush, history.KindSubmit, history.KindNote:
		return operation.Code == history.Accepted && !operation.IsProvisional
	case history.KindList, history.KindChain, history.KindBranch:
		return operation.Code == history.Accepted && !operation.IsStale
	default:
		return false
	}
}
