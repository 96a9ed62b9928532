package catchup

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Version names a link.
type Version struct{ Path, Revision string }

// LinkFacts is how the revision of a link relates to HEAD, and to the parent of a plan. The zero value requires a confirmation.
type LinkFacts struct {
	IsInParent, IsInHead bool
	// HeadHasLinkContent and HeadHasParentContent compare the link's file in HEAD with that in its revision, and in the parent.
	HeadHasLinkContent, HeadHasParentContent bool
}

// Facts is what the clone knows of the history that a confirmation depends on.
type Facts struct {
	// Parent is the plan's, or the shared base if a plain lock has not fetched the tip.
	Parent         oid.ID
	IsParentInHead bool
	// Links has the results for ListQuestionedVersions.
	Links map[Version]LinkFacts
}

func (f Facts) getLink(link *api.Link) LinkFacts { return f.Links[Version{link.Path, link.Revision}] }

// isGone reports a head that deletes or moves its file.
func isGone(head *api.Link) bool { return head != nil && (head.Content == "" || head.MovedToCount > 0) }

// ListQuestionedVersions returns the links whose facts Confirm may need.
func (p Plan) ListQuestionedVersions(request Request) (versions []Version) {
	for _, file := range p.Files {
		if file.ReplacesUnknown {
			versions = append(versions, Version{file.Link.Path, file.Link.Revision})
		}
	}
	for _, file := range request.Behind {
		if isGone(file.MissingLink) {
			versions = append(versions, Version{file.MissingLink.Path, file.MissingLink.Revision})
		}
	}
	return versions
}

// Confirm returns nil unless p needs a choice that request does not have. carried are the files of the branch's present carries.
func (p Plan) Confirm(request Request, carried map[filekey.Key]carry.File, facts Facts) *api.Refusal {
	refusal := p.refuseConflicts(request, carried)
	if refusal == nil && !request.Options.Take {
		refusal = cmp.Or(p.refuseReplacingLinks(request, carried, facts), p.refuseUnconfirmed(request, carried, facts))
	}
	return cmp.Or(refusal, p.refuseUndecidedFiles(request))
}

// refuseReplacingLinks returns nil unless p would replace an edit that its parent has from outside the chain: from a time when
// the file needed no lock, or before an import. An edit that an unpushed merge has already replaced needs no choice.
func (p Plan) refuseReplacingLinks(request Request, carried map[filekey.Key]carry.File, facts Facts) *api.Refusal {
	var files []api.CarriedFile
	for _, file := range p.ListNewFiles(carried) {
		known := facts.getLink(&file.Link)
		hasUnpushedMerge := !known.IsInParent && known.IsInHead && facts.IsParentInHead
		// If HEAD has the version of the parent, its merge with the carry takes the carried version.
		if file.ReplacesUnknown && (!hasUnpushedMerge || known.HeadHasParentContent) {
			files = append(files, file)
		}
	}
	if len(files) == 0 {
		return nil
	}
	first := facts.getLink(&files[0].Link)
	return refuseReplacedEdits(request, files, facts.Parent, first.IsInParent || first.IsInHead)
}

// refuseConflicts returns nil unless a file that p takes anew is in one of p.Conflicts, and request lacks KeepBoth.
// The user has already confirmed the conflicts among carried.
func (p Plan) refuseConflicts(request Request, carried map[filekey.Key]carry.File) *api.Refusal {
	if request.Options.KeepBoth {
		return nil
	}
	files := p.ListNewFiles(carried)
	for _, paths := range p.Conflicts {
		isInConflict := pathspec.MatchFiles(paths)
		index := slices.IndexFunc(files, func(file api.CarriedFile) bool { return isInConflict(file.Link.Path) })
		if index < 0 {
			continue
		}
		file, confirmed := files[index], request.Options
		confirmed.Take, confirmed.KeepBoth = true, true
		problem := "would leave one asset at " + refusal.DescribePaths(paths)
		if owner := filekey.GetGroupPath(paths[1]); filekey.FromPath(owner) == filekey.FromPath(paths[0]) {
			problem = "would separate " + explain.FormatName(paths[0]) + " from its sidecar"
		}
		lines := advice.Message{"Taking the latest edit " + problem + ". Nothing was taken or locked.", explain.DescribeLink(&file.Link)}
		if !file.IsBranchDeleted {
			lines = append(lines, advice.NewRemedy("If you lack that revision, merge its branch and choose a side", advice.Run("git causal merge", getMergeSource(file))))
		}
		refusal := *request.Behind[0]
		refusal.Files = request.Behind
		advice.SetMessage(&refusal, lines, advice.NewRemedy("Or keep both files, and correct them yourself", confirmed.BuildCommand()))
		return &refusal
	}
	return nil
}

