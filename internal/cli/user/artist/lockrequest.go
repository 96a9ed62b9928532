package artist

import (
	"context"
	"errors"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/lockview"
)

// releaseAgeTolerance covers the reply's way back, and the difference between the replicas' clocks.
const releaseAgeTolerance = 250 * time.Millisecond

// sendLockRequest sends request with the version of this clone's last release, so
// that a late copy of it cannot undo a later one. If the server knows of a release
// that another client made before the request was sent, it sends the request again.
func (s *Session) sendLockRequest(ctx context.Context, request api.LockRequest) ([]api.Lock, error) {
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return nil, err
	}
	request.SeenVersion = max(ledger.SeenVersion, 1)
	sentAt := time.Now()
	locks, err := s.server.Lock(ctx, request)
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || refusal.Code != api.CodeReleased {
		return locks, err
	}
	releaseAge := time.Duration(refusal.ReleaseAgeMilliseconds) * time.Millisecond
	isReleaseNewer := releaseAge+releaseAgeTolerance < time.Since(sentAt)
	if err := s.store.UpdateLedger(func(ledger *lockview.Ledger) { ledger.SeenVersion = refusal.Version }); err != nil {
		return nil, err
	}
	if isReleaseNewer {
		return nil, refusal
	}
	request.SeenVersion = refusal.Version
	return s.server.Lock(ctx, request)
}
