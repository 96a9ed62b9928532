package object

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func TestAdvanceCommitTimeIgnoresAParentFromTheFuture(t *testing.T) {
	now := time.Now()
	parentTimes := map[oid.ID]time.Time{{1}: now, {2}: now.AddDate(1, 0, 0)}
	commit := Commit{Parents: []oid.ID{{1}, {2}}}

	require.NoError(t, commit.AdvanceCommitTime(func(id oid.ID) (*Commit, error) {
		var parent Commit
		parent.Committer.Time = parentTimes[id]
		return &parent, nil
	}))

	require.Equal(t, now.Unix(), commit.Committer.Time.Unix())
}
