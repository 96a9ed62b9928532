package artist

import (
	"cmp"
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// carryPlan is the server's list of what a child of parent must take for some files to be usable.
type carryPlan struct {
	api.CarryReply
	parent oid.ID
	// revisions and referred are set by planCompleteCarry. referred maps a file to those that it refers to.
	revisions map[string]oid.ID
	referred  map[filekey.Key][]filekey.Key
	// undecidedFiles, also set by planCompleteCarry, need the user's RelatedChoice.
	undecidedFiles []relatedFile
	// tipPlan is set if parent is older than the branch's tip. It is the plan for that tip.
	tipPlan *carryPlan
}

func (s *Session) planCarry(
	ctx context.Context, branch api.Branch, parent oid.ID, paths []string, references ...api.CarryReference,
) (carryPlan, error) {
	defer s.reporter.StartSpinner("Checking", len(paths))()
	request := api.CarryRequest{Branch: branch.Name, Revision: formatID(parent), Paths: paths, References: references}
	reply, isStale, err := s.early.planCarry(ctx, request)
	return carryPlan{CarryReply: reply, parent: parent}, requireCurrent(isStale, err)
}

func getCarriedLink(file api.CarriedFile) api.Link { return file.Link }

// findKeys returns the set of all files that the plan takes.
func (p carryPlan) findKeys() map[filekey.Key]bool {
	keys := map[filekey.Key]bool{}
	for _, file := range p.Files {
		keys[filekey.FromPath(file.Link.Path)] = true
	}
	return keys
}

// requireConfirmation refuses a plan that needs the user's choice, unless job has it.
func (s *Session) requireConfirmation(
	ctx context.Context, job *lockJob, plan carryPlan, carried map[filekey.Key]carry.File,
) error {
	if refusal := plan.refuseConflicts(job, carried); refusal != nil {
		return refusal
	}
	if job.options.Take {
		return nil
	}
	// A plain lock has not fetched the tip, so the shared base stands for it.
	parent := cmp.Or(plan.parent, s.repo.SharedBase)
	replacing, err := s.listReplacingLinks(ctx, parent, plan.listNewFiles(carried))
	if err != nil {
		return err
	}
	if len(replacing) > 0 {
		isMerged, err := s.containsRevision(ctx, parent, replacing[0].Revision)
		if err == nil && !isMerged {
			isMerged, err = s.containsRevision(ctx, s.repo.Head, replacing[0].Revision)
		}
		if err != nil {
			return err
		}
		return refuseReplacedEdits(job, replacing, parent, isMerged)
	}
	// An error leaves the confirmation required.
	isInHead := func(link *api.Link) bool {
		isContained, err := s.containsRevision(ctx, s.repo.Head, link.Revision)
		if err != nil || !isContained {
			return false
		}
		// HEAD can have a retracted edit on top of that revision.
		revision, _ := oid.Parse(link.Revision) // containsRevision has parsed it.
		versions, err := s.repo.LookUpVersions(link.Path, s.repo.Head, revision)
		return err == nil && versions[0].ID == versions[1].ID
	}
	if refusal := plan.refuseUnconfirmed(job, carried, isInHead); refusal != nil {
		return refusal
	}
	return nil
}

// listReplacingLinks returns the links of files that would replace an edit which parent has from outside the chain:
// from a time when the file needed no lock, or before an import. It omits the edits that an unpushed merge has replaced.
func (s *Session) listReplacingLinks(ctx context.Context, parent oid.ID, files []api.CarriedFile) ([]api.Link, error) {
	var links []api.Link
	isMerged := map[string]bool{}
	for _, file := range files {
		if !file.ReplacesUnknown {
			continue
		}
		if _, isKnown := isMerged[file.Link.Revision]; !isKnown {
			var err error
			isMerged[file.Link.Revision], err = s.hasUnpushedMerge(ctx, parent, file.Link.Revision)
			if err != nil {
				return nil, err
			}
		}
		// If HEAD has the version of parent, its merge with the carry takes the carried version.
		versions, err := s.repo.LookUpVersions(file.Link.Path, parent, s.repo.Head)
		if err != nil {
			return nil, err
		}
		if !isMerged[file.Link.Revision] || hasSameContent(versions[0], versions[1]) {
			links = append(links, file.Link)
		}
	}
	return links, nil
}

// hasUnpushedMerge reports whether HEAD has merged revision into parent, which lacks it.
func (s *Session) hasUnpushedMerge(ctx context.Context, parent oid.ID, revision string) (bool, error) {
	isInParent, err := s.containsRevision(ctx, parent, revision)
	if err != nil || isInParent {
		return false, err
	}
	isInHead, err := s.containsRevision(ctx, s.repo.Head, revision)
	if err != nil || !isInHead {
		return false, err
	}
	return s.repo.IsAncestor(ctx, parent, s.repo.Head)
}

// loadCarriedFiles returns the version of each file that plan, a result of planCompleteCarry, takes.
func (s *Session) loadCarriedFiles(ctx context.Context, plan carryPlan) ([]carry.File, error) {
	if len(plan.Files) == 0 {
		return nil, nil
	}
	files, err := s.lookUpCarriedFiles(plan)
	for index := 0; err == nil && index < len(files); index++ {
		err = s.mergeCarriedMode(ctx, plan, &files[index])
	}
	if err == nil {
		files, err = s.addDirectorySidecars(ctx, plan, files)
	}
	if err != nil {
		return nil, err
	}
	return s.addAttributesFiles(ctx, plan, files)
}

// mergeCarriedMode gives file the executable bit that the parent of plan has, if only the parent has changed it.
func (s *Session) mergeCarriedMode(ctx context.Context, plan carryPlan, file *carry.File) error {
	ours, err := s.repo.LookUpFile(plan.parent, file.Path)
	if err != nil || ours.IsAbsent() || file.IsAbsent() || ours.Mode == file.Mode {
		return err
	}
	revision := plan.revisions[file.Revision]
	mergeBase, err := s.repo.FindMergeBase(ctx, plan.parent, revision)
	if err == nil {
		file.File, err = s.repo.MergeMode(file.File, mergeBase, plan.parent, revision)
	}
	return err
}

// lookUpCarriedFiles returns the files of plan, in its order, as their revisions have them.
func (s *Session) lookUpCarriedFiles(plan carryPlan) ([]carry.File, error) {
	isMissingFromTip := plan.findKeys()
	if plan.tipPlan != nil {
		isMissingFromTip = plan.tipPlan.findKeys()
	}
	var files []carry.File
	var groups []int
	for _, planned := range plan.Files {
		link, key := planned.Link, filekey.FromPath(planned.Link.Path)
		versions, err := s.repo.LookUpVersions(link.Path, plan.revisions[link.Revision], plan.parent)
		if err != nil {
			return nil, err
		}
		groups = append(groups, planned.Group)
		files = append(files, carry.File{
			File: versions[0], PreviousID: versions[1].ID,
			Revision: link.Revision, Author: link.Author, Branch: link.Branch,
			IsRequested: planned.Reason == api.CarryRequested,
			IsOnBranch:  !isMissingFromTip[key], Needs: slices.Clone(plan.referred[key]),
		})
	}
	carry.JoinGroups(files, groups)
	return files, nil
}

// addAttributesFiles appends the attributes that keep files in LFS. Each serves the files of its directory.
func (s *Session) addAttributesFiles(ctx context.Context, plan carryPlan, files []carry.File) ([]carry.File, error) {
	pathsByRevision := map[oid.ID][]string{}
	for _, file := range files {
		if revision := plan.revisions[file.Revision]; file.Mode.IsRegular() {
			pathsByRevision[revision] = append(pathsByRevision[revision], file.Path)
		}
	}
	attributesFiles, err := lfsfiles.TrackWithLFS(ctx, s.repo, plan.parent, pathsByRevision)
	if err != nil {
		return nil, err
	}
	keysByDirectory := map[string]filekey.Key{}
	for _, attributesFile := range attributesFiles {
		previous, err := s.repo.LookUpFile(plan.parent, attributesFile.Path)
		if err != nil {
			return nil, err
		}
		key := filekey.FromPath(attributesFile.Path)
		keysByDirectory[path.Dir(string(key))] = key
		files = append(files, carry.File{File: attributesFile, PreviousID: previous.ID, IsMergeable: true})
	}
	for index, file := range files {
		if key, isNeeded := keysByDirectory[path.Dir(string(file.GetKey()))]; isNeeded {
			files[index].Needs = append(files[index].Needs, key)
		}
	}
	return files, nil
}
