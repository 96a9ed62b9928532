package checker

import (
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// checkUnreportedLocks requires that no lock remains of a request that a replica answered as unknown.
// It applies to users who cannot have learned of the lock: they never repeat a request or list locks.
func checkUnreportedLocks(report *Report, record *history.History) {
	mayBeTold := map[string]bool{}
	for _, operation := range record.Operations {
		mayBeTold[operation.User] = mayBeTold[operation.User] || operation.Kind == history.KindCancel
	}
	visitFiles(record, func(key fileKey, steps []step) {
		index := slices.IndexFunc(steps, func(s step) bool {
			isAnsweredAsUnknown := s.Code == api.CodeOutcomeUnknown && !s.IsUnanswered
			return s.Kind == history.KindLock && isAnsweredAsUnknown && !mayBeTold[s.User]
		})
		if index < 0 || !strings.HasPrefix(key.path, history.SingleAttemptDirectory) {
			return
		}
		last := steps[len(steps)-1]
		isCurrentRead := last.Kind == history.KindChain && last.Code == history.Accepted && !last.IsStale
		report.require(RuleNoUnreportedLock, isCurrentRead && last.file.Owner == "", "%v: after %v, the last read is %v",
			key, describedOperation{steps[index].Operation}, describedOperation{last.Operation})
	})
}
