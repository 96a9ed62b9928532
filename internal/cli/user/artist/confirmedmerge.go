package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
)

// findLastMerge returns the id of the branch's newest unpushed merge commit, or "".
func (s *Session) findLastMerge(ctx context.Context) (string, error) {
	merges, err := history.ListUnpushed(ctx, s.repo, s.repo.Head, "--merges")
	if err != nil || len(merges) == 0 {
		return "", err
	}
	return merges[len(merges)-1].String(), nil
}

// recordConfirmedMerge stores that the user has chosen the discards of all unpushed merges.
func (s *Session) recordConfirmedMerge(ctx context.Context) error {
	merge, err := s.findLastMerge(ctx)
	if err != nil {
		return err
	}
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.ConfirmedMerge = merge })
}

// markConfirmedDiscards advises the push of the discards that the user has chosen. Those of any other merge may be
// accidents, and keep the advice to correct it.
func (s *Session) markConfirmedDiscards(ctx context.Context, files []FileReport) error {
	if !slices.ContainsFunc(files, func(file FileReport) bool { return file.discardsEdit }) {
		return nil
	}
	merge, err := s.findLastMerge(ctx)
	if err != nil || merge == "" {
		return err
	}
	if ledger, err := s.store.ReadLedger(); err != nil || ledger.ConfirmedMerge != merge {
		return err
	}
	for index := range files {
		if file := &files[index]; file.discardsEdit {
			file.Problem = "You chose to discard that edit in your merge."
			file.NextCommand = "git causal submit --overwrite"
		}
	}
	return nil
}
