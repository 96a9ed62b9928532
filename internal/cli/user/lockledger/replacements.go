package lockledger

import (
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
)

// getReplacementID is unique, since a merge has one api.Replacement per author and source branch.
func getReplacementID(replacement api.Replacement) string {
	return replacement.Revision + " " + replacement.SourceBranch
}

// reportReplacements tells the user of each of replacements whose id is not in reportedIDs.
func reportReplacements(repo *gitrepo.Repository, reporter notice.Reporter, replacements []api.Replacement, reportedIDs []string) {
	for _, replacement := range replacements {
		if slices.Contains(reportedIDs, getReplacementID(replacement)) {
			continue
		}
		path := api.DecodePath(replacement.Path)
		files := explain.FormatName(path)
		if replacement.FileCount > 1 {
			files = fmt.Sprintf("%d files, such as %s,", replacement.FileCount, files)
		}
		reporter.Notify(notice.New(notice.KindReplaced, path,
			fmt.Sprintf("%s has replaced your unlanded edit of %s from branch %s, in merge %.12s on branch %s. Your commits are unchanged.",
				replacement.ReplacedBy, files, replacement.SourceBranch, replacement.Revision, replacement.Branch),
			advice.NewRemedy("List the versions", advice.Run("git causal log", repo.GetRelativePath(path)))))
	}
}
