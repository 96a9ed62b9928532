package locking

import (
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
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

func planCarry(
	ctx context.Context, server *connection.Connection, reporter notice.Reporter, branch api.Branch, parent oid.ID, paths []string, references ...api.CarryReference,
) (catchup.Plan, error) {
	defer reporter.StartSpinner("Checking", len(paths))()
	request := api.CarryRequest{Branch: branch.Name, Revision: connection.FormatID(parent), Paths: paths, References: references}
	reply, isStale, err := server.Early.PlanCarry(ctx, request)
	return catchup.Plan{CarryReply: reply, Parent: parent}, connection.RequireCurrent(isStale, err)
}

func getCarriedLink(file api.CarriedFile) api.Link { return file.Link }

// LoadCarriedFiles returns the version of each file that plan, a result of planCompleteCarry, takes.
func LoadCarriedFiles(ctx context.Context, repo *gitrepo.Repository, plan catchup.Plan) ([]carry.File, error) {
	if len(plan.Files) == 0 {
		return nil, nil
	}
	files, err := lookUpCarriedFiles(repo, plan)
	for index := 0; err == nil && index < len(files); index++ {
		err = mergeCarriedMode(repo, plan, &files[index])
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
func mergeCarriedMode(repo *gitrepo.Repository, plan catchup.Plan, file *carry.File) error {
	ours, err := repo.Trees.LookUpFile(plan.Parent, file.Path)
	if err != nil || ours.IsAbsent() || file.IsAbsent() || ours.Mode == file.Mode {
		return err
	}
	revision := plan.Revisions[file.Revision]
	mergeBase, err := repo.Ancestry.FindMergeBase(plan.Parent, revision)
	if err == nil {
		file.File, err = repo.MergeMode(file.File, mergeBase, plan.Parent, revision)
	}
	return err
}

// lookUpCarriedFiles returns the files of plan, in its order, as their revisions have them.
func lookUpCarriedFiles(repo *gitrepo.Repository, plan catchup.Plan) ([]carry.File, error) {
	isMissingFromTip := plan.FindKeys()
	if plan.TipPlan != nil {
		isMissingFromTip = plan.TipPlan.FindKeys()
	}
	var files []carry.File
	var groups []int
	for _, planned := range plan.Files {
		link, key := planned.Link, filekey.FromPath(planned.Link.Path)
		versions, err := repo.Trees.LookUpVersions(link.Path, plan.Revisions[link.Revision], plan.Parent)
		if err != nil {
			return nil, err
		}
		groups = append(groups, planned.Group)
		files = append(files, carry.File{
			File: versions[0], PreviousID: versions[1].ID,
			Revision: link.Revision, Author: link.Author, Branch: link.Branch,
			IsRequested: planned.Reason == api.CarryRequested,
			IsOnBranch:  !isMissingFromTip[key], Dependencies: slices.Clone(plan.Referred[key]),
		})
	}
	carry.JoinGroups(files, groups)
	return files, nil
}

// addAttributesFiles appends the attributes that keep files in LFS. Each serves the files of its directory.
func addAttributesFiles(ctx context.Context, repo *gitrepo.Repository, plan catchup.Plan, files []carry.File) ([]carry.File, error) {
	pathsByRevision := map[oid.ID][]string{}
	for _, file := range files {
		if revision := plan.Revisions[file.Revision]; file.Mode.IsRegular() {
			pathsByRevision[revision] = append(pathsByRevision[revision], file.Path)
		}
	}
	attributesFiles, err := lfsfiles.TrackWithLFS(ctx, repo, plan.Parent, pathsByRevision)
	if err != nil {
		return nil, err
	}
	keysByDirectory := map[string]filekey.Key{}
	for _, attributesFile := range attributesFiles {
		previous, err := repo.Trees.LookUpFile(plan.Parent, attributesFile.Path)
		if err != nil {
			return nil, err
		}
		key := filekey.FromPath(attributesFile.Path)
		keysByDirectory[path.Dir(string(key))] = key
		files = append(files, carry.File{File: attributesFile, PreviousID: previous.ID, IsMergeable: true})
	}
	for index, file := range files {
		if key, isNeeded := keysByDirectory[path.Dir(string(file.GetKey()))]; isNeeded {
			files[index].Dependencies = append(files[index].Dependencies, key)
		}
	}
	return files, nil
}

// AddDirectorySidecars appends the sidecars of the directories that files create. Without one, Unity generates
// another GUID for the directory, which conflicts when the other branch is merged.
func addDirectorySidecars(ctx context.Context, repo *gitrepo.Repository, plan catchup.Plan, files []carry.File) ([]carry.File, error) {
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
		sidecars, err := repo.Trees.ListSidecars(plan.Parent, directory)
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
				files[index].Dependencies = append(files[index].Dependencies, file.GetKey())
			}
		}
	}
	return files, nil
}

// findDirectorySidecars returns the first of created whose revision has missing sidecars of directory, and those.
// They can be in a later commit than the directory's first asset, as that asset's own can.
func findDirectorySidecars(repo *gitrepo.Repository,
	plan catchup.Plan, created []carry.File, directory string,
) (carry.File, []trees.File, error) {
	hasSameRevision := func(left, right carry.File) bool { return left.Revision == right.Revision }
	for _, file := range slices.CompactFunc(created, hasSameRevision) {
		sidecars, err := filestate.ListMissingSidecars(repo, plan.Parent, plan.Revisions[file.Revision], directory)
		if err != nil || len(sidecars) > 0 {
			return file, sidecars, err
		}
	}
	return carry.File{}, nil, nil
}
