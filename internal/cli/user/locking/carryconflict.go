package locking

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
)

// RefuseConflicts returns nil unless a file that p takes anew is in one of p.Conflicts, and job lacks KeepBoth.
// The user has already confirmed the conflicts among carried.
func (p carryPlan) refuseConflicts(job *lockJob, carried map[filekey.Key]carry.File) *api.Refusal {
	if job.options.KeepBoth {
		return nil
	}
	files := p.listNewFiles(carried)
	for _, paths := range p.Conflicts {
		isInConflict := pathspec.MatchFiles(paths)
		index := slices.IndexFunc(files, func(file api.CarriedFile) bool { return isInConflict(file.Link.Path) })
		if index < 0 {
			continue
		}
		file, confirmed := files[index], job.options
		confirmed.Take, confirmed.KeepBoth = true, true
		problem := "would leave one asset at " + refusal.DescribePaths(paths)
		if owner := filekey.GetGroupPath(paths[1]); filekey.FromPath(owner) == filekey.FromPath(paths[0]) {
			problem = "would separate " + explain.FormatName(paths[0]) + " from its sidecar"
		}
		lines := advice.Message{"Taking the latest edit " + problem + ". Nothing was taken or locked.", explain.DescribeLink(&file.Link)}
		if !file.IsBranchDeleted {
			lines = append(lines, advice.NewRemedy("If you lack that revision, merge its branch and choose a side", advice.Run("git causal merge", file.Link.Branch)))
		}
		refusal := *job.behind[0]
		refusal.Files = job.behind
		advice.SetMessage(&refusal, lines, advice.NewRemedy("Or keep both files, and correct them yourself", confirmed.BuildCommand()))
		return &refusal
	}
	return nil
}
