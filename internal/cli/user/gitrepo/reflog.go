package gitrepo

import (
	"cmp"
	"context"
	"regexp"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// reflogEntry is one update of a ref.
type reflogEntry struct {
	Commit  oid.ID
	Subject string
}

var reflogEntryPattern = regexp.MustCompile(`^(\S+) (.*)`)

// ReadReflogEntries returns the entries of ref, newest first.
func ReadReflogEntries(ctx context.Context, git gitcli.Runner, ref string) ([]reflogEntry, error) {
	output, err := git.Read(ctx, "log", "--ignore-missing", "--walk-reflogs", "--no-show-signature", "-z",
		"--format=%H %gs", ref, "--")
	var entries []reflogEntry
	for _, record := range gitcli.SplitFields(output) {
		if match := reflogEntryPattern.FindStringSubmatch(record); match != nil {
			commit, idError := oid.Parse(match[1])
			entries, err = append(entries, reflogEntry{commit, match[2]}), cmp.Or(err, idError)
		}
	}
	return entries, err
}
