package workcopy

import (
	"cmp"
	"context"
	"regexp"
	"strconv"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// reflogEntry is one update of a ref.
type reflogEntry struct {
	commit   oid.ID
	unixTime int64
	subject  string
}

var reflogEntryPattern = regexp.MustCompile(`^(\S+) \S*@\{(\d+)\} (.*)`)

// readReflogEntries returns the entries of ref, newest first.
func readReflogEntries(ctx context.Context, git gitcli.Runner, ref string) ([]reflogEntry, error) {
	output, err := git.Read(ctx, "log", "--ignore-missing", "--walk-reflogs", "--no-show-signature", "-z",
		"--date=unix", "--format=%H %gd %gs", ref, "--")
	var entries []reflogEntry
	for _, record := range gitcli.SplitFields(output) {
		if match := reflogEntryPattern.FindStringSubmatch(record); match != nil {
			commit, idError := oid.Parse(match[1])
			unixTime, timeError := strconv.ParseInt(match[2], 10, 64)
			entries, err = append(entries, reflogEntry{commit, unixTime, match[3]}), cmp.Or(err, idError, timeError)
		}
	}
	return entries, err
}

// CollectUnpulledTips returns the commits that the local branch has moved to before its remote-tracking ref did,
// except those that this clone has pushed. It omits the branch's creation, for which a clone has no remote-tracking entry.
func (c *Copy) CollectUnpulledTips(ctx context.Context, branch string) (map[oid.ID]bool, error) {
	local, localError := readReflogEntries(ctx, c.Git, "refs/heads/"+branch)
	tracked, trackedError := readReflogEntries(ctx, c.Git, c.GetTrackingRef(branch))
	if err := cmp.Or(localError, trackedError); err != nil || len(local) == 0 {
		return nil, err
	}
	// The entries are newest first, so the oldest one of each commit decides.
	fetchTimes := map[oid.ID]int64{}
	for _, entry := range tracked {
		if fetchTimes[entry.commit] = entry.unixTime; entry.subject == pushReflogSubject {
			fetchTimes[entry.commit] = 0
		}
	}
	isUnpulled := map[oid.ID]bool{}
	for _, entry := range local {
		fetchTime, isFetched := fetchTimes[entry.commit]
		isUnpulled[entry.commit] = !isFetched || fetchTime > entry.unixTime
	}
	delete(isUnpulled, local[len(local)-1].commit)
	return isUnpulled, nil
}
