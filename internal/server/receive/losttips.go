package receive

import (
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/storage/gitstore"
)

// restoredPrefix is where a user pushes a tip that a restore or a recovery has lost.
const restoredPrefix = "refs/restored/"

// restoresLostTips reports whether each of commands pushes to restoredPrefix a tip that the state names and the store lacks.
func (s *Service) restoresLostTips(repository string, commands []gitproto.Command) bool {
	if slices.ContainsFunc(commands, func(command gitproto.Command) bool { return !strings.HasPrefix(command.Ref, restoredPrefix) }) {
		return false
	}
	lostRefs, err := s.Objects.Git.ListRefsWithAbsentTips(repository)
	return err == nil && len(commands) > 0 && !slices.ContainsFunc(commands, func(command gitproto.Command) bool {
		return !slices.ContainsFunc(lostRefs, func(ref gitstore.Ref) bool { return ref.ID == command.New })
	})
}
