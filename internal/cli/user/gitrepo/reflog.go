package gitrepo

import (
	"cmp"
	"context"
	"regexp"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// ReflogEntry is one update of a ref.
type ReflogEntry struct {
	Commit  oid.ID
	Subject string
}

var reflogEntryPattern = regexp.MustCompile(`^(\S+) (.*)`)

// ReadReflog returns the entries of ref, newest first. It starts no process if ref is absent.
func (repo *Repository) ReadReflog(ctx context.Context, ref string) ([]ReflogEntry, error) {
	if id, err := repo.Refs.Read(ctx, ref); err != nil || id.IsZero() {
		return nil, err
	}
	output, err := repo.Git.Read(ctx, "log", "--ignore-missing", "--walk-reflogs", "--no-show-signature", "-z",
		"--format=%H %gs", ref, "--")
	var entries []ReflogEntry
	for _, record := range gitcli.SplitFields(output) {
		if match := reflogEntryPattern.FindStringSubmatch(record); match != nil {
			commit, idError := oid.Parse(match[1])
			entries, err = append(entries, ReflogEntry{commit, match[2]}), cmp.Or(err, idError)
		}
	}
	return entries, err
}
