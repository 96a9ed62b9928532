package object

import (
	"time"

	"causal.example/causal/internal/git/oid"
)

// maxClockSkew is how far in the future a time may be and still pass to later commits.
const maxClockSkew = 24 * time.Hour

// AdvanceCommitTime raises Committer.Time to that of the newest parent. Git ends its walks of history by those
// times, so below an older child, "git rev-list" can list commits that it was told to exclude.
func (c *Commit) AdvanceCommitTime(readCommit func(oid.ID) (*Commit, error)) error {
	for _, id := range c.Parents {
		parent, err := readCommit(id)
		if err != nil {
			return err
		}
		if parent.Committer.Time.After(c.Committer.Time) && time.Until(parent.Committer.Time) < maxClockSkew {
			c.Committer.Time = parent.Committer.Time.In(c.Committer.Time.Location())
		}
	}
	return nil
}
