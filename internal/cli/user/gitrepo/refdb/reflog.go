package refdb

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// LogEntry is one update of a ref.
type LogEntry struct {
	Commit  oid.ID
	Subject string
}

// ReadLog returns the reflog of name, a ref that all worktrees share, newest entry first. An absent ref has none.
// The commit of an entry may have been pruned.
func (s *Store) ReadLog(ctx context.Context, name string) ([]LogEntry, error) {
	if id, err := s.Read(ctx, name); err != nil || id.IsZero() {
		return nil, err
	}
	return s.format.readLog(ctx, name)
}

// readLog decodes lines of the form "OLD NEW IDENTITY<tab>SUBJECT". Like Git, it skips a malformed or incomplete line.
func (f *filesFormat) readLog(_ context.Context, name string) (entries []LogEntry, _ error) {
	content, _, err := readOptionalFile(filepath.Join(f.commonDirectory, "logs", filepath.FromSlash(name)))
	for line := range strings.Lines(string(content)) {
		line, isComplete := strings.CutSuffix(line, "\n")
		header, subject, _ := strings.Cut(line, "\t")
		if fields := strings.SplitN(header, " ", 3); isComplete && len(fields) == 3 {
			if commit, err := oid.Parse(fields[1]); err == nil && !commit.IsZero() {
				entries = append(entries, LogEntry{commit, subject})
			}
		}
	}
	slices.Reverse(entries)
	return entries, err
}

func (f reftableFormat) readLog(ctx context.Context, name string) (entries []LogEntry, _ error) {
	output, err := f.git.Read(ctx, "log", "--ignore-missing", "--walk-reflogs", "--no-show-signature", "-z", "--format=%H %gs", name, "--")
	for _, record := range gitcli.SplitFields(output) {
		idText, subject, _ := strings.Cut(record, " ")
		commit, err := oid.Parse(idText)
		if err != nil {
			return nil, err
		}
		entries = append(entries, LogEntry{commit, subject})
	}
	return entries, err
}
