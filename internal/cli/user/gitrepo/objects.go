package gitrepo

import (
	"cmp"
	"context"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

var pathEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`)

// QuoteLines returns paths as input for Git, one per line, which Git unquotes.
func QuoteLines(paths ...string) string {
	var lines strings.Builder
	for _, path := range paths {
		lines.WriteString(`"` + pathEscaper.Replace(path) + "\"\n")
	}
	return lines.String()
}

// HashFiles returns the object id of each file on disk, after its clean filter.
// options are further options of "git hash-object".
func (repo *Repository) HashFiles(ctx context.Context, paths []string, options ...string) ([]oid.ID, error) {
	return ReadIDs(ctx, repo.Git.WithInput(QuoteLines(paths...)), append([]string{"hash-object", "--stdin-paths"}, options...)...)
}

// FormatIDLines returns ids as input for Git, one per line.
func FormatIDLines(ids []oid.ID) string {
	var lines strings.Builder
	for _, id := range ids {
		lines.WriteString(id.String() + "\n")
	}
	return lines.String()
}

// ListCommittedFiles returns the versions that the commits of revisions add, with the oldest commit's first.
func ListCommittedFiles(ctx context.Context, git gitcli.Runner, revisions ...string) ([]trees.File, error) {
	arguments := []string{
		"log", "--format=", "--topo-order", "--reverse", "--no-show-signature", "--diff-merges=first-parent",
		"--raw", "-z", "--no-abbrev", "--no-renames",
	}
	output, err := git.WithSetting("log.showRoot", "true").Read(ctx, append(append(arguments, revisions...), "--")...)
	if err != nil {
		return nil, err
	}
	differences, err := ParseRawDiff(output)
	return trees.ListNewFiles(differences), err
}

// FindSmallBlobs returns the blobs of regular files that are in the clone and have at most maxSize bytes.
func (repo *Repository) FindSmallBlobs(ctx context.Context, files []trees.File, maxSize int) (map[oid.ID]bool, error) {
	var blobs []oid.ID
	for _, file := range files {
		if file.Mode.IsRegular() {
			blobs = append(blobs, file.ID)
		}
	}
	isSmall := repo.Objects.FindPresent(blobs)
	for blob := range isSmall {
		_, size, err := repo.Objects.ReadBlobPrefix(blob, 0)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if size > int64(maxSize) {
			delete(isSmall, blob)
		}
	}
	return isSmall, nil
}
