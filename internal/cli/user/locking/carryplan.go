package locking

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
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

func planCarry(
	ctx context.Context, server *connection.Connection, reporter notice.Reporter, branch api.Branch, parent oid.ID, paths []string, references ...api.CarryReference,
) (carryPlan, error) {
	defer reporter.StartSpinner("Checking", len(paths))()
	request := api.CarryRequest{Branch: branch.Name, Revision: connection.FormatID(parent), Paths: paths, References: references}
	reply, isStale, err := server.Early.PlanCarry(ctx, request)
	return carryPlan{CarryReply: reply, parent: parent}, connection.RequireCurrent(isStale, err)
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
func requireConfirmation(
	ctx context.Context, repo *gitrepo.Repository, job *lockJob, plan carryPlan, carried map[filekey.Key]carry.File,
) error {
	if refusal := plan.refuseConflicts(job, carried); refusal != nil {
		return refusal
	}
	if job.options.Take {
		return nil
	}
	// A plain lock has not fetched the tip, so the shared base stands for it.
	parent := cmp.Or(plan.parent, repo.SharedBase)
	replacing, err := listReplacingLinks(ctx, repo, parent, plan.listNewFiles(carried))
	if err != nil {
		return err
	}
	if len(replacing) > 0 {
		isMerged, err := positions.ContainsRevision(ctx, repo, parent, replacing[0].Revision)
		if err == nil && !isMerged {
			isMerged, err = positions.ContainsRevision(ctx, repo, repo.Head, replacing[0].Revision)
		}
		if err != nil {
			return err
		}
		return refuseReplacedEdits(job, replacing, parent, isMerged)
	}
	// An error leaves the confirmation required.
	isInHead := func(link *api.Link) bool {
		isContained, err := positions.ContainsRevision(ctx, repo, repo.Head, link.Revision)
		if err != nil || !isContained {
			return false
		}
		// HEAD can have a retracted edit on top of that revision.
		revision, _ := oid.Parse(link.Revision) // containsRevision has parsed it.
		versions, err := repo.Trees.LookUpVersions(link.Path, repo.Head, revision)
		return err == nil && versions[0].ID == versions[1].ID
	}
	if refusal := plan.refuseUnconfirmed(job, carried, isInHead); refusal != nil {
		return refusal
	}
	return nil
}

// listReplacingLinks returns the links of files that would replace an edit which parent has from outside the chain:
// from a time when the file needed no lock, or before an import. It omits the edits that an unpushed merge has replaced.
func listReplacingLinks(ctx context.Context, repo *gitrepo.Repository, parent oid.ID, files []api.CarriedFile) ([]api.Link, error) {
	var links []api.Link
	isMerged := map[string]bool{}
	for _, file := range files {
		if !file.ReplacesUnknown {
			continue
		}
		if _, isKnown := isMerged[file.Link.Revision]; !isKnown {
			var err error
			isMerged[file.Link.Revision], err = hasUnpushedMerge(ctx, repo, parent, file.Link.Revision)
			if err != nil {
				return nil, err
			}
		}
		// If HEAD has the version of parent, its merge with the carry takes the carried version.
		versions, err := repo.Trees.LookUpVersions(file.Link.Path, parent, repo.Head)
		if err != nil {
			return nil, err
		}
		if !isMerged[file.Link.Revision] || positions.HasSameContent(versions[0], versions[1]) {
			links = append(links, file.Link)
		}
	}
	return links, nil
}

// hasUnpushedMerge reports whether HEAD has merged revision into parent, which lacks it.
func hasUnpushedMerge(ctx context.Context, repo *gitrepo.Repository, parent oid.ID, revision string) (bool, error) {
	isInParent, err := positions.ContainsRevision(ctx, repo, parent, revision)
	if err != nil || isInParent {
		return false, err
	}
	isInHead, err := positions.ContainsRevision(ctx, repo, repo.Head, revision)
	if err != nil || !isInHead {
		return false, err
	}
	return repo.Ancestry.IsAncestor(parent, repo.Head)
}

// LoadCarriedFiles returns the version of each file that plan, a result of planCompleteCarry, takes.
func LoadCarriedFiles(ctx context.Context, repo *gitrepo.Repository, plan carryPlan) ([]carry.File, error) {
	if len(plan.Files) == 0 {
		return nil, nil
	}
	files, err := lookUpCarriedFiles(repo, plan)
	for index := 0; err == nil && index < len(files); index++ {
		err = mergeCarriedMode(ctx, repo, plan, &files[index])
	}
	if err == nil {
		files, err = addDirectorySidecars(ctx, repo, plan, files)
	}
	if err != nil {
		return nil, err
	}
	return addAttributesFiles(ctx, repo, plan, files)
}

// mergeCarriedMode gives file the executable bit that the parent of plan has, if only the parent has changed it.
func mergeCarriedMode(ctx context.Context, repo *gitrepo.Repository, plan carryPlan, file *carry.File) error {
	ours, err := repo.Trees.LookUpFile(plan.parent, file.Path)
	if err != nil || ours.IsAbsent() || file.IsAbsent() || ours.Mode == file.Mode {
		return err
	}
	revision := plan.revisions[file.Revision]
	mergeBase, err := repo.Ancestry.FindMergeBase(plan.parent, revision)
	if err == nil {
		file.File, err = repo.MergeMode(file.File, mergeBase, plan.parent, revision)
	}
	return err
}

// lookUpCarriedFiles returns the files of plan, in its order, as their revisions have them.
func lookUpCarriedFiles(repo *gitrepo.Repository, plan carryPlan) ([]carry.File, error) {
	isMissingFromTip := plan.findKeys()
	if plan.tipPlan != nil {
		isMissingFromTip = plan.tipPlan.findKeys()
	}
	var files []carry.File
	var groups []int
	for _, planned := range plan.Files {
		link, key := planned.Link, filekey.FromPath(planned.Link.Path)
		versions, err := repo.Trees.LookUpVersions(link.Path, plan.revisions[link.Revision], plan.parent)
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
func addAttributesFiles(ctx context.Context, repo *gitrepo.Repository, plan carryPlan, files []carry.File) ([]carry.File, error) {
	pathsByRevision := map[oid.ID][]string{}
	for _, file := range files {
		if revision := plan.revisions[file.Revision]; file.Mode.IsRegular() {
			pathsByRevision[revision] = append(pathsByRevision[revision], file.Path)
		}
	}
	attributesFiles, err := lfsfiles.TrackWithLFS(ctx, repo, plan.parent, pathsByRevision)
	if err != nil {
		return nil, err
	}
	keysByDirectory := map[string]filekey.Key{}
	for _, attributesFile := range attributesFiles {
		previous, err := repo.Trees.LookUpFile(plan.parent, attributesFile.Path)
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

// AddDirectorySidecars appends the sidecars of the directories that files create. Without one, Unity generates
// another GUID for the directory, which conflicts when the other branch is merged.
func addDirectorySidecars(ctx context.Context, repo *gitrepo.Repository, plan carryPlan, files []carry.File) ([]carry.File, error) {
	createdIndexes, hasDelete := map[string][]int{}, map[string]bool{}
	for index, file := range files {
		for directory := path.Dir(file.Path); directory != "."; directory = path.Dir(directory) {
			if file.IsAbsent() {
				hasDelete[directory] = true
			} else if file.PreviousID.IsZero() {
				createdIndexes[directory] = append(createdIndexes[directory], index)
			}
		}
	}
	// A directory that the other branch moved keeps its GUID at the old path here, and no GUID may occur twice.
	isUsedGUID := map[string]bool{}
	for directory := range hasDelete {
		sidecars, err := repo.Trees.ListSidecars(plan.parent, directory)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			isUsedGUID[snapshot.ReadGUID(ctx, repo, sidecar)] = true
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(createdIndexes)) {
		indexes := createdIndexes[directory]
		created := sliceutil.MapSlice(indexes, func(index int) carry.File { return files[index] })
		first, sidecars, err := findDirectorySidecars(repo, plan, created, directory)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range sidecars {
			if guid := snapshot.ReadGUID(ctx, repo, sidecar); guid == "" || isUsedGUID[guid] {
				continue
			}
			file := carry.File{
				File: sidecar, Revision: first.Revision, Author: first.Author, Branch: first.Branch,
				IsMergeable: true, IsOnBranch: first.IsOnBranch,
			}
			files = append(files, file)
			for _, index := range indexes {
				files[index].Needs = append(files[index].Needs, file.GetKey())
			}
		}
	}
	return files, nil
}

// findDirectorySidecars returns the first of created whose revision has missing sidecars of directory, and those.
// They can be in a later commit than the directory's first asset, as that asset's own can.
func findDirectorySidecars(repo *gitrepo.Repository,
	plan carryPlan, created []carry.File, directory string,
) (carry.File, []trees.File, error) {
	hasSameRevision := func(left, right carry.File) bool { return left.Revision == right.Revision }
	for _, file := range slices.CompactFunc(created, hasSameRevision) {
		sidecars, err := filestate.ListMissingSidecars(repo, plan.parent, plan.revisions[file.Revision], directory)
		if err != nil || len(sidecars) > 0 {
			return file, sidecars, err
		}
	}
	return carry.File{}, nil, nil
}
