package objectsync

import (
	"context"
	"fmt"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/peerset"
)

// CheckRole returns an error if the member table and the configuration disagree on whether this is a cache replica.
// A voter that evicted objects would lose them, and a cache replica without a capacity would fill its disk.
func (s *Service) CheckRole(status consensus.Status) error {
	switch role := peerset.FindMember(status.Members, s.name).Role; {
	case role == consensus.RoleCache && s.cache == nil:
		return fmt.Errorf("replica %s was added as a cache replica, so its configuration must set cache_size", s.name)
	case role != consensus.RoleCache && role != "" && s.cache != nil:
		return fmt.Errorf("replica %s has the role %s, so it must keep every LFS object: remove cache_size from its configuration, "+
			"or remove the member and add it again with --cache-size", s.name, role)
	}
	return nil
}

// trimCache evicts nothing until the member table confirms the role. It spares the objects of a provisional push that
// is on its way into or out of the journal.
func (s *Service) trimCache(ctx context.Context) error {
	if !s.Peers.GetCluster().IsCache(s.name) {
		return nil
	}
	return s.cache.EnableEviction(ctx, s.LFS.IsLeased)
}
