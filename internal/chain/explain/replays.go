package explain

import (
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// RefuseChangeOnBothSides is the cause of a provisional push that diverges, because pusher has changed path in
// that push and in branchRevision. pusher is "" if the pusher of one of the two commits is unknown.
func RefuseChangeOnBothSides(path, pusher, branchRevision string) error {
	subject := pusher + " has"
	if pusher == "" {
		subject = "The same user may have"
	}
	return api.Refusef(api.CodeRefMoved, "%s changed %s both in this push and in commit %.12s of the branch. "+bothSidesCauseSuffix,
		subject, FormatName(path), branchRevision)
}

// CopyRepair describes how to rebuild a pushed history without the commits of which it has copies.
type CopyRepair struct {
	// Branch is the branch to reset to, or "" to reset to the first of AcceptedRevisions.
	Branch string
	// AcceptedRevisions are the accepted commits that the history has and Branch lacks.
	AcceptedRevisions []string
	// OtherRevisions are the remaining commits, oldest first.
	OtherRevisions []string
}

func (repair CopyRepair) formatCommand() string {
	// Unlike a merge, the reset refuses a file whose stat data differs from the index, as after a lock has made it writable.
	commands, mergedRevisions := []string{"git fetch origin", "git update-index -q --refresh"}, repair.AcceptedRevisions
	if repair.Branch != "" {
		commands[0] += " " + QuotePaths(repair.Branch)
		commands = append(commands, "git reset --keep "+QuotePaths("origin/"+repair.Branch))
	} else {
		commands = append(commands, fmt.Sprintf("git reset --keep %.12s", mergedRevisions[0]))
		mergedRevisions = mergedRevisions[1:]
	}
	for _, revision := range mergedRevisions {
		commands = append(commands, fmt.Sprintf("git merge --no-edit %.12s", revision))
	}
	if len(repair.OtherRevisions) > 0 {
		var cherryPick strings.Builder
		cherryPick.WriteString("git cherry-pick --keep-redundant-commits")
		for _, revision := range repair.OtherRevisions {
			fmt.Fprintf(&cherryPick, " %.12s", revision)
		}
		commands = append(commands, cherryPick.String())
	}
	return strings.Join(commands, " && ")
}

// DivergedCommit is a commit of a diverged push of Pusher, or a copy of one.
type DivergedCommit struct{ Revision, Pusher string }

// RefuseDivergedCommits refuses a push whose tip has commits, which are other users' and listed oldest first.
// Each is one of tips, or an ancestor of one.
func RefuseDivergedCommits(commits []DivergedCommit, tips []oid.ID, refName string, repair CopyRepair) error {
	var descriptions []string
	for _, commit := range commits {
		descriptions = append(descriptions, fmt.Sprintf("%.12s of %s", commit.Revision, FormatName(commit.Pusher)))
	}
	var message strings.Builder
	fmt.Fprintf(&message, "This push would publish commit %s, whose provisional push diverged and was left off its branch.\n", descriptions[0])
	if len(commits) > 1 {
		fmt.Fprintf(&message, "The same holds for: %s\n", FormatList(descriptions[1:]))
	}
	precondition := ""
	if repair.Branch != "" {
		precondition = "pull and then "
	}
	fmt.Fprintf(&message, "Note the id of HEAD, because edits made in your merge commits are not repeated.\n"+
		"Repeat your other commits without it, then push again:  %s\n"+
		"Or, to publish that work on purpose, %srun:  git push", repair.formatCommand(), precondition)
	for _, tip := range tips {
		fmt.Fprintf(&message, " -o %s=%s", api.PushOptionLand, tip)
	}
	return api.Refusef(api.CodeConflict, "%s origin %s", message.String(), QuotePaths("HEAD:"+refName))
}

// RefuseCopyWithOriginal refuses a push whose tip has both originalRevision and copyRevision, which the server made of it.
func RefuseCopyWithOriginal(originalRevision, copyRevision string, repair CopyRepair) error {
	return api.Refusef(api.CodeConflict, "This push has both commit %.12s and the copy of it that the server made, which is in %.12s.\n"+
		"A merge of the two silently drops a revert of either. Note the id of HEAD, because edits made in your merge commits are not repeated.\n"+
		"Repeat your other commits without it, then push again:  %s",
		originalRevision, copyRevision, repair.formatCommand())
}

// DescribeKeptTrackingRefs tells that a fetch from the replica at gitURL has not moved the remote-tracking refs of branches.
func DescribeKeptTrackingRefs(branches []string, gitURL string) string {
	return fmt.Sprintf("The replica's tip is stale, and lacks commits that this clone already has, so these branches were not fetched: %s\n"+
		"To merge that tip all the same:  git pull --no-rebase %s", FormatList(branches), QuotePaths(gitURL, branches[0]))
}
