package artist

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/git/oid"
)

// carryPlan is the server's list of what a child of parent must take for some files to be usable.
type carryPlan struct {
	api.CarryReply
	parent oid.ID
	// tipPlan is set if parent is older than the branch's tip. It is the plan for that tip.
	tipPlan *carryPlan
}

func (s *Session) planCarry(ctx context.Context, branch api.Branch, parent oid.ID, paths []string) (carryPlan, error) {
	defer s.reporter.StartSpinner("Checking", len(paths))()
	request := api.CarryRequest{Branch: branch.Name, Revision: formatID(parent), Paths: paths}
	reply, isStale, err := s.server.PlanCarry(ctx, request)
	return carryPlan{CarryReply: reply, parent: parent}, requireCurrent(isStale, err)
}

func (p carryPlan) listAllFiles() []api.CarriedFile { return slices.Concat(p.Files, p.MergeableFiles) }

// findKeys returns the set of all files that the plan takes.
func (p carryPlan) findKeys() map[filekey.Key]bool {
	keys := map[filekey.Key]bool{}
	for _, file := range p.listAllFiles() {
		keys[filekey.FromPath(file.Link.Path)] = true
	}
	return keys
}

// requireConfirmation refuses a plan that needs the user's choice, unless job has it.
func (s *Session) requireConfirmation(
	ctx context.Context, job *lockJob, plan carryPlan, carried map[filekey.Key]carry.File,
) error {
	if job.options.Take {
		return nil
	}
	// A plain lock has not fetched the tip, so the shared base stands for it.
	replacing, err := s.listReplacingLinks(ctx, cmp.Or(plan.parent, s.workingCopy.SharedBase), plan.listNewFiles(carried))
	if err != nil {
		return err
	}
	if len(replacing) > 0 {
		return refuseReplacedEdits(job, replacing)
	}
	if refusal := plan.refuseUnconfirmed(job, carried); refusal != nil {
		return refusal
	}
	return nil
}

// listReplacingLinks returns the links of files that would replace an edit which parent
// has from outside the chain: from before the file needed a lock, or before an import.
func (s *Session) listReplacingLinks(ctx context.Context, parent oid.ID, files []api.CarriedFile) ([]api.Link, error) {
	var links []api.Link
	for _, file := range files {
		if file.ReplacesUnknown {
			links = append(links, file.Link)
		}
	}
	if len(links) == 0 || parent.IsZero() {
		return nil, nil
	}
	revisions, err := s.fetchRevisions(ctx, links)
	if err != nil {
		return nil, err
	}
	hasParent, err := s.workingCopy.IsAncestor(ctx, parent, s.workingCopy.Head)
	if err != nil {
		return nil, err
	}
	mergeBases, headBases := map[oid.ID]oid.ID{}, map[oid.ID]oid.ID{}
	var replacing []api.Link
	for _, link := range links {
		// An unpushed merge of the link and parent has already decided between the versions.
		headBase, err := s.findCachedMergeBase(ctx, s.workingCopy.Head, revisions[link.Revision], headBases)
		if err != nil {
			return nil, err
		}
		if hasParent && headBase == revisions[link.Revision] {
			continue
		}
		mergeBase, err := s.findCachedMergeBase(ctx, parent, revisions[link.Revision], mergeBases)
		if err != nil {
			return nil, err
		}
		versions, err := s.workingCopy.LookUpVersions(link.Path, parent, mergeBase)
		if err != nil {
			return nil, err
		}
		if versions[0].ID != versions[1].ID {
			replacing = append(replacing, link)
		}
	}
	return replacing, nil
}

// findCachedMergeBase uses mergeBases, which has the merge base of parent with each revision so far.
func (s *Session) findCachedMergeBase(
	ctx context.Context, parent, revision oid.ID, mergeBases map[oid.ID]oid.ID,
) (oid.ID, error) {
	if mergeBase, isKnown := mergeBases[revision]; isKnown {
		return mergeBase, nil
	}
	mergeBase, err := s.workingCopy.FindMergeBase(ctx, parent, revision)
	mergeBases[revision] = mergeBase
	return mergeBase, err
}

