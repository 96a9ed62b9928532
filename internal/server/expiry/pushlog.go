package expiry

import (
	"context"
	"time"

	"causal.example/causal/internal/server/pushlog"
	"causal.example/causal/internal/storage/state"
)

// pushLogExpiryInterval is long, because each run counts up to pushlog.MaxEntryCount keys of each repository.
const pushLogExpiryInterval = 10 * time.Minute

func (s *Service) expirePushLogs(ctx context.Context, _ uint64) error {
	return s.Database.ForEachRepository(func(name string) error {
		return pushlog.Expire(ctx, s.Database, state.RepositoryKeys(name), time.Now().Add(-pushlog.MaxAge), pushlog.MaxEntryCount)
	})
}
