package backup

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// intactPrefix names the refs that keep the intact history below lost tips, and offer it to the push that restores them.
const intactPrefix = "refs/restored/intact/"

// restoreIntactHistory copies the accepted commits that source has and that only lost tips reach, and adds a ref for
// each of their tips to store. A partial clone has too few blobs to upload that history.
func restoreIntactHistory(ctx context.Context, store *state.Store, source directorySource, git *gitstore.Store, summary *Summary) error {
	repository, err := git.OpenRepository(source.name)
	if err != nil {
		return err
	}
	var tips []oid.ID
	err = store.Read(func(view *state.View) (err error) {
		if tips, err = listUncopiedTips(view, source, repository); err != nil {
			return err
		}
		return copyJob{repository: source.name, source: source, summary: summary}.copyRoots(ctx, repository, slices.Clone(tips))
	})
	if err != nil {
		return err
	}
	if err := repository.Flush(); err != nil {
		return err
	}
	return store.EditInitialState(func(txn *state.Txn) {
		for _, tip := range tips {
			if name := intactPrefix + tip.String(); repository.HasObject(tip) {
				state.RepositoryKeys(source.name).Ref(name).Put(txn, state.Ref{Name: name, Tip: tip})
			}
		}
	})
}

// listUncopiedTips returns the tips of the commits that view names, source has and destination lacks.
func listUncopiedTips(view *state.View, source directorySource, destination *gitstore.Repository) ([]oid.ID, error) {
	isTip := map[oid.ID]bool{}
	for _, commit := range listAcceptedCommits(view, source.name) {
		if source.git.HasObject(commit) && !destination.HasObject(commit) {
			isTip[commit] = true
		}
	}
	for _, commit := range slices.Collect(maps.Keys(isTip)) {
		parents, err := source.git.GetParents(commit)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			delete(isTip, parent)
		}
	}
	return slices.Collect(maps.Keys(isTip)), nil
}

// listAcceptedCommits returns the commits that a push brought into a scope of repository, or at which a scope starts.
func listAcceptedCommits(view *state.View, repository string) []oid.ID {
	commits := slices.Collect(view.ScanMemberCommits(repository))
	for scope := range state.RepositoryKeys(repository).Scopes().Scan(view) {
		if !scope.Base.IsZero() {
			commits = append(commits, scope.Base)
		}
	}
	return commits
}
