package scenario

import (
	"context"
	"fmt"
	"io"

	"causal.example/causal/internal/testing/bench/load"
)

// prepareManyPushes makes one user push incompressible files in parallel, through a follower. Each pack is just
// small enough for the log, where it competes with the locks for a slow link.
func prepareManyPushes(ctx context.Context, s *session) (slowPath, error) {
	const pushCount, fileSize = 100, 240_000
	follower, err := s.findFollower(ctx)
	if err != nil {
		return nil, err
	}
	commits, packs := make([]load.Commit, pushCount), make([][][]byte, pushCount)
	for index := range commits {
		content, err := io.ReadAll(s.newLargeAsset(fileSize).open())
		if err != nil {
			return nil, fmt.Errorf("generate %d bytes: %w", fileSize, err)
		}
		commits[index], packs[index] = s.newImportCommit(1, ".cpp", func() []byte { return content })
	}
	return func(ctx context.Context) error {
		return load.RunConcurrently(ctx, pushCount, pushCount, func(_ context.Context, index int) error {
			return s.CreateBranch(follower, s.Users[0], s.newName("binary"), commits[index].ID, packs[index])
		})
	}, nil
}
