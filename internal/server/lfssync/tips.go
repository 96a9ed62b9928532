package lfssync

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// tipScanner lists the LFS objects of the branches' current files.
type tipScanner struct {
	state   *state.Store
	git     *gitstore.Store
	records *lfsrecord.Reader
}

// listTips returns the tips that the Git store has: those of the trunks, or else those of the other branches, newest first.
func (t tipScanner) listTips(repository string, git *gitstore.Repository, selectsTrunks bool) (tips []oid.ID, _ error) {
	keys := state.RepositoryKeys(repository)
	err := t.state.Read(func(view *state.View) error {
		isTrunk := map[string]bool{}
		for scope := range keys.Scopes().Scan(view) {
			isTrunk[scope.Trunk] = !scope.IsArchived
		}
		for ref := range keys.Refs(state.BranchPrefix).Scan(view) {
			if isTrunk[ref.Name] == selectsTrunks {
				tips = append(tips, ref.Tip)
			}
		}
		return nil
	})
	times := map[oid.ID]int64{}
	tips = slices.DeleteFunc(tips, func(tip oid.ID) bool {
		commit, err := git.ReadCommit(tip)
		if err == nil {
			times[tip] = commit.Committer.Time.Unix()
		}
		return err != nil
	})
	slices.SortStableFunc(tips, func(first, second oid.ID) int { return cmp.Compare(times[second], times[first]) })
	return tips, err
}

// scanTips calls visit with batches of the recorded objects in the trunks' tips, or else with those that the other tips
// add to them. An object may be repeated. Each tip is compared with the one before it, which is close in time, so the
// work is about that of the changes between the oldest and the newest, and not the product of branches and files.
func (t tipScanner) scanTips(ctx context.Context, repository string, selectsTrunks bool, visit func([]blobstore.Object) error) error {
	git, err := t.git.OpenRepository(repository)
	if err != nil {
		return err
	}
	tips, err := t.listTips(repository, git, true)
	previous := oid.Zero
	if err == nil && !selectsTrunks {
		if len(tips) > 0 {
			previous = tips[0]
		}
		tips, err = t.listTips(repository, git, false)
	}
	if err != nil {
		return err
	}
	batch, isInBatch := []blobstore.Object(nil), map[blobstore.ID]bool{}
	flush := func() error {
		recorded, err := t.records.ReadLFSRecords(repository, batch)
		batch = nil
		if clear(isInBatch); err != nil {
			return err
		}
		return visit(slices.DeleteFunc(recorded, func(object blobstore.Object) bool { return object.Size == lfsrecord.UnknownSize }))
	}
	for _, tip := range tips {
		err := git.DiffCommits(ctx, previous, tip, func(change gitstore.Change) error {
			if !change.New.Mode.IsRegular() {
				return nil
			}
			class, err := git.ClassifyBlob(change.New.ID)
			if err != nil || class.Kind != gitstore.BlobLFSPointer {
				return err
			}
			if id, err := blobstore.ParseID(class.Pointer.OID); err == nil && !isInBatch[id] {
				batch, isInBatch[id] = append(batch, blobstore.Object{ID: id}), true
			}
			if len(batch) < lfsrecord.BatchSize {
				return nil
			}
			return flush()
		})
		if err != nil {
			return err
		}
		previous = tip
	}
	return flush()
}
