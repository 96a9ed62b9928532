package artist

import (
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/filekey"
)

// RelatedChoice says whether a carry of a file of an unknown format takes its related files: the assets that its
// branch has added or changed in the same commits, and that no search has found in it.
type RelatedChoice string

// Values of a RelatedChoice, and of relatedChoiceKey.
const (
	RelatedUndecided RelatedChoice = "ask"
	RelatedIncluded  RelatedChoice = "with"
	RelatedOmitted   RelatedChoice = "without"
)

// relatedChoiceKey has the choice for the commands that make none.
const relatedChoiceKey = "causal.related"

// formatFlag returns the flag of the choice and a space, or "".
func (c RelatedChoice) formatFlag() string {
	if c != RelatedIncluded && c != RelatedOmitted {
		return ""
	}
	return "--" + string(c) + "-related "
}

// getRelatedChoice treats an invalid setting as RelatedUndecided.
func (s *Session) getRelatedChoice(options LockOptions) RelatedChoice {
	if options.isForRestore {
		return RelatedOmitted // The restore replaces the carried version.
	}
	for _, choice := range []RelatedChoice{options.Related, RelatedChoice(strings.ToLower(s.repo.Config.Get(relatedChoiceKey)))} {
		if choice.formatFlag() != "" {
			return choice
		}
	}
	return RelatedUndecided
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
	referrers := mapSlice(p.undecidedFiles, func(file relatedFile) string { return file.referrer.Link.Path })
	lines := []string{
		"Causal cannot tell which files the latest version of " + describePaths(slices.Compact(slices.Sorted(slices.Values(referrers)))) +
			" needs. Nothing was taken or locked.",
		explain.DescribeLink(&p.undecidedFiles[0].referrer.Link),
		"Its branch has added these files, or changed them in the same commits:",
	}
	for _, file := range p.undecidedFiles[:min(len(p.undecidedFiles), maxListedLocks)] {
		lines = append(lines, "  "+explain.FormatName(file.path))
	}
	if len(p.undecidedFiles) > maxListedLocks {
		lines = append(lines, fmt.Sprintf("  and %d more", len(p.undecidedFiles)-maxListedLocks))
	}
	included, omitted := job.options, job.options
	included.Related, omitted.Related = RelatedIncluded, RelatedOmitted
	refusal := *job.behind[0]
	refusal.Files, refusal.Message = job.behind, strings.Join(append(lines,
		"Take them and all that they may need, to be published with your edit:  "+included.formatCommand(),
		"Or do without them, since it does not use them:  "+omitted.formatCommand(),
	), "\n")
	return &refusal
}
