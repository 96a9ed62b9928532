package localstate

import (
	"fmt"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/oid"
)

// sentCommits has, by local branch and oldest first, the last commit that a submit is known to have landed and each one sent since.
type sentCommits struct {
	Version  int                 `json:"version"`
	Branches map[string][]oid.ID `json:"branches"`
}

func (s *Store) getSentCommitsPath() string { return filepath.Join(s.directory, "sent.json") }

// ListSentCommits returns the commits of branch that may have landed, oldest first.
func (s *Store) ListSentCommits(branch string) ([]oid.ID, error) {
	record, err := s.readSentCommits()
	return record.Branches[branch], err
}

// AddSentCommit durably records commit as the newest one that branch has sent.
func (s *Store) AddSentCommit(branch string, commit oid.ID) error {
	return s.updateSentCommits(branch, func(commits []oid.ID) []oid.ID {
		return append(slices.DeleteFunc(commits, func(earlier oid.ID) bool { return earlier == commit }), commit)
	})
}

// SetLandedCommit records landed as the last commit of branch that has landed, in place of those sent before it.
func (s *Store) SetLandedCommit(branch string, landed oid.ID) error {
	return s.updateSentCommits(branch, func(commits []oid.ID) []oid.ID {
		if index := slices.Index(commits, landed); index >= 0 {
			return commits[index:]
		}
		return []oid.ID{landed}
	})
}

func (s *Store) readSentCommits() (sentCommits, error) {
	path, record := s.getSentCommitsPath(), sentCommits{Version: formatVersion, Branches: map[string][]oid.ID{}}
	err := readRecord(path, &record, &record.Version)
	if err == nil && record.Branches == nil {
		err = fmt.Errorf("%s is corrupt; delete it", path)
	}
	return record, err
}

func (s *Store) updateSentCommits(branch string, modify func([]oid.ID) []oid.ID) error {
	return s.withFileLock(s.getSentCommitsPath(), func() error {
		record, err := s.readSentCommits()
		if err != nil {
			return err
		}
		record.Branches[branch] = modify(record.Branches[branch])
		return atomicfile.WriteJSON(s.getSentCommitsPath(), record)
	})
}
