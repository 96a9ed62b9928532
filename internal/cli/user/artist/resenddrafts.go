package artist

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// pushWithoutDrafts repeats a push of commit that got refusal, without the versions that precede one which is on its chain
// already. A squash or a carry that was resent first has linked that version, and no link can be inserted before it.
func (r *resender) pushWithoutDrafts(ctx context.Context, branch api.Branch, work missingWork, commit oid.ID, refusal error) (oid.ID, error) {
	// The refused push may have registered the branch, or sent its first commits.
	current, _, err := r.server.GetBranch(ctx, branch.Name)
	if err == nil && current.Tip != "" {
		branch = current
		_, err = r.fetchBranch(ctx, branch)
	}
	if err != nil && !isUnpushedBranch(current, err) {
		return oid.Zero, err
	}
	drafts, err := r.listSupersededVersions(ctx, cmp.Or(current.Scope, api.DefaultScope), commit)
	if err != nil || len(drafts) == 0 {
		return oid.Zero, cmp.Or(err, refusal)
	}
	if commit, err = r.workingCopy.OmitVersions(ctx, commit, drafts); err != nil {
		return oid.Zero, err
	}
	revision, err := r.pushInSteps(ctx, branch, work, commit)
	if err == nil {
		paths := slices.Compact(mapSlice(drafts, func(file workcopy.File) string { return file.Path }))
		r.addRemaining("Earlier versions of %s on %s were not sent, because another branch has published a later one first. "+
			"This clone keeps them in %.12s.", summarizePaths(paths), explain.FormatName(branch.Name), work.Commit)
	}
	return revision, err
}

// listSupersededVersions returns, in path order, the versions in the unpushed ancestors of tip
// that are no live link in scope, and that only occur before one that is a live edit.
func (r *resender) listSupersededVersions(ctx context.Context, scope string, tip oid.ID) (superseded []workcopy.File, _ error) {
	commits, err := r.workingCopy.ListUnpushed(ctx, tip, "--no-merges")
	if err != nil {
		return nil, err
	}
	versionsByPath := map[string][]workcopy.File{}
	var paths []string
	for _, commit := range commits {
		differences, err := r.workingCopy.DiffWithParent(ctx, commit)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			path := difference.New.Path
			if versionsByPath[path] = append(versionsByPath[path], difference.New); len(versionsByPath[path]) == 2 {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	for _, path := range paths {
		chain, isStale, err := r.fetchChain(ctx, scope, path)
		if err := requireCurrent(isStale, err); err != nil && (api.GetCode(err) == "" || isOffline(err)) {
			return nil, err
		}
		isLinked := func(version workcopy.File) bool {
			return slices.ContainsFunc(chain.Links, func(link api.Link) bool {
				return !link.Void && !link.IsBase && link.Content == version.ID.String()
			})
		}
		versions, lastIndex := versionsByPath[path], 0
		for index, version := range versions {
			if isLinked(version) {
				lastIndex = index
			}
		}
		for _, version := range versions[:lastIndex] {
			if !version.IsAbsent() && !isLinked(version) && !slices.Contains(versions[lastIndex:], version) {
				superseded = append(superseded, version)
			}
		}
	}
	return superseded, nil
}
