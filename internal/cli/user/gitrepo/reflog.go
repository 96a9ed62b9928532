package gitrepo

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo/refdb"
)

// ReadReflog returns the entries of ref whose commits the clone still has, newest first.
func (repo *Repository) ReadReflog(ctx context.Context, ref string) ([]refdb.LogEntry, error) {
	entries, err := repo.Refs.ReadLog(ctx, ref)
	return slices.DeleteFunc(entries, func(entry refdb.LogEntry) bool { return !repo.Objects.Has(entry.Commit) }), err
}
