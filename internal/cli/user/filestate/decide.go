package filestate

import (
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/git/filekey"
)

// decideReport returns the state of file and its next command. holder is that of file.status.Lock. It does no I/O.
func decideReport(file CheckedFile, holder lockset.Holder) FileReport {
	status := file.status
	report := FileReport{Path: file.Path, Change: file.Change, Lock: status.Lock, HasStaleCommit: file.hasStaleCommit}
	if status.IsMergeable {
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateMergeable, true, true
		return report
	}
	if file.lacksHead {
		report.MissingLink = status.Head
	} else if status.IsBaseBehind && status.Head.IsUnlanded {
		report.TakenLink = status.Head
	}
	if file.isEdited && !file.lacksHead && file.refusal == nil {
		report.retractedLinks = status.RetractedLinks
	}
	report.IsSafeToPush = !file.isEdited && (!file.lacksHead || file.Change != changeset.ChangeUncommitted)
	isBehind := status.IsBaseBehind || status.IsBranchBehind || status.IsGroupBehind
	command := advice.Run("git causal lock").WithFlag("--sync", isBehind)
	switch {
	case file.lacksHead && file.isEdited:
		report.State, report.NeedsRescue, command = StateConflict, true, advice.Run("git causal rescue")
	case file.refusal != nil:
		report.State, report.MissingLink = StateConflict, file.refusal.MissingLink
		report.Problem, _, _ = strings.Cut(file.refusal.Message, "\n")
		report.DiscardsEdit = file.refusal.Code == api.CodeDiscardsEdit
		if report.MissingLink != nil {
			report.NextCommand = advice.Run("git causal merge")
		}
		return report
	case holder == lockset.HolderOtherWorkingCopy:
		report.State, command = StateElsewhere, advice.Run("git causal lock --move").WithFlag("--sync", isBehind)
	case holder == lockset.HolderOtherUser:
		report.State, command = StateHeld, advice.Run("git causal lock --wait")
	case file.lacksHead:
		report.State = StateBehind
	case holder == lockset.HolderThisWorkingCopy:
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateLocked, true, true
	case file.isNew:
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateNew, true, true
	case file.Change != changeset.ChangeNone && !file.isEdited:
		report.State = StateCarried
	default:
		report.State = StateUnlocked
	}
	if !report.IsSafeToEdit {
		report.NextCommand = command.With("", file.Path)
	}
	return report
}

// mergeLocks returns the live locks of scope by file: those of user from ledger, and all others from view.
func mergeLocks(scope, user string, ledger localstate.Ledger, view localstate.View) map[filekey.Key]api.Lock {
	locks := map[filekey.Key]api.Lock{}
	// Most commands update only the ledger, and a watcher updates only the view.
	isViewNewer := !ledger.LastGrantAt.IsZero() && view.UpdatedAt.After(ledger.LastGrantAt)
	for _, lock := range ledger.Held {
		if key := filekey.FromPath(lock.Path); lock.Scope == scope && !isLockSuperseded(lock, view.Records[key], isViewNewer) {
			locks[key] = lock
		}
	}
	for key, record := range view.Records {
		if _, isOwn := locks[key]; record.State == api.StateHeld && record.Owner != user && !isOwn {
			locks[key] = ConvertRecord(record)
		}
	}
	return locks
}

// isLockSuperseded reports whether record shows that lock has ended. isViewNewer means that record was current after the grant.
func isLockSuperseded(lock api.Lock, record api.Record, isViewNewer bool) bool {
	if record.LockID == lock.ID {
		return record.State == api.StateReleased
	}
	return record.LockID != "" && (isViewNewer || record.LockedAt.After(lock.LockedAt))
}
