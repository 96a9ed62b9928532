package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
)

// EditResult is the result of Edit.
type EditResult struct {
	// Paths are the files that are now writable.
	Paths []string `json:"paths"`
	// UnlockedPaths are those of Paths whose lock the working copy does not hold, as far as the clone knows.
	UnlockedPaths []string `json:"unlocked_paths"`
}

// Edit makes files writable without locking them. It needs no server.
func (s *Session) Edit(_ context.Context, arguments []string) (EditResult, error) {
	result := EditResult{Paths: []string{}}
	request, err := s.buildLockRequest(arguments)
	if err != nil {
		return result, err
	}
	if err := checkout.MakeWritable(s.repo, request.Paths); err != nil {
		return result, err
	}
	for _, path := range request.Paths {
		if s.repo.IsOnDisk(path) {
			result.Paths = append(result.Paths, path)
		}
	}
	if len(result.Paths) == 0 {
		return result, refuse(CodeUsage, "This working copy has no file "+explain.QuotePaths(arguments...)+".",
			"If its directory is not checked out, add that while you are online:  git causal download DIRECTORY")
	}
	held, err := s.readHeldLocks()
	result.UnlockedPaths = slices.DeleteFunc(slices.Clone(result.Paths), matchHeldPaths(held))
	return result, err
}
