package mergeplan

import (
	"context"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
)

// findLastMerge returns the id of the branch's newest unpushed merge commit, or "".
func findLastMerge(ctx context.Context, repo *gitrepo.Repository) (string, error) {
	merges, err := history.ListUnpushedMerges(ctx, repo, repo.Head)
	if err != nil || len(merges) == 0 {
		return "", err
	}
	return merges[len(merges)-1].String(), nil
}

// RecordConfirmedMerge stores that the user has chosen the discards of all unpushed merges.
func RecordConfirmedMerge(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store) error {
	merge, err := findLastMerge(ctx, repo)
	if err != nil {
		return err
	}
	return store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.ConfirmedMerge = merge })
}

// MarkConfirmedDiscards advises the push of the discards that the user has chosen. Those of any other merge may be
// accidents, and keep the advice to correct it.
func MarkConfirmedDiscards(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store, files []filestate.FileReport) error {
	if !slices.ContainsFunc(files, func(file filestate.FileReport) bool { return file.DiscardsEdit }) {
		return nil
	}
	merge, err := findLastMerge(ctx, repo)
	if err != nil || merge == "" {
		return err
	}
	if ledger, err := store.ReadLedger(); err != nil || ledger.ConfirmedMerge != merge {
		return err
	}
	for index := range files {
		if file := &files[index]; file.DiscardsEdit {
			file.Problem = "You chose to discard that edit in your merge."
			file.NextCommand = advice.Run("git causal submit --overwrite")
		}
	}
	return nil
}
