package locking

import (
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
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

// relatedFile is a file that referrer may need, although its search did not find it.
type relatedFile struct {
	path     string
	referrer api.CarriedFile
}

// listUndecidedFiles returns those of r.related that a carry can take, and that plan does not take for the same
// requested path. planExtension returns the plan with further references: only the server knows which files are
// mergeable, and which have a later link in the parent.
func (r *referenceSearch) listUndecidedFiles(
	plan carryPlan, planExtension func([]api.CarryReference) (carryPlan, error),
) ([]relatedFile, error) {
	planned := plan.indexFiles()
	var references []api.CarryReference
	for _, file := range r.related {
		if _, isPlanned := planned[filekey.FromPath(file.path)]; !isPlanned {
			references = append(references, listReferences(file.referrer, file.path)...)
		}
	}
	extended := plan
	if references = r.selectNewReferences(plan, references); len(references) > 0 {
		var err error
		if extended, err = planExtension(references); err != nil {
			return nil, err
		}
	}
	isUndecided := extended.findKeys()
	var undecided []relatedFile
	for _, file := range r.related {
		key := filekey.FromPath(file.path)
		if isUndecided[key] && planned[key].RequestedPath != file.referrer.RequestedPath {
			undecided, isUndecided[key] = append(undecided, file), false
		}
	}
	return undecided, nil
}

func (p carryPlan) indexFiles() map[filekey.Key]api.CarriedFile {
	files := make(map[filekey.Key]api.CarriedFile, len(p.Files))
	for _, file := range p.Files {
		files[filekey.FromPath(file.Link.Path)] = file
	}
	return files
}

// refuseUndecidedFiles returns nil unless the user must choose whether the carry takes related files.
func (p carryPlan) refuseUndecidedFiles(job *lockJob) *api.Refusal {
	if len(p.undecidedFiles) == 0 {
		return nil
	}
	referrers := sliceutil.MapSlice(p.undecidedFiles, func(file relatedFile) string { return file.referrer.Link.Path })
	lines := advice.Message{
		"Causal cannot tell which files the latest version of " + refusal.DescribePaths(slices.Compact(slices.Sorted(slices.Values(referrers)))) +
			" needs. Nothing was taken or locked.",
		explain.DescribeLink(&p.undecidedFiles[0].referrer.Link),
		"Its branch has added these files, or changed them in the same commits:",
	}
	for _, file := range p.undecidedFiles[:min(len(p.undecidedFiles), connection.MaxListedLocks)] {
		lines = append(lines, "  "+explain.FormatName(file.path))
	}
	if len(p.undecidedFiles) > connection.MaxListedLocks {
		lines = append(lines, fmt.Sprintf("  and %d more", len(p.undecidedFiles)-connection.MaxListedLocks))
	}
	included, omitted := job.options, job.options
	included.Related, omitted.Related = commandline.RelatedIncluded, commandline.RelatedOmitted
	refusal := *job.behind[0]
	refusal.Files = job.behind
	advice.SetMessage(&refusal, lines,
		advice.NewRemedy("Take them and all that they may need, to be published with your edit", included.BuildCommand()),
		advice.NewRemedy("Or do without them, since it does not use them", omitted.BuildCommand()))
	return &refusal
}
