package checker

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// splitAtRestore separates the operations and audits that followed the restore, if there was one.
func splitAtRestore(record *history.History) (original, restored *history.History) {
	if record.Restore == nil {
		return record, nil
	}
	original, restored = new(*record), &history.History{Header: record.Header, Restore: record.Restore}
	original.Operations, original.Audits = nil, nil
	getPart := func(start history.Time) *history.History {
		if start < record.Restore.Start {
			return original
		}
		return restored
	}
	for _, operation := range record.Operations {
		part := getPart(operation.Start)
		part.Operations = append(part.Operations, operation)
	}
	for _, audit := range record.Audits {
		part := getPart(audit.Start)
		part.Audits = append(part.Audits, audit)
	}
	return original, restored
}

// checkRestore requires the restored cluster to be the original one as of an instant during the backup.
func checkRestore(report *Report, original, restored *history.History) {
	checkAudits(report, RuleRestoreComplete, restored)
	checkRestoredFiles(report, original, restored)
	checkRestoredCommits(report, original, restored)
	checkRestoredLockIDs(report, original, restored)
	for _, replica := range restored.Replicas {
		report.require(RuleRestoreEpoch, slices.Contains(restored.Restore.ResetReplicas, replica), "replica %s did not reset a cursor from before the restore", replica)
	}
}

// checkRestoredFiles treats each read of a restored file as a read of the original that lasted as long as the backup.
func checkRestoredFiles(report *Report, original, restored *history.History) {
	restoredSteps := groupByFile(restored)
	visitFiles(original, func(key fileKey, steps []step) {
		checkFinalReads(report, RuleRestoreComplete, restored.Audits, key, restoredSteps[key])
		for _, read := range restoredSteps[key] {
			if read.Kind == history.KindChain {
				read.Operation = new(*read.Operation)
				read.Interval = restored.Restore.Backup
				steps = append(steps, read)
			}
		}
		problem := findNonlinearizable(original.InitialContent, steps)
		report.require(RuleRestoreComplete, problem == "", "%v: %s", key, problem)
	})
}

func checkRestoredCommits(report *Report, original, restored *history.History) {
	pushes, backup := listPushes(original), restored.Restore.Backup
	for _, audit := range restored.Audits {
		commits := countCommits(audit)
		for _, push := range pushes {
			operation, count := describedOperation{push.last}, commits.countCopies(push.last)
			const format = "after the restore of the backup of %v, replica %s has %d copies of the commit of %v"
			switch {
			case operation.Code == history.Accepted && !operation.IsProvisional && operation.End < backup.Start:
				report.require(RuleRestoreComplete, count == 1, format, backup, audit.Replica, count, operation)
			case push.firstStart > backup.End:
				report.require(RuleRestoreComplete, count == 0, format, backup, audit.Replica, count, operation)
			}
		}
	}
}

// checkRestoredLockIDs requires new grants to have new ids, and an old id to release only a lock that the backup has.
func checkRestoredLockIDs(report *Report, original, restored *history.History) {
	isIssued, isRestored := map[string]bool{}, map[string]bool{}
	for _, operation := range original.Operations {
		for _, file := range operation.Files {
			isIssued[file.LockID] = true
		}
	}
	for _, operation := range restored.Operations {
		if operation.IsUndecided() || operation.IsStale {
			continue
		}
		for _, file := range operation.Files {
			switch operation.Kind {
			case history.KindChain:
				isRestored[file.LockID] = true
			case history.KindLock:
				report.require(RuleRestoreEpoch, operation.Code == history.Accepted && !isIssued[file.LockID], "%v is no grant with a new id", describedOperation{operation})
			case history.KindRelease:
				isReleased := operation.Code == history.Accepted && file.Code != api.CodeNotFound
				report.require(RuleRestoreEpoch, isReleased == isRestored[file.LockID],
					"lock %s of %s: restored %t, released %t", file.LockID, file.Path, isRestored[file.LockID], isReleased)
			}
		}
	}
}