// loadCarriedFiles downloads the revisions of plan, and returns the version of each file
// to take. conflicts are the sidecars that could not be merged, and are left out.
func (s *Session) loadCarriedFiles(ctx context.Context, plan carryPlan) (files, conflicts []carry.File, err error) {
	if len(plan.Files) == 0 {
		return nil, nil, nil
	}
	var links []api.Link
	for _, file := range plan.listAllFiles() {
		links = append(links, file.Link)
	}
	revisions, err := s.fetchRevisions(ctx, links)
	if err != nil {
		return nil, nil, err
	}
	isMissingFromTip := plan.findKeys()
	if plan.tipPlan != nil {
		isMissingFromTip = plan.tipPlan.findKeys()
	}
	mergeBases := map[oid.ID]oid.ID{}
	pathsByRevision := map[oid.ID][]string{}
	for index, planned := range plan.listAllFiles() {
		link, revision := planned.Link, revisions[planned.Link.Revision]
		versions, err := s.workingCopy.LookUpVersions(link.Path, revision, plan.parent)
		if err != nil {
			return nil, nil, err
		}
		file := carry.File{
			File: versions[0], PreviousID: versions[1].ID,
			Revision: link.Revision, Author: link.Author, Branch: link.Branch,
			IsRequested: planned.Reason == api.CarryRequested, IsMergeable: index >= len(plan.Files),
			IsOnBranch: !isMissingFromTip[filekey.FromPath(link.Path)],
		}
		if file.IsMergeable && planned.Reason == api.CarrySidecar {
			isMerged, err := s.mergeSidecar(ctx, &file, plan.parent, revision, mergeBases)
			if err != nil {
				return nil, nil, err
			}
			if !isMerged {
				conflicts = append(conflicts, file)
			}
			if file.ID == file.PreviousID {
				continue
			}
		}
		files = append(files, file)
		if file.Mode.IsRegular() {
			pathsByRevision[revision] = append(pathsByRevision[revision], file.Path)
		}
	}
	attributesFiles, err := s.workingCopy.TrackWithLFS(ctx, plan.parent, pathsByRevision)
	if err != nil {
		return nil, nil, err
	}
	for _, attributesFile := range attributesFiles {
		previous, err := s.workingCopy.LookUpFile(plan.parent, attributesFile.Path)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, carry.File{File: attributesFile, PreviousID: previous.ID, IsMergeable: true})
	}
	return files, conflicts, nil
}

// mergeSidecar replaces the version of file, which is that of revision, by its merge with
// the version at parent.
func (s *Session) mergeSidecar(
	ctx context.Context, file *carry.File, parent, revision oid.ID, mergeBases map[oid.ID]oid.ID,
) (isMerged bool, err error) {
	mergeBase, err := s.findCachedMergeBase(ctx, parent, revision, mergeBases)
	if err != nil {
		return false, err
	}
	versions, err := s.workingCopy.LookUpVersions(file.Path, mergeBase, parent)
	if err != nil {
		return false, err
	}
	ancestor, ours, theirs := versions[0], versions[1], file.File
	file.File, isMerged, err = s.workingCopy.MergeFile(ctx, ancestor.ID, ours, theirs)
	if isMerged || err != nil {
		return isMerged, err
	}
	// An earlier carry or squash gave parent a version of the other branch, which the merge base does not show.
	isSuperseded, err := s.workingCopy.HadContent(ctx, mergeBase, revision, file.Path, ours.ID)
	if isSuperseded {
		file.File = theirs
	}
	return isSuperseded, err
}

// trimSidecarSuffix returns the key of the file that key is the sidecar of, or else key.
func trimSidecarSuffix(key filekey.Key) filekey.Key {
	return filekey.Key(strings.TrimSuffix(string(key), chain.SidecarSuffix))
}
