package explain

import (
	"fmt"
	"strings"

	"causal.example/causal/api"
)

// Suffixes of the values of api.DivergedRef.Cause that need their own advice.
const (
	unauthorizedCauseSuffix = "pushed provisionally without valid access."
	bothSidesCauseSuffix    = "One may be an amend of the other."
	foreignCauseSuffix      = "Its history has another user's diverged commit."
)

// AddForeignCommitCause returns the cause of diverged, whose history has another user's diverged commit. No push takes
// that history whole, so the usual advice is replaced, unless it omits that commit already.
func AddForeignCommitCause(diverged api.DivergedRef) string {
	if diverged.IsRewritten || strings.HasSuffix(diverged.Cause, unauthorizedCauseSuffix) {
		return diverged.Cause
	}
	return diverged.Cause + " " + foreignCauseSuffix
}

// DescribeDiverged tells its author how to land a provisional push that could not
// be replayed. The commands work whether or not the clone has the push's commits.
func DescribeDiverged(diverged api.DivergedRef, remoteName string) string {
	const pull = "git pull --no-rebase --no-edit"
	advice := "On that branch, merge them:  " + pull + " %[4]s %[3]s && " + pull + " %[4]s %[5]s\n" +
		"Then push and dismiss this:  git push --atomic %[4]s %[5]s :%[3]s"
	switch {
	case strings.HasSuffix(diverged.Cause, unauthorizedCauseSuffix):
		advice = "Push them again from a clone that has them. The refusal names the rebase that omits that commit.\n" +
			"Once yours have landed, dismiss this:  git push %[4]s :%[3]s"
	case strings.HasSuffix(diverged.Cause, foreignCauseSuffix):
		advice = "Unless yours have landed, push them again from a clone that has them. The refusal names the commands that omit that commit.\n" +
			"Once yours have landed, dismiss this:  git push %[4]s :%[3]s"
	case diverged.IsRewritten && diverged.BaseRevision != "" && !diverged.IsBranchAbsent:
		advice = "Do not merge them: that could bring back commits that were removed from the branch.\n" +
			"Rebase them, push and dismiss this:  git fetch %[4]s %[5]s %[3]s && git rebase --onto %[4]s/%[5]s %.12[7]s %.12[6]s && " +
			"git push --atomic %[4]s HEAD:%[5]s :%[3]s\n" +
			"If the rebase stops at a conflict, finish it, and then run only that push.\n" +
			"After your last notice for this branch, rebase your later local commits too:  " +
			"git switch %[5]s && git merge-base --is-ancestor %.12[6]s HEAD && git rebase --onto %[4]s/%[5]s %.12[6]s"
	case diverged.IsRewritten, diverged.IsBranchAbsent && diverged.BaseRevision != "":
		advice = "To keep them, push them to a new branch, which dismisses this:  " +
			"git fetch %[4]s %[3]s && " + PushStoredCommitsCommand + " --atomic %[8]s%[4]s %.12[6]s:refs/heads/%[5]s-%.7[6]s :%[3]s\n" +
			"Or discard them with git push %[4]s :%[3]s"
	case diverged.IsBranchAbsent:
		advice = "The branch does not exist. Create it:  git fetch %[4]s %[3]s && " + PushStoredCommitsCommand + " %[8]s%[4]s %.12[6]s:refs/heads/%[5]s\n" +
			"If that is refused, follow the refusal. Once the branch has the commits, dismiss this:  git push %[4]s :%[3]s"
	case strings.HasSuffix(diverged.Cause, bothSidesCauseSuffix):
		advice = "If the branch has the newer version of this whole push, discard it:  git push %[4]s :%[3]s\n" +
			"Otherwise keep both versions, and afterwards undo what an amend removed. " + advice
	}
	scopeOption := ""
	if diverged.Scope != "" {
		scopeOption = "-o " + QuotePaths(api.PushOptionScope+"="+diverged.Scope) + " "
	}
	return fmt.Sprintf("Your provisional push to %[1]s diverged and is not on the branch. %[2]s\nIts commits are kept at %[3]s\n"+advice,
		FormatName(diverged.Branch), diverged.Cause, diverged.Ref, QuotePaths(remoteName), QuotePaths(diverged.Branch),
		diverged.Revision, diverged.BaseRevision, scopeOption)
}
