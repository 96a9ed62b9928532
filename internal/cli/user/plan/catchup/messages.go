package catchup

import (
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// groupPlannedFiles returns all of files, and the requested ones that a retract can void.
func groupPlannedFiles(files []api.CarriedFile) (all, retractable localcarry.SourcePaths) {
	all, retractable = localcarry.SourcePaths{}, localcarry.SourcePaths{}
	for _, file := range files {
		all.Add(file.Link.Author, file.Link.Branch, file.Link.Path)
		if file.IsUnlanded && file.Reason == api.CarryRequested {
			retractable.Add(file.Link.Author, file.Link.Branch, file.Link.Path)
		}
	}
	return all, retractable
}

// DescribeTaken says whose work a sync has brought and, with offersRetract, how to do without it.
func (p Plan) DescribeTaken(carried map[filekey.Key]carry.File, offersRetract bool) advice.Message {
	if len(p.Files) == 0 {
		return nil
	}
	all, retractable := groupPlannedFiles(p.ListNewFiles(carried))
	lines := advice.Message{all.Describe("Taken from other branches. It is published only when you submit your edit of it:")}
	if len(retractable) == 0 || !offersRetract {
		return lines
	}
	lines = append(lines,
		"To edit your branch's version instead, unlock the file and have that edit retracted. It stays recoverable.")
	return append(lines, retractable.ListRetractCommands()...)
}

// DescribeMergeableReferences names the scripts and other text that the carried files refer to and the branch lacks.
func (p Plan) DescribeMergeableReferences() advice.Message {
	if len(p.MergeableReferences) == 0 {
		return nil
	}
	first := p.MergeableReferences[0]
	paths := sliceutil.MapSlice(p.MergeableReferences, func(reference api.CarryReference) string { return reference.Path })
	slices.Sort(paths)
	source := first.Revision
	for _, file := range p.Files {
		if file.Link.Revision == first.Revision {
			source = getMergeSource(file)
		}
	}
	return advice.Message{
		explain.FormatName(first.RequestedPath) + " refers to " + refusal.DescribePaths(paths) +
			", which your branch lacks or has in another version. Mergeable files are not taken.",
		advice.NewRemedy("If you need them, merge all of that work into your branch", advice.Run("git causal merge", source)),
	}
}

// getMergeSource returns the argument of a "git causal merge" that brings the revision of file.
func getMergeSource(file api.CarriedFile) string {
	if file.HasBranch {
		return file.Link.Branch
	}
	return file.Link.Revision
}

// describeReference returns a sentence that names the reference for which files has link, or "" if there is none.
func describeReference(files []api.CarriedFile, link *api.Link) string {
	index := slices.IndexFunc(files, func(file api.CarriedFile) bool { return file.Link.Path == link.Path })
	if index < 0 {
		return ""
	}
	sentence := ""
	for _, file := range files {
		if file.Group != files[index].Group {
			continue
		}
		if file.Reason == api.CarryRequested {
			return ""
		}
		if file.Reason == api.CarryReferenced && sentence == "" {
			sentence = explain.FormatName(file.RequestedPath) + " needs " + explain.FormatName(file.Link.Path) + ". "
		}
	}
	return sentence
}

// refuseReplacedEdits offers the choice between the edits of parent, the branch's tip, and files, which lack them.
// isMerged reports that parent or HEAD descends from the revision of files[0], so that a merge would change nothing.
func refuseReplacedEdits(request Request, files []api.CarriedFile, parent oid.ID, isMerged bool) *api.Refusal {
	confirmed := request.Options
	confirmed.Take = true
	paths := sliceutil.MapSlice(files, func(file api.CarriedFile) string { return file.Link.Path })
	keepAdvice := advice.NewRemedy("Merge that branch, and choose the version", advice.Run("git causal merge", getMergeSource(files[0])))
	if isMerged {
		keepAdvice = advice.NewRemedy("Lock it, and keep your branch's version as a new edit", confirmed.BuildCommand(), explain.BuildRestoreCommand(parent.String(), paths...))
	}
	result := *request.Behind[0]
	result.Files = request.Behind
	advice.SetMessage(&result,
		"Your branch edited "+refusal.DescribePaths(paths)+
			" while it needed no lock, and the latest version lacks that edit.",
		explain.DescribeLink(&files[0].Link),
		"Nothing was taken or locked.",
		keepAdvice,
		advice.NewRemedy("Or discard your branch's edit, if it is obsolete", confirmed.BuildCommand()))
	return &result
}

func describeDelete(filePath string, link *api.Link) string {
	return fmt.Sprintf("%s %s on branch %s.", explain.FormatName(filePath), explain.DescribeDelete(link), link.Branch)
}

// RefuseBehind returns one short refusal for any number of files. files are those that command would take.
func RefuseBehind(
	behind []*api.Refusal, files []api.CarriedFile, firstLine string, link *api.Link, command commandline.LockOptions,
) *api.Refusal {
	lines := append(advice.Message{firstLine, explain.DescribeLink(link)}, explain.DescribeAddedFiles(link))
	all, retractable := groupPlannedFiles(files)
	if len(files) > 1 {
		lines = append(lines, all.Describe("Your branch lacks:"))
	}
	lines = append(lines, advice.NewRemedy("Take it, which publishes nothing until you submit", command.BuildCommand()))
	if len(link.Added) > 0 {
		command.Paths = slices.Concat(command.Paths, link.Added)
		lines = append(lines, advice.NewRemedy("Or take it with the added files, if one replaces it", command.BuildCommand()))
	}
	if len(retractable) > 0 {
		lines = append(lines, "Or keep your branch's version, and have the other retracted. It stays recoverable.")
	}
	refusal := *behind[0]
	refusal.Files = behind
	advice.SetMessage(&refusal, lines, retractable.ListRetractCommands())
	return &refusal
}

// ExplainConflict returns any error unchanged, except a conflict with files of the plan. Those are
// on other branches, so merging the user's own branch would not resolve it.
func (p Plan) ExplainConflict(err error) error {
	conflict, isConflict := errors.AsType[*rewrite.ConflictError](err)
	if !isConflict {
		return err
	}
	isCarried := p.FindKeys()
	paths := slices.DeleteFunc(slices.Clone(conflict.Paths), func(path string) bool {
		return !isCarried[filekey.FromPath(path)]
	})
	if len(paths) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits,
		"Your unpushed change to "+refusal.SummarizePaths(paths)+" conflicts with a newer edit. Nothing was changed.",
		advice.NewRemedy("Save your version, then try again", advice.Run("git causal rescue", paths...)))
}
