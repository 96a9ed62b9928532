package lfslocal

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsrecord"
)

func TestCallersShareAVerificationOnlyForItsLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount := 0
		shared := verifications{
			jobs: background.NewRunner(t.Context(), slog.New(slog.DiscardHandler)), byKey: map[lfsrecord.Key]*verification{},
			read: func(context.Context, lfsrecord.Key) error {
				readCount++
				return nil
			},
		}
		defer shared.jobs.Close()
		for _, expectedCount := range []int{1, 1, 2, 2, 3} {
			require.NoError(t, shared.verifyCopy(t.Context(), lfsrecord.Key{}))
			require.Equal(t, expectedCount, readCount)
			time.Sleep(verificationLifetime * 2 / 3)
		}
	})
}