// refuseUndecidedFiles returns nil unless the user must choose whether the carry takes related files.
func (p Plan) refuseUndecidedFiles(request Request) *api.Refusal {
	if len(p.UndecidedFiles) == 0 {
		return nil
	}
	referrers := sliceutil.MapSlice(p.UndecidedFiles, func(file RelatedFile) string { return file.Referrer.Link.Path })
	lines := advice.Message{
		"Causal cannot tell which files the latest version of " + refusal.DescribePaths(sliceutil.ListDistinct(referrers)) +
			" needs. Nothing was taken or locked.",
		explain.DescribeLink(&p.UndecidedFiles[0].Referrer.Link),
		"Its branch has added these files, or changed them in the same commits:",
	}
	for _, file := range p.UndecidedFiles[:min(len(p.UndecidedFiles), connection.MaxListedLocks)] {
		lines = append(lines, "  "+explain.FormatName(file.Path))
	}
	if len(p.UndecidedFiles) > connection.MaxListedLocks {
		lines = append(lines, fmt.Sprintf("  and %d more", len(p.UndecidedFiles)-connection.MaxListedLocks))
	}
	included, omitted := request.Options, request.Options
	included.Related, omitted.Related = commandline.RelatedIncluded, commandline.RelatedOmitted
	refusal := *request.Behind[0]
	refusal.Files = request.Behind
	advice.SetMessage(&refusal, lines,
		advice.NewRemedy("Take them and all that they may need, to be published with your edit", included.BuildCommand()),
		advice.NewRemedy("Or do without them, since it does not use them", omitted.BuildCommand()))
	return &refusal
}

// refuseUnconfirmed returns nil unless the sync needs the user's choice: it takes a delete
// or a move, work whose branch is gone, or many files.
func (p Plan) refuseUnconfirmed(request Request, carried map[filekey.Key]carry.File, facts Facts) *api.Refusal {
	files := p.ListNewFiles(carried)
	asked := files
	if request.Options.IsForRestore {
		asked = slices.DeleteFunc(slices.Clone(files), func(file api.CarriedFile) bool {
			return file.Reason == api.CarryRequested || file.Reason == api.CarryRetracted
		})
	}
	cause, link := findConfirmationCause(asked)
	// A pull that removes a file which the user has named would leave a lock on nothing.
	for _, file := range request.Behind {
		_, isCarried := carried[filekey.FromPath(file.Path)]
		head := file.MissingLink
		if link != nil || !isGone(head) || isCarried || !request.HasOnlyFiles || request.Options.IsForRestore {
			continue
		}
		// HEAD can have a retracted edit on top of that revision.
		if known := facts.getLink(head); !known.IsInHead || !known.HeadHasLinkContent {
			cause, link = describeDelete(file.Path, head), head
		}
	}
	if link == nil {
		return nil
	}
	confirmed := request.Options
	confirmed.Take = true
	cause = describeReference(files, link) + cause
	return RefuseBehind(request.Behind, files, cause+" Nothing was taken or locked.", link, confirmed)
}

// findConfirmationCause returns a nil link if files can be taken without asking.
func findConfirmationCause(files []api.CarriedFile) (cause string, link *api.Link) {
	for _, file := range files {
		if file.IsBranchDeleted {
			return fmt.Sprintf("%s has an edit that never landed, and its branch %s is gone.",
				explain.FormatName(file.Link.Path), file.Link.Branch), &file.Link
		}
	}
	for _, file := range files {
		// The base link of a file that the trunk lacks is no delete. A sidecar goes with its asset, which is asked about.
		_, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(file.Link.Path))
		if file.Link.Index > 0 && !isSidecar && (file.Link.Content == "" || file.Link.MovedToCount > 0) {
			return describeDelete(file.Link.Path, &file.Link), &file.Link
		}
	}
	if len(files)-1 > localcarry.MaxUnconfirmedFiles {
		return fmt.Sprintf("Taking the latest edits would change %d files.", len(files)), &files[0].Link
	}
	return "", nil
}
