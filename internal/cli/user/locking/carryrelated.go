package locking

import (
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/git/filekey"
)

// relatedChoiceKey has the choice for the commands that make none.
const relatedChoiceKey = "causal.related"

// getRelatedChoice treats an invalid setting as RelatedUndecided.
func getRelatedChoice(repo *gitrepo.Repository, options commandline.LockOptions) commandline.RelatedChoice {
	if options.IsForRestore {
		return commandline.RelatedOmitted // The restore replaces the carried version.
	}
	for _, choice := range []commandline.RelatedChoice{options.Related, commandline.RelatedChoice(strings.ToLower(repo.Config.Get(relatedChoiceKey)))} {
		if choice.FormatFlag() != "" {
			return choice
		}
	}
	return commandline.RelatedUndecided
}

// listUndecidedFiles returns those of r.related that a carry can take, and that plan does not take for the same
// requested path. planExtension returns the plan with further references: only the server knows which files are
// mergeable, and which have a later link in the parent.
func (r *referenceSearch) listUndecidedFiles(
	plan catchup.Plan, planExtension func([]api.CarryReference) (catchup.Plan, error),
) ([]catchup.RelatedFile, error) {
	planned := indexFiles(plan)
	var references []api.CarryReference
	for _, file := range r.related {
		if _, isPlanned := planned[filekey.FromPath(file.Path)]; !isPlanned {
			references = append(references, listReferences(file.Referrer, file.Path)...)
		}
	}
	extended := plan
	if references = r.selectNewReferences(plan, references); len(references) > 0 {
		var err error
		if extended, err = planExtension(references); err != nil {
			return nil, err
		}
	}
	isUndecided := extended.FindKeys()
	var undecided []catchup.RelatedFile
	for _, file := range r.related {
		key := filekey.FromPath(file.Path)
		if isUndecided[key] && planned[key].RequestedPath != file.Referrer.RequestedPath {
			undecided, isUndecided[key] = append(undecided, file), false
		}
	}
	return undecided, nil
}

func indexFiles(p catchup.Plan) map[filekey.Key]api.CarriedFile {
	files := make(map[filekey.Key]api.CarriedFile, len(p.Files))
	for _, file := range p.Files {
		files[filekey.FromPath(file.Link.Path)] = file
	}
	return files
}

// applyRelatedChoice makes --without-related for the files that job requests replace what the records of earlier
// carries have for them. A held file keeps its earlier choice, and so do the files that it needs.
func applyRelatedChoice(local localcarry.LocalCarries, plan catchup.Plan, job *lockJob) {
	if job.Options.Related != commandline.RelatedOmitted {
		return
	}
	isSettled := local.FindNeeded(func(key filekey.Key) bool { return local.IsHeld[key] })
	isRequested := pathspec.MatchFiles(job.request.Paths)
	isDecided := map[filekey.Key]bool{}
	for _, file := range plan.Files {
		key := filekey.FromPath(file.Link.Path)
		if !isSettled[key] && isRequested(file.RequestedPath) && local.Files[key].Revision == file.Link.Revision {
			isDecided[key] = true
		}
	}
	local.ForgetDependencies(isDecided)
}
