package branches

import (
	"causal.example/causal/internal/cli/user/lfscache"
)

// GetCache returns the clone's cache of LFS contents.
func (t *Tracker) GetCache() lfscache.Cache {
	return lfscache.Cache{WorkingCopy: t.repo, Server: t.server.Client}
}
