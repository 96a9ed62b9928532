package explain

import (
	"fmt"
	"path"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/git/filekey"
)

// RefuseHeldLock refuses a lock that another user holds. missing is the head if
// the branch or the working copy also lacks it, and otherwise nil.
func RefuseHeldLock(lock *api.Lock, branch string, missing *api.Link) *api.Refusal {
	lines := advice.Message{describeLock(lock)}
	if missing == nil {
		lines = append(lines, advice.NewRemedy("Wait for your turn", advice.Run("git causal lock --wait", lock.Path)))
	} else {
		lines = append(lines, "It also has a newer edit that you do not have.", DescribeLink(missing),
			advice.NewRemedy("Wait for your turn and take the edit", advice.Run("git causal lock --wait --sync", lock.Path)))
	}
	refusal := newFileRefusal(api.CodeHeld, lock.Path, branch, missing, lines)
	refusal.Lock = lock
	return refusal
}

// RefuseWaitCycle refuses a wait for requestedLock, whose holder waits for the caller's ownLock.
func RefuseWaitCycle(requestedLock, ownLock *api.Lock) *api.Refusal {
	return advice.Refuse(api.CodeConflict,
		fmt.Sprintf("%s holds %s and is waiting, directly or through other holders, for %s, which you hold.",
			requestedLock.Owner.Name, FormatName(requestedLock.Path), FormatName(ownLock.Path)),
		"Both waits would last forever, so you are not in the queue.",
		advice.NewRemedy("Submit your edit of that file, or release it, and then wait again", advice.Run("git causal unlock", ownLock.Path)))
}

// RefuseBranchBehind refuses a lock on a branch that lacks the file's head. Stock Git can
// catch up only by a push to the branch, so that advice says what it publishes.
func RefuseBranchBehind(filePath, branch string, head *api.Link) *api.Refusal {
	return newFileRefusal(api.CodeBehind, filePath, branch, head,
		fmt.Sprintf("%s has a newer edit that branch %s does not contain.", FormatName(filePath), branch),
		DescribeLink(head),
		adviseSync(filePath, head),
		// After a retract, the branch can descend from the head's revision and still lack its content.
		advice.NewRemedy("Or merge the edit, if you lack that revision",
			advice.Run("git fetch origin", head.Revision), advice.Run("git merge", head.Revision), advice.Run("git push -u origin HEAD")),
		fmt.Sprintf("The first publishes nothing. The merge puts the edit and all earlier work of %s on branch %s.",
			head.Branch, branch))
}

// RefuseWorkingCopyBehind refuses a lock from a working copy that lacks a head
// which its branch has.
func RefuseWorkingCopyBehind(filePath, branch string, head *api.Link) *api.Refusal {
	refusal := RefuseCarryBehind(filePath, branch, head)
	advice.Append(refusal, advice.NewRemedy("Or update everything", advice.Run("git pull")))
	return refusal
}

// RefuseCarryBehind is RefuseWorkingCopyBehind for a working copy on a carry, whose version a pull may keep.
func RefuseCarryBehind(filePath, branch string, head *api.Link) *api.Refusal {
	return newFileRefusal(api.CodeBehind, filePath, branch, head,
		FormatName(filePath)+" has a newer edit that your working copy does not contain.",
		DescribeLink(head),
		adviseSync(filePath, head))
}

func adviseSync(filePath string, head *api.Link) advice.Message {
	if head.Content != "" && head.MovedToCount == 0 {
		return advice.Message{advice.NewRemedy("Take only this file", advice.Run("git causal lock --sync", filePath))}
	}
	return advice.Message{
		DescribeAddedFiles(head),
		advice.NewRemedy("The file "+DescribeDelete(head)+". Take that change", advice.Run("git causal lock --take", filePath)),
	}
}

// RefuseQueuedLock refuses a free lock that is reserved for a waiting user.
func RefuseQueuedLock(filePath, branch, waiter string) *api.Refusal {
	return newFileRefusal(api.CodeQueued, filePath, branch, nil,
		fmt.Sprintf("%s is reserved for %s, who has been waiting for it.", FormatName(filePath), waiter),
		advice.NewRemedy("Wait for your turn", advice.Run("git causal lock --wait --sync", filePath)))
}

// RefuseMergeableLock refuses a lock on a file that Git can merge.
// It advises no attribute for a sidecar, because a pattern such as *.meta would give each script's a lock of its own.
func RefuseMergeableLock(filePath, branch string) *api.Refusal {
	if filekey.GetGroupPath(filePath) != filePath {
		return newFileRefusal(api.CodeMergeable, filePath, branch, nil,
			FormatName(filePath)+" is mergeable, so it needs no lock.",
			"A sidecar shares the lock of its file if that needs one, unless the sidecar is marked -lockable.")
	}
	pattern := "*" + path.Ext(filePath)
	if pattern == "*" {
		pattern = "/" + filePath
	}
	return newFileRefusal(api.CodeMergeable, filePath, branch, nil,
		FormatName(filePath)+" is mergeable, so it needs no lock.",
		fmt.Sprintf("To make it lockable, add this line to .gitattributes on %s:", api.DefaultBranch),
		"  "+FormatName(strings.ReplaceAll(pattern, " ", "[[:space:]]"))+" lockable")
}

// RefuseUnknownBranch refuses a request that names no branch of the server.
func RefuseUnknownBranch(branch string) *api.Refusal {
	if branch == "" || branch == "HEAD" {
		return newFileRefusal(api.CodeUnknownBranch, "", branch, nil,
			"Locks are taken on a branch, and this working copy is not on one.",
			advice.NewRemedy("Finish the rebase, or return to a branch", advice.Run("git switch", api.DefaultBranch)))
	}
	return newFileRefusal(api.CodeUnknownBranch, "", branch, nil,
		fmt.Sprintf("Branch %s is not on the server yet.", FormatName(branch)),
		advice.NewRemedy("Push it first", advice.Run("git push -u origin", FormatName(branch))))
}

// RefuseArchivedScope refuses a change in an archived scope.
func RefuseArchivedScope(scope string) *api.Refusal {
	return advice.Refuse(api.CodeConflict, "Scope "+scope+" is archived, so it takes no locks or pushes.",
		advice.NewRemedy("An admin can reopen it", advice.Run("git causal scope archive --undo", scope)))
}
