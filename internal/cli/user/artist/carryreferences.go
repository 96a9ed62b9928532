package artist

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/reference"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxSearchedSize is the number of bytes at the start of an asset in which references count.
	maxSearchedSize = 1 << 30
	// maxConcurrentSearches bounds the downloads that run at once.
	maxConcurrentSearches = 8
)

// referenceSearch finds the files that the files of a carry refer to and that its parent lacks. It runs in the client,
// which downloads those bytes for the checkout anyway.
type referenceSearch struct {
	workingCopy *workcopy.Copy
	parent      oid.ID
	// isSearched has each version that was searched, as its revision followed by its path.
	isSearched map[string]bool
	mutex      sync.Mutex
	// referred maps a carried file to the files that it refers to.
	referred map[filekey.Key][]filekey.Key
}

// planCompleteCarry is planCarry with the files that the carried ones refer to, and so on.
func (s *Session) planCompleteCarry(
	ctx context.Context, branch api.Branch, parent oid.ID, paths []string, references ...api.CarryReference,
) (carryPlan, error) {
	search := referenceSearch{
		workingCopy: s.workingCopy, parent: parent,
		isSearched: map[string]bool{}, referred: map[filekey.Key][]filekey.Key{},
	}
	references = slices.Clip(references)
	for {
		plan, err := s.planCarry(ctx, branch, parent, paths, references...)
		if err != nil {
			return plan, err
		}
		plan.revisions, err = s.fetchRevisions(ctx, mapSlice(plan.Files, getCarriedLink))
		if err != nil {
			return plan, err
		}
		found, err := search.searchPlan(ctx, plan)
		plan.referred = search.referred
		if err != nil || len(found) == 0 {
			return plan, err
		}
		references = append(references, found...)
	}
}

// searchPlan returns the references of the files that no earlier plan had.
func (r *referenceSearch) searchPlan(ctx context.Context, plan carryPlan) ([]api.CarryReference, error) {
	filesByRevision := map[string][]api.CarriedFile{}
	for _, file := range plan.Files {
		if version := file.Link.Revision + file.Link.Path; !r.isSearched[version] {
			r.isSearched[version] = true
			filesByRevision[file.Link.Revision] = append(filesByRevision[file.Link.Revision], file)
		}
	}
	var references []api.CarryReference
	isPlanned := plan.findKeys()
	for revision, files := range filesByRevision {
		found, err := r.searchRevision(ctx, plan.revisions[revision], files)
		if err != nil {
			return nil, err
		}
		for _, reference := range found {
			if key := filekey.FromPath(reference.Path); !isPlanned[key] {
				isPlanned[key], references = true, append(references, reference)
			}
		}
	}
	return references, nil
}

// searchRevision returns the references of files, as revision has them.
func (r *referenceSearch) searchRevision(
	ctx context.Context, revision oid.ID, files []api.CarriedFile,
) ([]api.CarryReference, error) {
	candidates, err := r.listCandidates(ctx, revision)
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	index, err := r.indexCandidates(ctx, revision, candidates)
	if err != nil {
		return nil, err
	}
	versions := make([]workcopy.File, len(files))
	for offset, file := range files {
		versions[offset], err = r.workingCopy.LookUpFile(revision, file.Link.Path)
		if err != nil {
			return nil, err
		}
	}
	present := slices.DeleteFunc(slices.Clone(versions), workcopy.File.IsAbsent)
	if err := r.workingCopy.PrefetchFiles(ctx, present); err != nil {
		return nil, err
	}
	var references []api.CarryReference
	var searches errgroup.Group
	searches.SetLimit(maxConcurrentSearches)
	for offset, file := range files {
		searches.Go(func() error {
			paths, err := r.searchFile(ctx, index, versions[offset])
			r.mutex.Lock()
			defer r.mutex.Unlock()
			key := filekey.FromPath(file.Link.Path)
			for _, path := range paths {
				r.referred[key] = append(r.referred[key], filekey.FromPath(path))
				references = append(references,
					api.CarryReference{Path: path, Revision: file.Link.Revision, RequestedPath: file.RequestedPath})
			}
			return err
		})
	}
	return references, searches.Wait()
}

func (r *referenceSearch) searchFile(
	ctx context.Context, index *reference.Index, file workcopy.File,
) (paths []string, err error) {
	if !file.Mode.IsRegular() {
		return nil, nil
	}
	err = r.workingCopy.ReadContent(ctx, file.ID, math.MaxInt64, func(content io.Reader) (err error) {
		paths, err = index.FindPaths(io.LimitReader(content, maxSearchedSize))
		return err
	})
	return paths, err
}

// listCandidates returns the files that the history of revision has added, other than sidecars, and the parent lacks.
func (r *referenceSearch) listCandidates(ctx context.Context, revision oid.ID) ([]string, error) {
	mergeBase, err := r.workingCopy.FindMergeBase(ctx, r.parent, revision)
	if err != nil {
		return nil, err
	}
	differences, err := r.workingCopy.Diff(ctx, mergeBase, revision)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, difference := range differences {
		if !difference.Old.IsAbsent() || !difference.New.Mode.IsBlob() {
			continue
		}
		ours, err := r.workingCopy.LookUpFile(r.parent, difference.New.Path)
		if err != nil {
			return nil, err
		}
		hasOwner, err := r.workingCopy.HasSidecarOwner(revision, difference.New.Path)
		if err != nil {
			return nil, err
		}
		if ours.IsAbsent() && !hasOwner {
			paths = append(paths, difference.New.Path)
		}
	}
	return paths, nil
}

// indexCandidates reads the GUIDs of candidates from their sidecars at revision.
func (r *referenceSearch) indexCandidates(
	ctx context.Context, revision oid.ID, candidates []string,
) (*reference.Index, error) {
	index := reference.NewIndex()
	var sidecars []workcopy.File
	var owners []string
	for _, path := range candidates {
		index.AddName(path)
		found, err := r.workingCopy.ListSidecars(revision, path)
		if err != nil {
			return nil, err
		}
		for _, sidecar := range found {
			if chain.CanHaveGUID(sidecar.Path) {
				sidecars, owners = append(sidecars, sidecar), append(owners, path)
			}
		}
	}
	if err := r.workingCopy.PrefetchFiles(ctx, sidecars); err != nil {
		return nil, err
	}
	for offset, sidecar := range sidecars {
		content, err := r.workingCopy.ReadSmallFile(ctx, sidecar, chain.MaxSidecarSize)
		if err != nil {
			return nil, err
		}
		if guid, hasGUID := evidence.ParseGUID(content); hasGUID {
			index.AddGUID(owners[offset], guid)
		}
	}
	return index, nil
}
