package webhook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

const (
	// pollInterval is the pause of a sender that has caught up. A subscription would instead wake it at every command, on the path of all writes.
	pollInterval = 100 * time.Millisecond
	// The delay after a failed attempt starts at minRetryDelay, and doubles up to maxRetryDelay.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = time.Minute
)

// sender delivers the events of one webhook.
type sender struct {
	store  *state.Store
	keys   state.RepositoryKeys
	hook   state.Webhook
	logger *slog.Logger
	// progress is replaced only by run. It is ahead of the stored one by up to checkpointInterval.
	progress atomic.Pointer[state.WebhookProgress]
}

// growthBatchCount is the number of full batches after which a size that status 413 has halved doubles again.
const growthBatchCount = 8

// run returns when ctx ends.
func (s *sender) run(ctx context.Context) {
	client := newHTTPClient()
	defer client.CloseIdleConnections()
	var drainedSequence uint64
	maxEventCount, fullBatchCount := maxPageEventCount, 0
	for ctx.Err() == nil {
		var page []delivery
		var hasMore bool
		if sequence := s.store.GetSequence(); sequence != drainedSequence {
			err := s.store.Read(func(view *state.View) error {
				if _, exists := s.keys.Webhook(s.hook.ID).Get(view); exists {
					page, hasMore = readPage(view, s.keys, s.hook, *s.progress.Load(), maxEventCount)
				}
				return nil
			})
			if err != nil { // The page may lack the events of one log.
				s.recordFailure(fmt.Errorf("read the events: %w", err))
				timing.Sleep(ctx, maxRetryDelay)
				continue
			}
			if !hasMore {
				drainedSequence = sequence
			}
		}
		for _, next := range page {
			if !s.deliver(ctx, client, next) {
				maxEventCount, drainedSequence, hasMore = len(next.message.Changes)/2, 0, true
				fullBatchCount = 0
				break
			}
			if len(next.message.Changes) >= maxEventCount {
				fullBatchCount++
			}
			if fullBatchCount == growthBatchCount {
				maxEventCount, fullBatchCount = min(2*maxEventCount, maxPageEventCount), 0
			}
		}
		if !hasMore {
			timing.Sleep(ctx, pollInterval)
		}
	}
}

// deliver repeats next until the receiver acknowledges it. It returns false if ctx ends, or if next is a batch that must be split.
func (s *sender) deliver(ctx context.Context, client *http.Client, next delivery) (isAcknowledged bool) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := postMessage(ctx, client, s.hook, next.message)
		if err == nil {
			s.recordSuccess(next)
			return true
		}
		if ctx.Err() != nil || errors.Is(err, errTooLarge) && len(next.message.Changes) > 1 {
			return false
		}
		s.recordFailure(err)
		if !timing.Sleep(ctx, delay) {
			return false
		}
	}
}

func (s *sender) recordSuccess(acknowledged delivery) {
	previous := s.progress.Load()
	progress := state.WebhookProgress{Epoch: acknowledged.epoch, Cursors: acknowledged.cursors, DeliveredAt: time.Now(), GapReportedAt: previous.GapReportedAt}
	if acknowledged.message.Type == api.WebhookEventGap {
		progress.GapReportedAt = progress.DeliveredAt
		s.logger.Warn("a webhook has lost events", "event", acknowledged.message.LostEvent)
	}
	if previous.LastError != "" {
		s.logger.Info("a webhook delivers again")
	}
	s.progress.Store(&progress)
}

func (s *sender) recordFailure(cause error) {
	progress := *s.progress.Load()
	// A receiver chooses parts of some errors, such as the names in its certificate.
	text := strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, fmt.Sprintf("%.200s", cause))
	if text == progress.LastError {
		return
	}
	if progress.LastError == "" {
		progress.FailingSince = time.Now()
		s.logger.Warn("a webhook's delivery failed and will be retried", "error", text)
	}
	progress.LastError = text
	s.progress.Store(&progress)
}
