package remote

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
)

// Git moves a remote-tracking ref to whatever tip a replica lists. If a stale tip lacks commits of that ref,
// "git pull --rebase" takes them for removed by a forced push, and drops them from the local branch.
// So the remote helper lists such a branch with the tip that the clone already has.

// refListing is a reply to ls-refs.
type refListing struct {
	// isStale has the ref names of the stale marks, which may include api.StaleMarkAllRefs.
	isStale map[string]bool
	// lines are the others, without line ends.
	lines []string
}

func (l *refListing) addLine(line string) {
	if refName, isMark := strings.CutPrefix(line, api.StaleMark); isMark {
		l.isStale[refName] = true
	} else {
		l.lines = append(l.lines, line)
	}
}

// parseRefLine returns the id and the name in a line of a listing, which may also have attributes.
func parseRefLine(line string) (id, refName string) {
	id, rest, _ := strings.Cut(line, " ")
	refName, _, _ = strings.Cut(rest, " ")
	return id, refName
}

// listStaleUpdates returns, by ref name, the update that the listing would make of each of trackedTips
// that is stale. The Descendant is "" for a branch that the listing lacks.
func (l *refListing) listStaleUpdates(trackedTips map[string]string) map[string]api.AncestryQuery {
	updates := map[string]api.AncestryQuery{}
	for refName, tip := range trackedTips {
		if l.isStale[refName] || l.isStale[api.StaleMarkAllRefs] {
			updates[refName] = api.AncestryQuery{Ancestor: tip}
		}
	}
	for _, line := range l.lines {
		id, refName := parseRefLine(line)
		if update, isStale := updates[refName]; isStale && update.Ancestor == id {
			delete(updates, refName)
		} else if isStale {
			updates[refName] = api.AncestryQuery{Ancestor: update.Ancestor, Descendant: id}
		}
	}
	return updates
}

// keepTrackedTips lists each ref of updates with its Ancestor.
func (l *refListing) keepTrackedTips(updates map[string]api.AncestryQuery) {
	l.lines = slices.DeleteFunc(l.lines, func(line string) bool {
		_, refName := parseRefLine(line)
		_, isKept := updates[refName]
		return isKept
	})
	for _, refName := range slices.Sorted(maps.Keys(updates)) {
		l.lines = append(l.lines, updates[refName].Ancestor+" "+refName)
	}
}

// staleListingGuard rewrites the listings of one replica for one remote.
type staleListingGuard struct {
	remote                 *Remote
	remoteName, replicaURL string
	warnings               io.Writer
}

// protectTrackingRefs changes listing so that a fetch removes no commit from the remote-tracking ref of a stale branch.
// isRequested accepts the ref names that Git has asked for.
func (g staleListingGuard) protectTrackingRefs(ctx context.Context, listing *refListing, isRequested func(refName string) bool) {
	trackingPrefix := "refs/remotes/" + g.remoteName + "/"
	output, _ := g.remote.git.Read(ctx, "for-each-ref", "--format=%(objectname) %(refname)", trackingPrefix) // "git ls-remote" needs no repository.
	trackedTips := map[string]string{}
	for line := range strings.Lines(output) {
		id, trackingRef := parseRefLine(strings.TrimSuffix(line, "\n"))
		if branch := strings.TrimPrefix(trackingRef, trackingPrefix); branch != "HEAD" && isRequested(api.BranchRefPrefix+branch) {
			trackedTips[api.BranchRefPrefix+branch] = id
		}
	}
	updates := listing.listStaleUpdates(trackedTips)
	isFastForward, err := g.confirmFastForwards(ctx, slices.Collect(maps.Values(updates)))
	if err != nil {
		fmt.Fprintf(g.warnings, "warning: cannot compare the replica's stale tips with this clone's: %v\n", err)
	}
	maps.DeleteFunc(updates, func(_ string, update api.AncestryQuery) bool { return isFastForward[update] })
	listing.keepTrackedTips(updates)
	var branches []string
	for _, refName := range slices.Sorted(maps.Keys(updates)) {
		if updates[refName].Descendant != "" {
			branches = append(branches, strings.TrimPrefix(refName, api.BranchRefPrefix))
		}
	}
	if len(branches) > 0 {
		fmt.Fprintln(g.warnings, explain.DescribeKeptTrackingRefs(branches, g.remote.GetGitURL(g.replicaURL)))
	}
}

// confirmFastForwards asks the replica, because the clone does not have the listed commits yet. The result is valid with an error too.
func (g staleListingGuard) confirmFastForwards(ctx context.Context, updates []api.AncestryQuery) (map[api.AncestryQuery]bool, error) {
	isFastForward := map[api.AncestryQuery]bool{}
	updates = slices.DeleteFunc(updates, func(update api.AncestryQuery) bool { return update.Descendant == "" })
	if len(updates) == 0 {
		return isFastForward, nil
	}
	credentials, credentialsError := g.remote.FindCredentials(ctx, Credentials{}, false)
	httpClient, clientError := g.remote.newHTTPClient(ctx)
	if err := cmp.Or(credentialsError, clientError); err != nil {
		return isFastForward, err
	}
	replica, err := client.New(client.Config{
		ReplicaURLs: []string{g.replicaURL}, Repository: g.remote.Repository,
		User: credentials.User, Token: credentials.Token, HTTPClient: httpClient,
	})
	if err != nil {
		return isFastForward, err
	}
	for batch := range slices.Chunk(updates, api.MaxBatchSize/10) {
		confirmed, err := replica.ConfirmAncestry(ctx, batch)
		if err != nil {
			return isFastForward, err
		}
		for _, update := range confirmed {
			isFastForward[update] = true
		}
	}
	return isFastForward, nil
}
