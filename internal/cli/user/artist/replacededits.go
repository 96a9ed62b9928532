package artist

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/git/filekey"
)

// getReplacementID is unique, since a merge has one api.Replacement per author and source branch.
func getReplacementID(replacement api.Replacement) string {
	return replacement.Revision + " " + replacement.SourceBranch
}

// reportReplacements tells the user of each of replacements whose id is not in reportedIDs.
func (s *Session) reportReplacements(replacements []api.Replacement, reportedIDs []string) {
	for _, replacement := range replacements {
		if slices.Contains(reportedIDs, getReplacementID(replacement)) {
			continue
		}
		path := api.DecodePath(replacement.Path)
		files := explain.FormatName(path)
		if replacement.FileCount > 1 {
			files = fmt.Sprintf("%d files, such as %s,", replacement.FileCount, files)
		}
		s.reporter.Notify(Notice{Kind: NoticeReplaced, Path: path, Message: fmt.Sprintf(
			"%s has replaced your unlanded edit of %s from branch %s, in merge %.12s on branch %s. Your commits are unchanged.\n"+
				"List the versions:  git causal log %s",
			replacement.ReplacedBy, files, replacement.SourceBranch, replacement.Revision, replacement.Branch,
			explain.QuotePaths(s.repo.GetRelativePath(path)))})
	}
}

// groupForeignHeads returns those of paths whose head another user has pushed to another branch.
func (s *Session) groupForeignHeads(ctx context.Context, paths []string) (sourcePaths, error) {
	statuses, _, err := s.checkFiles(ctx, api.Branch{Name: s.repo.Branch}, s.getBaseRevision(), mapSlice(paths, api.EncodePath))
	sources := sourcePaths{}
	for index, status := range statuses {
		if head := status.Head; head != nil && !head.IsBase && head.Branch != s.repo.Branch && head.Author != s.credentials.GetAccountName() {
			sources.add(head.Author, head.Branch, paths[index])
		}
	}
	return sources, err
}

// listOverwrittenPaths returns the files whose head the merge discards.
func (p *mergePlan) listOverwrittenPaths() (paths []string) {
	for _, lock := range p.locks {
		if lock.IsOverwrite {
			paths = append(paths, api.DecodePath(lock.Path))
		}
	}
	return paths
}

// formatKeepTrailers returns a trailer for each carried file of job.ours that the user has kept in a conflict of plan.
// Without that carry the merge would have another result, so the file must count as edited.
func (s *Session) formatKeepTrailers(ctx context.Context, job *mergeJob, plan mergePlan) (string, error) {
	keptPaths := slices.DeleteFunc(slices.Clone(plan.correctedPaths), func(path string) bool { return !job.keepsOurs.Match(path) })
	if len(keptPaths) == 0 {
		return "", nil
	}
	local, err := s.readCarries(ctx, api.Branch{Name: s.repo.Branch, Scope: job.scope}, job.ours)
	if err != nil {
		return "", err
	}
	var lines []string
	for _, path := range keptPaths {
		if file, isCarried := local.Files[filekey.FromPath(path)]; isCarried {
			lines = append(lines, carry.FormatKeepTrailer(file))
		}
	}
	return strings.Join(lines, ""), nil
}
