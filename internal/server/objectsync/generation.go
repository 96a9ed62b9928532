package objectsync

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// An object directory may be a volume of its own, which can be rolled back or restored while the log stays current. So
// each holds a generation that rises with the state, and the notes hold the last one. A replica that finds a lower one
// copies what a learner would before it reports a quorum.

const generationFileName = "@generation" // No repository's name contains "@".

type generationState struct {
	isBehind atomic.Bool
	// isGitBehind is isBehind for the Git directory alone.
	isGitBehind atomic.Bool
	// lacksGitRoots is set once no member has supplied a root while isGitBehind.
	lacksGitRoots atomic.Bool
	// isDetached is set until a restart once a generation has decreased while the replica runs.
	isDetached atomic.Bool
	// isGitDetached is isDetached for the Git directory alone.
	isGitDetached atomic.Bool
	// sequence is that of the state at the last new generation.
	sequence uint64
}

// readGeneration returns 0 for a missing or damaged file, and with an error.
func readGeneration(directory string) (uint64, error) {
	text, err := os.ReadFile(filepath.Join(directory, generationFileName))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	generation, _ := strconv.ParseUint(string(text), 10, 64)
	return generation, err
}

func (s *Service) checkGenerations() {
	for index, directory := range s.config.ObjectDirectories {
		if generation, _ := readGeneration(directory); generation < s.notes.get().Generation {
			s.generation.isBehind.Store(true)
			if index == 0 {
				s.generation.isGitBehind.Store(true)
			}
		}
	}
}

// AcceptObjectDirectories makes the next start take the object directories as current, whatever they lack.
func (s *Service) AcceptObjectDirectories() {
	s.updateNotes(func(next *notes) { next.Generation = 0 })
}

// detectDetachedDirectory updates and returns HasDetachedObjectDirectory.
func (s *Service) detectDetachedDirectory() bool {
	if !s.HasOldObjectDirectory() && slices.ContainsFunc(s.config.ObjectDirectories, func(directory string) bool {
		generation, err := readGeneration(directory)
		return err == nil && generation < s.notes.get().Generation
	}) && !s.generation.isDetached.Swap(true) {
		s.logger.Error("an object directory was unmounted or replaced: mount it and restart the replica")
	}
	return s.HasDetachedObjectDirectory()
}

// HasDetachedObjectDirectory reports whether an object directory was unmounted or replaced since the start.
func (s *Service) HasDetachedObjectDirectory() bool {
	return s.generation.isDetached.Load() || s.generation.isGitDetached.Load()
}

// checkGitAttachment returns a refusal, until a restart, once it has found the Git directory unmounted or replaced.
func (s *Service) checkGitAttachment() error {
	if len(s.config.ObjectDirectories) > 0 && !s.generation.isGitBehind.Load() {
		expected := s.notes.get().Generation // Read first, because a concurrent advanceGeneration stores it last.
		if generation, err := readGeneration(s.config.ObjectDirectories[0]); err == nil && generation < expected {
			s.generation.isGitDetached.Store(true)
		}
	}
	if !s.generation.isGitDetached.Load() {
		return nil
	}
	return api.Refusef(api.CodeUnavailable, "The git directory of replica %s was unmounted or replaced: mount it and restart the replica.", s.config.Name)
}

// CheckGitDirectory returns a refusal if the Git directory is detached, or is older than the log and no peer can refill
// it. It may be a mount point without its volume, which would later hide the objects of a push.
func (s *Service) CheckGitDirectory() error {
	if !s.generation.isGitBehind.Load() {
		return s.checkGitAttachment()
	}
	if s.generation.lacksGitRoots.Load() {
		return s.newOldGitDirectoryError()
	}
	if len(s.getCluster().listVotingPeers()) > 0 {
		return nil
	}
	return s.forEachRepository(func(name string) error {
		if err := s.repairGit(s.ctx, name); !errors.Is(err, gitstore.ErrMissingObject) {
			return err
		}
		return s.newOldGitDirectoryError()
	})
}

func (s *Service) newOldGitDirectoryError() error {
	return api.Refusef(api.CodeUnavailable, "The git directory of replica %s is older than its log, and no replica has the objects that it lacks: mount its "+
		"volume and restart it, or if they are gone, stop it, delete objectsync/%s in its data directory and start it.",
		s.config.Name, notesFileName)
}

// HasOldObjectDirectory reports whether an object directory is older than the log, and may lack objects that need it for a majority.
func (s *Service) HasOldObjectDirectory() bool { return s.generation.isBehind.Load() }

func (s *Service) refreshObjectDirectories(ctx context.Context) error {
	if s.HasOldObjectDirectory() && s.getStatus().HasQuorum {
		if err := s.rejoinCluster(ctx, majorityGoal{isCounted: isAnyMember, needsGitRoots: s.generation.isGitBehind.Load()}); err != nil {
			return err
		}
		// detectDetachedDirectory expects the last generation in each directory.
		if !s.writeGeneration(s.notes.get().Generation) {
			return errors.New("cannot store the generation of a refilled object directory")
		}
		s.generation.isGitBehind.Store(false)
		s.generation.isBehind.Store(false)
	}
	if s.detectDetachedDirectory() {
		return nil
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
	if s.HasOldObjectDirectory() || s.detectDetachedDirectory() {
		return false
	}
	generation := s.notes.get().Generation + 1
	if !s.writeGeneration(generation) {
		return false
	}
	s.updateNotes(func(next *notes) { next.Generation = generation })
	return true
}

// writeGeneration reports whether every object directory has stored generation.
func (s *Service) writeGeneration(generation uint64) bool {
	for _, directory := range s.config.ObjectDirectories {
		if err := renameio.WriteFile(filepath.Join(directory, generationFileName), strconv.AppendUint(nil, generation, 10), 0o600); err != nil {
			s.logger.Debug("cannot store the generation of an object directory", "error", err)
			return false
		}
	}
	return true
}
