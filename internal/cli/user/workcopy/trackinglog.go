package workcopy

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// pushReflogSubject is what Git writes to the reflog of a remote-tracking ref after an accepted push.
const pushReflogSubject = "update by push"

// TrackingUpdate is one entry in the reflog of a remote-tracking ref.
type TrackingUpdate struct {
	Tip oid.ID
	// IsPush marks a push of this clone, which may have been forced.
	IsPush bool
}

// ListTrackingUpdates returns the reflogs of the remote-tracking refs of branches, newest entry first.
func (c *Copy) ListTrackingUpdates(ctx context.Context, branches []string) (map[string][]TrackingUpdate, error) {
	const batchSize = 200 // For each entry that it prints, Git compares all reflogs of the command.
	updates := map[string][]TrackingUpdate{}
	for batch := range slices.Chunk(branches, batchSize) {
		input := c.GetTrackingRef("") + strings.Join(batch, "\n"+c.GetTrackingRef("")) + "\n"
		output, err := c.Git.WithInput(input).Read(ctx,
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
			branch := strings.TrimPrefix(ref, c.GetTrackingRef(""))
			updates[branch] = append(updates[branch], TrackingUpdate{Tip: tip, IsPush: subject == pushReflogSubject})
		}
	}
	return updates, nil
}

// FindInitialTip returns the value of a remote-tracking ref before the oldest of its entryCount
// reflog entries, or zero if that entry created the ref. "git clone" writes no entry.
func (c *Copy) FindInitialTip(ctx context.Context, branch string, entryCount int) oid.ID {
	tip, _ := c.ResolveCommit(ctx, fmt.Sprintf("%s@{%d}", c.GetTrackingRef(branch), entryCount)) // Git fails for zero.
	return tip
}

// ListTags returns the object of each local tag, by the full name of its ref.
func (c *Copy) ListTags(ctx context.Context) (map[string]oid.ID, error) {
	return c.listRefs(ctx, "refs/tags/", "")
}

// ListUnpushedBranches returns local branches that together reach every commit which no remote-tracking ref has.
func (c *Copy) ListUnpushedBranches(ctx context.Context) ([]string, error) {
	output, err := c.Git.Read(ctx, "log", "--no-show-signature", "--format=%S", "--branches", "--not", "--remotes="+c.Remote, "--")
	return slices.Compact(slices.Sorted(strings.FieldsSeq(output))), err
}

// ListFirstParents returns tip and its first-parent ancestors, newest first, up to maxCount commits.
func (c *Copy) ListFirstParents(ctx context.Context, tip oid.ID, maxCount int) ([]oid.ID, error) {
	return readIDs(ctx, c.Git, "rev-list", "--first-parent", fmt.Sprintf("--max-count=%d", maxCount), tip.String(), "--")
}
