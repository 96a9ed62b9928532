package explain

import (
	"fmt"

	"causal.example/causal/api"
)

// DescribeDiverged tells its author how to land a provisional push that could not
// be replayed. The commands work whether or not the clone has the push's commits.
func DescribeDiverged(diverged api.DivergedRef, remoteName string) string {
	const pull = "git pull --no-rebase --no-edit"
	return fmt.Sprintf("Your provisional push to %[1]s diverged and is not on the branch. %[2]s\n"+
		"Its commits are kept at %[3]s\n"+
		"On that branch, merge them:  "+pull+" %[4]s %[3]s && "+pull+" %[4]s %[5]s\n"+
		"Then push and dismiss this:  git push --atomic %[4]s %[5]s :%[3]s",
		FormatName(diverged.Branch), diverged.Cause, diverged.Ref, QuotePaths(remoteName), QuotePaths(diverged.Branch))
}
