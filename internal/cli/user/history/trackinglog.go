package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// PushReflogSubject is what Git writes to the reflog of a remote-tracking ref after an accepted push.
const PushReflogSubject = "update by push"

// TrackingUpdate is one entry in the reflog of a remote-tracking ref.
type TrackingUpdate struct {
	Tip oid.ID
	// IsPush marks a push of this clone, which may have been forced.
	IsPush bool
}

// ListTrackingUpdates returns the reflogs of the remote-tracking refs of branches, newest entry first.
func ListTrackingUpdates(ctx context.Context, repo *gitrepo.Repository, branches []string) (map[string][]TrackingUpdate, error) {
	const batchSize = 200 // For each entry that it prints, Git compares all reflogs of the command.
	updates := map[string][]TrackingUpdate{}
	for batch := range slices.Chunk(branches, batchSize) {
		input := repo.GetTrackingRef("") + strings.Join(batch, "\n"+repo.GetTrackingRef("")) + "\n"
		output, err := repo.Git.WithInput(input).Read(ctx,
			"log", "--walk-reflogs", "--no-show-signature", "-z", "--format=%H %gD %gs", "--stdin")
		if err != nil {
			return nil, err
		}
		for _, entry := range gitcli.SplitFields(output) {
			revision, rest, _ := strings.Cut(entry, " ")
			ref, rest, _ := strings.Cut(rest, "@{")
			_, subject, _ := strings.Cut(rest, "} ")
			tip, err := oid.Parse(revision)
			if err != nil {
				return nil, err
			}
			branch := strings.TrimPrefix(ref, repo.GetTrackingRef(""))
			updates[branch] = append(updates[branch], TrackingUpdate{Tip: tip, IsPush: subject == PushReflogSubject})
		}
	}
	return updates, nil
}

// FindInitialTip returns the value of a remote-tracking ref before the oldest of its entryCount
// reflog entries, or zero if that entry created the ref. "git clone" writes no entry.
func FindInitialTip(ctx context.Context, repo *gitrepo.Repository, branch string, entryCount int) oid.ID {
	tip, _ := repo.ResolveCommit(ctx, fmt.Sprintf("%s@{%d}", repo.GetTrackingRef(branch), entryCount)) // Git fails for zero.
	return tip
}

// ListTags returns the object of each local tag, by the full name of its ref.
func ListTags(ctx context.Context, repo *gitrepo.Repository) (map[string]oid.ID, error) {
	return repo.ListRefs(ctx, "refs/tags/", "")
}

// ListUnpushedBranches returns local branches that together reach every commit which no remote-tracking ref has.
func ListUnpushedBranches(ctx context.Context, repo *gitrepo.Repository) ([]string, error) {
	output, err := repo.Git.Read(ctx, "log", "--no-show-signature", "--format=%S", "--branches", "--not", "--remotes="+repo.Remote, "--")
	return slices.Compact(slices.Sorted(strings.FieldsSeq(output))), err
}

// ListFirstParents returns tip and its first-parent ancestors, newest first, up to maxCount commits.
func ListFirstParents(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, maxCount int) ([]oid.ID, error) {
	var commits []oid.ID
	for !tip.IsZero() && len(commits) < maxCount {
		parents, err := repo.Ancestry.ListParents(tip)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		commits, tip = append(commits, tip), gitrepo.GetFirst(parents)
	}
	return commits, nil
}
