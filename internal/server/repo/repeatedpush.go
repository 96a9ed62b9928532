package repo

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/timing"
)

// Git repeats a push by itself if the connection closes before the reply, and others may have pushed in between.

// isCommandApplied reports whether tip is what command and any later fast-forwards leave:
// it has command.New, and none of the commits that command drops.
func (p *pushAttempt) isCommandApplied(s *session, command gitproto.Command, tip oid.ID) (bool, error) {
	if command.Old.IsZero() && p.options.scope != "" && !tip.IsZero() && isBranchRef(command.Ref) {
		// Another user may have created the branch in another scope. DefaultBranch ignores the option.
		branch, exists := s.keys.Branch(command.Ref).Get(s.reader)
		if exists && branch.Scope != p.options.scope && command.Ref != defaultBranchRef {
			return false, nil
		}
	}
	if tip == command.New || tip.IsZero() || command.New.IsZero() || !isBranchRef(command.Ref) || p.options.isImport {
		return tip == command.New, nil
	}
	_, objects, err := s.openRules(p.incoming)
	if err != nil {
		return false, err
	}
	if hasNewTip, err := objects.IsAncestor(command.New, tip); !hasNewTip || command.Old.IsZero() {
		return hasNewTip, err
	}
	if !objects.git.HasObject(command.Old) {
		return false, nil
	}
	if err := objects.checkBranchTip(gitproto.Command{Ref: command.Ref, New: command.Old}); err != nil {
		return false, err
	}
	bases, err := objects.FindMergeBases(command.Old, tip)
	for _, base := range bases {
		if isKept, err := objects.IsAncestor(base, command.New); !isKept {
			return false, err
		}
	}
	return err == nil, err
}

// isPushCommitted reports whether the local state shows that all commands of attempt have been applied.
func (s *Service) isPushCommitted(ctx context.Context, request Request, attempt *pushAttempt) (isCommitted bool, err error) {
	err = s.readLocally(ctx, request, func(current *session) error {
		_, objects, err := current.openRules(attempt.incoming)
		if err != nil {
			return err
		}
		for _, command := range attempt.commands {
			// A stale state may precede the tip that a delete or a rewind replaces.
			if isCommitted, err = objects.isStoredFastForward(command); !isCommitted {
				return err
			}
			tip, err := objects.findServableTip(command.Ref)
			if err != nil {
				return err
			}
			if isCommitted, err = attempt.isCommandApplied(current, command, tip); !isCommitted {
				return err
			}
		}
		return nil
	})
	return isCommitted && err == nil, err
}

// isStoredFastForward reports whether command creates a branch or advances it, to a commit that the repository has.
func (h *history) isStoredFastForward(command gitproto.Command) (bool, error) {
	if command.New.IsZero() || !isBranchRef(command.Ref) || !h.git.HasObject(command.New) {
		return false, nil
	}
	if err := h.checkBranchTip(command); err != nil || command.Old.IsZero() {
		return err == nil, err
	}
	return h.IsAncestor(command.Old, command.New)
}

// findRepeatedPush returns the id of the caller's journal entry that has exactly commands, or "" if there is none.
func (s *Service) findRepeatedPush(ctx context.Context, request Request, commands []gitproto.Command) (string, error) {
	return s.waitForDurableEntry(ctx, request.Repository, func(entry *pushjournal.Entry) bool {
		return entry.User == request.Caller.Name && slices.EqualFunc(entry.Updates, commands, func(update pushjournal.Update, command gitproto.Command) bool {
			return command == gitproto.Command{Ref: string(update.Ref), Old: update.OldTip, New: update.NewTip}
		})
	})
}

// findRepeatedSubmit returns the id of the journal entry that moves command.Ref to command.New.
// It returns a refusal with api.CodeRefMoved if the journal no longer has that entry.
func (s *Service) findRepeatedSubmit(ctx context.Context, repository string, command gitproto.Command) (string, error) {
	pushID, err := s.waitForDurableEntry(ctx, repository, func(entry *pushjournal.Entry) bool {
		return slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool {
			return string(update.Ref) == command.Ref && update.NewTip == command.New
		})
	})
	if err == nil && pushID == "" {
		err = refuseMovedRef(command.Ref)
	}
	return pushID, err
}

// waitForDurableEntry returns the id of the first journal entry that isMatch selects, once it is durable, or "" if there is none.
func (s *Service) waitForDurableEntry(ctx context.Context, repository string, isMatch func(*pushjournal.Entry) bool) (string, error) {
	for slices.ContainsFunc(s.listOrderedEntries(repository), isMatch) {
		durable := s.listServableEntries(repository)
		if index := slices.IndexFunc(durable, isMatch); index >= 0 {
			return durable[index].ID, nil
		}
		if !timing.Sleep(ctx, replayPollInterval) {
			return "", ctx.Err()
		}
	}
	return "", nil
}
