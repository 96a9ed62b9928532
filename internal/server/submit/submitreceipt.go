package submit

import (
	"context"
	"io"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

// receiveLandedSubmit returns once this replica has applied a submit that the leader has answered with messages, and has its
// Git objects. Only then can it acknowledge the submit: after a partition it would serve a tip without it. pack is the submit's, or nil.
func (s *Service) receiveLandedSubmit(ctx context.Context, repository string, messages []string, pack io.Reader) error {
	acknowledgement, _ := api.ParseAcknowledgement(messages)
	if err := s.waitForSequence(ctx, acknowledgement.Sequence); err != nil {
		return err
	}
	if _, lacksSpace := s.Objects.Git.FindSubstitute(repository); lacksSpace {
		return s.Objects.Git.RecordUnstoredTips(ctx, repository)
	}
	revision := findSubmittedRevision(messages)
	isReceived, err := s.Objects.Git.HasReceivedObject(ctx, repository, revision)
	if err == nil && !isReceived {
		if pack != nil {
			// This only spares the link a transfer of the same objects, which EnsureObjects makes after a failure.
			_ = s.storePack(ctx, repository, pack)
		}
		err = s.Objects.Git.EnsureObjects(ctx, repository, revision)
	}
	if diskspace.IsFull(err) {
		return s.Objects.Git.RecordUnstoredTips(ctx, repository)
	}
	return err
}

// waitForSequence returns once the local state has the committed command at sequence, which is 0 if it is unknown.
// The commit normally arrives with the leader's reply, so the barrier starts only after barrierDelay, and need not end.
func (s *Service) waitForSequence(ctx context.Context, sequence uint64) error {
	const barrierDelay = 20 * time.Millisecond
	if sequence == 0 {
		return s.Database.ReadBarrier(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unsubscribe := s.Database.Subscribe(func(event *state.Event) {
		if event.Sequence >= sequence {
			cancel()
		}
	})
	defer unsubscribe()
	if s.Database.GetSequence() >= sequence {
		return nil
	}
	resume := budget.Pause(ctx)
	timing.Sleep(ctx, barrierDelay)
	resume()
	err := ctx.Err()
	if err == nil {
		err = s.Database.ReadBarrier(ctx)
	}
	if s.Database.GetSequence() >= sequence {
		return nil
	}
	return err
}

func (s *Service) storePack(ctx context.Context, repository string, pack io.Reader) error {
	local, err := s.Objects.Git.GetRepository(repository)
	if err != nil {
		return err
	}
	incoming, err := local.Receive(ctx, pack)
	if err != nil {
		return err
	}
	defer incoming.Discard()
	return incoming.Commit()
}

// findSubmittedRevision returns the revision that messages name, or oid.Zero.
func findSubmittedRevision(messages []string) oid.ID {
	for _, message := range messages {
		if text, isFound := strings.CutPrefix(message, api.SubmittedPrefix); isFound {
			revision, _ := oid.Parse(text) // The leader has formatted it.
			return revision
		}
	}
	return oid.Zero
}
