package locking

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// referenceSearch finds the files that the files of a carry need and that its parent lacks. It runs in the client,
// which downloads those bytes for the checkout anyway.
type referenceSearch struct {
	reader branchReader
	choice commandline.RelatedChoice
	// decided has the files that an earlier sync has carried and that are still needed. Their records have the
	// user's choice for their related files.
	decided map[filekey.Key]carry.File
	// isSearched has each version that was searched, and isRequested each one that a plan was requested with.
	isSearched, isRequested map[fileVersion]bool
	// referred maps a carried file to the files that it needs.
	referred map[filekey.Key][]filekey.Key
	// isReferred has the files that a search has found.
	isReferred map[filekey.Key]bool
	// related has the files that the user may have to choose about.
	related []catchup.RelatedFile
}

type fileVersion struct {
	key      filekey.Key
	revision string
}

// planCompleteCarry is PlanCarry with the files that the carried ones refer to, and so on. If choice is
// RelatedUndecided, the plan lists the related files that it lacks.
func (l *Locker) planCompleteCarry(
	ctx context.Context, local localcarry.LocalCarries, parent oid.ID, paths []string, choice commandline.RelatedChoice, references ...api.CarryReference,
) (catchup.Plan, error) {
	search := referenceSearch{
		reader: branchReader{repo: l.repo, parent: parent, commitPaths: history.CommitPathCache{}, movedTo: map[string][]string{}},
		choice: choice, decided: map[filekey.Key]carry.File{},
		isSearched: map[fileVersion]bool{}, isRequested: map[fileVersion]bool{},
		referred: map[filekey.Key][]filekey.Key{}, isReferred: map[filekey.Key]bool{},
	}
	for key := range local.FindNeeded(func(key filekey.Key) bool { return local.IsHeld[key] }) {
		search.decided[key] = local.Files[key]
	}
	references = slices.Clip(references)
	for {
		plan, err := planCarry(ctx, l.server, l.reporter, local.Branch, parent, paths, references...)
		if err != nil {
			return plan, err
		}
		plan.Revisions, err = branches.FetchRevisions(ctx, l.repo, l.server, sliceutil.MapSlice(plan.Files, getCarriedLink))
		if err != nil {
			return plan, err
		}
		found, err := search.searchPlan(ctx, plan)
		if err != nil {
			return plan, err
		}
		if references = append(references, found...); len(found) > 0 {
			continue
		}
		plan.Referred = search.referred
		// The others are related files, or kept ones that have become mergeable.
		plan.MergeableReferences = slices.DeleteFunc(plan.MergeableReferences, func(reference api.CarryReference) bool {
			return !search.isReferred[filekey.FromPath(reference.Path)]
		})
		plan.UndecidedFiles, err = search.listUndecidedFiles(plan, func(related []api.CarryReference) (catchup.Plan, error) {
			return planCarry(ctx, l.server, l.reporter, local.Branch, parent, paths, slices.Concat(references, related)...)
		})
		return plan, err
	}
}

// searchPlan returns the references of the files that no earlier plan had.
func (r *referenceSearch) searchPlan(ctx context.Context, plan catchup.Plan) ([]api.CarryReference, error) {
	filesByRevision := map[string][]api.CarriedFile{}
	for _, file := range plan.Files {
		r.reader.movedTo[file.Link.Path] = file.Link.MovedTo
		if version := (fileVersion{filekey.FromPath(file.Link.Path), file.Link.Revision}); !r.isSearched[version] {
			r.isSearched[version] = true
			filesByRevision[version.revision] = append(filesByRevision[version.revision], file)
		}
	}
	var references []api.CarryReference
	for _, revision := range slices.Sorted(maps.Keys(filesByRevision)) {
		found, err := r.searchRevision(ctx, plan.Revisions[revision], filesByRevision[revision])
		if err != nil {
			return nil, err
		}
		references = append(references, found...)
	}
	return r.selectNewReferences(plan, references), nil
}

// selectNewReferences omits the references that were requested before, or that cannot raise a file of plan.
func (r *referenceSearch) selectNewReferences(plan catchup.Plan, references []api.CarryReference) (selected []api.CarryReference) {
	hasHead := map[filekey.Key]bool{}
	for _, file := range plan.Files {
		hasHead[filekey.FromPath(file.Link.Path)] = file.Reason == api.CarryRequested
	}
	for _, reference := range references {
		version := fileVersion{filekey.FromPath(reference.Path), reference.Revision}
		if !hasHead[version.key] && !r.isSearched[version] && !r.isRequested[version] {
			r.isRequested[version], selected = true, append(selected, reference)
		}
	}
	return selected
}

// searchRevision returns the references of files, which the carry takes from revision.
func (r *referenceSearch) searchRevision(ctx context.Context, revision oid.ID, files []api.CarriedFile) ([]api.CarryReference, error) {
	paths := sliceutil.MapSlice(files, func(file api.CarriedFile) string { return file.Link.Path })
	branch, referrers, err := r.reader.searchRevision(ctx, revision, paths)
	if err != nil {
		return nil, err
	}
	for index, referrer := range referrers {
		key := filekey.FromPath(referrer.Path)
		if decided := r.decided[key]; referrer.CanNeedChoice() && decided.Revision == files[index].Link.Revision {
			r.referred[key], referrers[index].IsComplete = append(r.referred[key], decided.Dependencies...), true
		}
	}
	decision := branch.Decide(referrers)
	var references []api.CarryReference
	for _, file := range files {
		needed := decision.Needed[file.Link.Path]
		references = append(references, listReferences(file, needed...)...)
		r.addEdges(file.Link.Path, needed...)
		for _, path := range needed {
			r.isReferred[filekey.FromPath(path)] = true
		}
	}
	if len(decision.Related) == 0 || r.choice == commandline.RelatedOmitted {
		return references, nil
	}
	relatedPaths := slices.Sorted(maps.Keys(decision.Related))
	if r.choice == commandline.RelatedUndecided {
		for _, path := range relatedPaths {
			r.related = append(r.related, catchup.RelatedFile{Path: path, Referrer: files[decision.Related[path]]})
		}
		return references, nil
	}
	// Edges through one referrer keep the record linear in its files.
	hub := files[decision.Related[relatedPaths[0]]]
	for _, referrer := range referrers {
		if referrer.CanNeedChoice() {
			r.addEdges(referrer.Path, hub.Link.Path)
		}
	}
	r.addEdges(hub.Link.Path, relatedPaths...)
	return append(references, listReferences(hub, relatedPaths...)...), nil
}

func (r *referenceSearch) addEdges(sourcePath string, neededPaths ...string) {
	key := filekey.FromPath(sourcePath)
	r.referred[key] = append(r.referred[key], sliceutil.MapSlice(neededPaths, filekey.FromPath)...)
}

// listReferences requests paths as the revision of referrer has them.
func listReferences(referrer api.CarriedFile, paths ...string) []api.CarryReference {
	return sliceutil.MapSlice(paths, func(path string) api.CarryReference {
		return api.CarryReference{Path: path, Revision: referrer.Link.Revision, RequestedPath: referrer.RequestedPath}
	})
}
