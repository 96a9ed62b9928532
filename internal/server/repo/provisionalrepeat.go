package repo

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/timing"
)

// waitForJournaledUpdate returns the id of the journal entry that moves command.Ref to command.New, once that
// entry is durable. It returns a refusal with api.CodeRefMoved if the journal has no such entry.
func (s *Service) waitForJournaledUpdate(ctx context.Context, repository string, command gitproto.Command) (string, error) {
	hasUpdate := func(entry *pushjournal.Entry) bool {
		return slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
			return string(update.Ref) == command.Ref && update.NewTip == command.New
		})
	}
	for slices.ContainsFunc(s.listOrderedEntries(repository), hasUpdate) {
		durable := s.listServableEntries(repository)
		if index := slices.IndexFunc(durable, hasUpdate); index >= 0 {
			return durable[index].ID, nil
		}
		if !timing.Sleep(ctx, replayPollInterval) {
			return "", ctx.Err()
		}
	}
	return "", refuseMovedRef(command.Ref)
}
