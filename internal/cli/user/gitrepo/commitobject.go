package gitrepo

import (
	"context"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// CarryTrailer precedes the revision whose links a commit carries, in its message.
const CarryTrailer = "Causal-Carry: "

// HasCarryTrailer reports whether message names a carried revision.
func HasCarryTrailer(message string) bool { return strings.Contains(message, CarryTrailer) }

// AddCarryTrailers returns message with a trailer for each of revisions that has none.
func AddCarryTrailers(message string, revisions []string) string {
	var trailers strings.Builder
	for _, revision := range revisions {
		if !strings.Contains(message, CarryTrailer+revision) {
			trailers.WriteString(CarryTrailer + revision + "\n")
		}
	}
	if trailers.Len() == 0 {
		return message
	}
	return strings.TrimRight(message, "\n") + "\n\n" + trailers.String()
}

// GetFirst returns the first of ids, or zero if there is none.
func GetFirst(ids []oid.ID) oid.ID {
	if len(ids) == 0 {
		return oid.Zero
	}
	return ids[0]
}

// FindBranchOf returns the server's branch whose tip is nearest above commit, or "" if none has it.
func (repo *Repository) FindBranchOf(ctx context.Context, commit oid.ID, excludedPrefixes ...string) (string, error) {
	arguments := []string{"name-rev", "--name-only", "--refs=" + repo.GetTrackingRef("*"), "--exclude=" + repo.GetTrackingRef("HEAD")}
	for _, prefix := range excludedPrefixes {
		arguments = append(arguments, "--exclude="+repo.GetTrackingRef(prefix+"*"))
	}
	name, err := repo.Git.Read(ctx, append(arguments, commit.String())...)
	if err != nil || name == "undefined" {
		return "", err
	}
	if end := strings.IndexAny(name, "~^"); end >= 0 {
		name = name[:end]
	}
	return repo.TrimBranchPrefix(strings.TrimPrefix(name, "remotes/")), nil
}
