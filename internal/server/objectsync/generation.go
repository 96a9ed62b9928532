package objectsync

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"causal.example/causal/internal/storage/state"
)

// An object directory may be a volume of its own, which can be rolled back or restored while the log stays current. So
// each holds a generation that rises with the state, and the notes hold the last one. A replica that finds a lower one
// copies what a learner would before it reports a quorum.

const generationFileName = "@generation" // No repository's name contains "@".

type generationState struct {
	isBehind atomic.Bool
	// sequence is that of the state at the last new generation.
	sequence uint64
}

func (s *Service) checkGenerations() {
	s.generation.isBehind.Store(slices.ContainsFunc(s.config.ObjectDirectories, func(directory string) bool {
		// A missing or damaged file is generation 0.
		text, _ := os.ReadFile(filepath.Join(directory, generationFileName))
		generation, _ := strconv.ParseUint(string(text), 10, 64)
		return generation < s.notes.get().Generation
	}))
}

// HasOldObjectDirectory reports whether an object directory is older than the log, and may lack objects that need it for a majority.
func (s *Service) HasOldObjectDirectory() bool { return s.generation.isBehind.Load() }

func (s *Service) refreshObjectDirectories(ctx context.Context) error {
	if s.HasOldObjectDirectory() && s.getStatus().HasQuorum {
		if err := s.CatchUp(ctx); err != nil {
			return err
		}
		s.generation.isBehind.Store(false)
	}
	var sequence uint64
	err := s.config.State.Read(func(view *state.View) error {
		sequence = view.GetSequence()
		return nil
	})
	if err == nil && sequence != s.generation.sequence && s.advanceGeneration() {
		s.generation.sequence = sequence
	}
	return err
}

// advanceGeneration reports whether it has stored a new generation. The notes come last, so that a failure leaves no directory behind them.
func (s *Service) advanceGeneration() bool {
	if s.HasOldObjectDirectory() {
		return false
	}
	generation := s.notes.get().Generation + 1
	for _, directory := range s.config.ObjectDirectories {
		if err := renameio.WriteFile(filepath.Join(directory, generationFileName), strconv.AppendUint(nil, generation, 10), 0o600); err != nil {
			s.logger.Debug("cannot store the generation of an object directory", "error", err)
			return false
		}
	}
	s.updateNotes(func(next *notes) { next.Generation = generation })
	return true
}
