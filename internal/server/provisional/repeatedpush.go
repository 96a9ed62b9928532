package provisional

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/timing"
)

// isPushCommitted reports whether the local state shows that all commands of attempt have been applied.
func (s *Service) isPushCommitted(ctx context.Context, request evaluation.Request, attempt *push.Attempt) (isCommitted bool, err error) {
	provisionalTips := CollectTips(s.ListOrderedEntries(request.Repository))
	err = s.readLocally(ctx, request, func(current *evaluation.Session) error {
		_, objects, err := current.OpenRules(attempt.Incoming)
		if err != nil {
			return err
		}
		for _, command := range attempt.Commands {
			// A stale state may precede the tip that a delete or a rewind replaces.
			if isCommitted, err = isStoredFastForward(objects, command); !isCommitted {
				return err
			}
			tip, err := findServableTip(objects, command.Ref)
			if err != nil {
				return err
			}
			if isCommitted, err = attempt.IsCommandApplied(current, command, tip); !isCommitted {
				return err
			}
			isHidden, err := IsHiddenByProvisionalTip(objects, command.New, tip, provisionalTips[command.Ref])
			if isCommitted = !isHidden; isHidden || err != nil {
				return err
			}
		}
		return nil
	})
	return isCommitted && err == nil, err
}

// isStoredFastForward reports whether command creates a branch or advances it, to a commit that the repository has.
func isStoredFastForward(objects *evaluation.History, command gitproto.Command) (bool, error) {
	if command.New.IsZero() || !refname.IsBranch(command.Ref) || !objects.Git.HasObject(command.New) {
		return false, nil
	}
	if err := push.CheckBranchTip(objects, command); err != nil || command.Old.IsZero() {
		return err == nil, err
	}
	return objects.IsAncestor(command.Old, command.New)
}

// findRepeatedPush returns the id of the caller's journal entry that has exactly commands, or "" if there is none.
func (s *Service) findRepeatedPush(ctx context.Context, request evaluation.Request, commands []gitproto.Command) (string, error) {
	return s.waitForDurableEntry(ctx, request.Repository, func(entry *pushjournal.Entry) bool {
		return entry.User == request.Caller.Name && slices.EqualFunc(entry.Updates, commands, func(update pushjournal.Update, command gitproto.Command) bool {
			return command == gitproto.Command{Ref: string(update.Ref), Old: update.OldTip, New: update.NewTip}
		})
	})
}

// FindRepeatedSubmit returns the id of the journal entry that moves command.Ref to command.New.
// It returns a refusal with api.CodeRefMoved if the journal no longer has that entry.
func (s *Service) FindRepeatedSubmit(ctx context.Context, repository string, command gitproto.Command) (string, error) {
	pushID, err := s.waitForDurableEntry(ctx, repository, func(entry *pushjournal.Entry) bool {
		return slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
			return string(update.Ref) == command.Ref && update.NewTip == command.New
		})
	})
	if err == nil && pushID == "" {
		err = push.RefuseMovedRef(command.Ref)
	}
	return pushID, err
}

// waitForDurableEntry returns the id of the first journal entry that isMatch selects, once it is durable, or "" if there is none.
func (s *Service) waitForDurableEntry(ctx context.Context, repository string, isMatch func(*pushjournal.Entry) bool) (string, error) {
	for slices.ContainsFunc(s.ListOrderedEntries(repository), isMatch) {
		durable := s.ListServableEntries(repository)
		if index := slices.IndexFunc(durable, isMatch); index >= 0 {
			return durable[index].ID, nil
		}
		if !timing.Sleep(ctx, replayPollInterval) {
			return "", ctx.Err()
		}
	}
	return "", nil
}
