// Package objectdir detects a Git or LFS directory that was rolled back, unmounted or replaced.
package objectdir

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/storage/state"
)

// Monitor tracks the generations of a replica's object directories.
type Monitor struct {
	name       string
	paths      []string
	state      *state.Store
	notes      *objectnotes.File
	logger     *slog.Logger
	generation generationState
}

// NewMonitor compares the generation in each of paths with notes. paths are the directories of Git and then, unless
// it is a bucket, of LFS. name is the replica's.
func NewMonitor(name string, paths []string, store *state.Store, notes *objectnotes.File, logger *slog.Logger) *Monitor {
	monitor := &Monitor{name: name, paths: paths, state: store, notes: notes, logger: logger}
	monitor.checkGenerations()
	return monitor
}

// An object directory may be a volume of its own, which can be rolled back or restored while the log stays current. So
// each holds a generation that rises with the state, and the notes hold the last one. A replica that finds a lower one
// copies what a learner would before it reports a quorum.

const generationFileName = "@generation"

type generationState struct {
	isBehind atomic.Bool
	// isGitBehind is isBehind for the Git directory alone.
	isGitBehind atomic.Bool
	// LacksGitRoots is set once no member has supplied a root while isGitBehind.
	lacksGitRoots atomic.Bool
	// IsDetached is set until a restart once a generation has decreased while the replica runs.
	isDetached atomic.Bool
	// isGitDetached is IsDetached for the Git directory alone.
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

func (m *Monitor) checkGenerations() {
	for index, directory := range m.paths {
		if generation, _ := readGeneration(directory); generation < m.notes.Get().Generation {
			m.generation.isBehind.Store(true)
			if index == 0 {
				m.generation.isGitBehind.Store(true)
			}
		}
	}
}

// AcceptObjectDirectories makes the next start take the object directories as current, whatever they lack.
func (m *Monitor) AcceptObjectDirectories() {
	m.notes.Update(func(next *objectnotes.Notes) { next.Generation = 0 })
}

// detectDetachedDirectory updates and returns HasDetachedObjectDirectory.
func (m *Monitor) detectDetachedDirectory() bool {
	if !m.HasOldObjectDirectory() && slices.ContainsFunc(m.paths, func(directory string) bool {
		generation, err := readGeneration(directory)
		return err == nil && generation < m.notes.Get().Generation
	}) && !m.generation.isDetached.Swap(true) {
		m.logger.Error("an object directory was unmounted or replaced: mount it and restart the replica")
	}
	return m.HasDetachedObjectDirectory()
}

// HasDetachedObjectDirectory reports whether an object directory was unmounted or replaced since the start.
func (m *Monitor) HasDetachedObjectDirectory() bool {
	return m.generation.isDetached.Load() || m.generation.isGitDetached.Load()
}

// CheckGitAttachment returns a refusal, until a restart, once it has found the Git directory unmounted or replaced.
func (m *Monitor) CheckGitAttachment() error {
	if len(m.paths) > 0 && !m.generation.isGitBehind.Load() {
		expected := m.notes.Get().Generation // Read first, because a concurrent AdvanceGeneration stores it last.
		if generation, err := readGeneration(m.paths[0]); err == nil && generation < expected {
			m.generation.isGitDetached.Store(true)
		}
	}
	if !m.generation.isGitDetached.Load() {
		return nil
	}
	return api.Refusef(api.CodeUnavailable, "The git directory of replica %s was unmounted or replaced: mount it and restart the replica.", m.name)
}

// NewOldGitDirectoryError returns the refusal of a request that needs what the old Git directory has lost.
func (m *Monitor) NewOldGitDirectoryError() error {
	return api.Refusef(api.CodeUnavailable, "The git directory of replica %s is older than its log, and no replica has the objects that it lacks: mount its "+
		"volume and restart it, or if they are gone, stop it, delete objectsync/%s in its data directory and start it.",
		m.name, objectnotes.FileName)
}

// HasOldObjectDirectory reports whether an object directory is older than the log, and may lack objects that need it for a majority.
func (m *Monitor) HasOldObjectDirectory() bool { return m.generation.isBehind.Load() }

// MarkRefilled records that the old directories have all that a learner would copy.
func (m *Monitor) MarkRefilled() error {
	// detectDetachedDirectory expects the last generation in each directory.
	if !m.writeGeneration(m.notes.Get().Generation) {
		return errors.New("cannot store the generation of a refilled object directory")
	}
	m.generation.isGitBehind.Store(false)
	m.generation.isBehind.Store(false)
	return nil
}

// RefreshGeneration stores a new generation if the state has changed since the last one.
func (m *Monitor) RefreshGeneration() error {
	if m.detectDetachedDirectory() {
		return nil
	}
	var sequence uint64
	err := m.state.Read(func(view *state.View) error {
		sequence = view.GetSequence()
		return nil
	})
	if err == nil && sequence != m.generation.sequence && m.AdvanceGeneration() {
		m.generation.sequence = sequence
	}
	return err
}

// AdvanceGeneration reports whether it has stored a new generation. The notes come last, so that a failure leaves no directory behind them.
func (m *Monitor) AdvanceGeneration() bool {
	if m.HasOldObjectDirectory() || m.detectDetachedDirectory() {
		return false
	}
	generation := m.notes.Get().Generation + 1
	if !m.writeGeneration(generation) {
		return false
	}
	m.notes.Update(func(next *objectnotes.Notes) { next.Generation = generation })
	return true
}

// writeGeneration reports whether every object directory has stored generation.
func (m *Monitor) writeGeneration(generation uint64) bool {
	for _, directory := range m.paths {
		if err := renameio.WriteFile(filepath.Join(directory, generationFileName), strconv.AppendUint(nil, generation, 10), 0o600); err != nil {
			m.logger.Debug("cannot store the generation of an object directory", "error", err)
			return false
		}
	}
	return true
}

// HasOldGitDirectory is HasOldObjectDirectory for the Git directory alone.
func (m *Monitor) HasOldGitDirectory() bool { return m.generation.isGitBehind.Load() }

// RecordLostGitRoots records that no member has supplied a root that the old Git directory lacks.
func (m *Monitor) RecordLostGitRoots() { m.generation.lacksGitRoots.Store(true) }

// LacksGitRoots reports whether RecordLostGitRoots was called.
func (m *Monitor) LacksGitRoots() bool { return m.generation.lacksGitRoots.Load() }

// IsDetached reports whether the periodic check has found a directory unmounted or replaced.
func (m *Monitor) IsDetached() bool { return m.generation.isDetached.Load() }
