package lostwork

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/plan/resend"
	"causal.example/causal/internal/cli/user/positions"
)

// markLostWrites sets IsLost in the push record, once for each new epoch.
func (c *refCheck) markLostWrites(ctx context.Context) error {
	epochs, isStale, err := c.server.ListEpochs(ctx)
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return err
	}
	updates, graph, now := slices.Clone(c.record.Updates), NewCommitGraph(c.repo), time.Now()
	for _, branch := range c.listCheckedBranches() {
		if reflog := c.reflogs[branch]; len(reflog) > 0 {
			updates = resend.AddReflogPushes(updates, branch, reflog, graph, now)
		}
	}
	if graph.Err != nil {
		return graph.Err
	}
	var queries []api.BranchRevision
	for index, update := range updates {
		updates[index].AfterSequence = resend.Compare(epochs, update).AfterSequence
		queries = append(queries, resend.BuildUpdateQuery(updates[index]))
	}
	isMissing, err := positions.FindMissingRevisions(ctx, c.server, queries)
	if err != nil {
		return err
	}
	for index, update := range updates {
		updates[index].IsLost = resend.IsLost(epochs, update, isMissing[queries[index]])
	}
	updates = slices.DeleteFunc(updates, func(update localstate.RefUpdate) bool {
		return !update.IsLost && !slices.ContainsFunc(c.record.Updates, update.IsSame)
	})
	return c.updateRecord(func(record *localstate.PushRecord) {
		// Another process may have recorded a push meanwhile.
		record.Updates = slices.Concat(updates, slices.DeleteFunc(record.Updates, func(update localstate.RefUpdate) bool {
			return slices.ContainsFunc(updates, update.IsSame)
		}))
	})
}

// settleObsoleteUpdates ends the reports of the lost updates that the
// clone has superseded, and of the fast-forwards that their branch has again.
func (c *refCheck) settleObsoleteUpdates(ctx context.Context) error {
	var queries []api.BranchRevision
	for _, update := range c.record.Updates {
		if update.IsLost && update.IsFastForward() {
			queries = append(queries, resend.BuildUpdateQuery(update))
		}
	}
	isMissing, err := positions.FindMissingRevisions(ctx, c.server, queries)
	var obsolete []localstate.RefUpdate
	graph := NewCommitGraph(c.repo)
	for index, update := range c.record.Updates {
		if update.IsLost && (update.IsFastForward() && !isMissing[resend.BuildUpdateQuery(update)] ||
			resend.IsSuperseded(update, c.record.Updates[index+1:], graph)) {
			obsolete = append(obsolete, update)
		}
	}
	if err = cmp.Or(err, graph.Err); err != nil || len(obsolete) == 0 {
		return err
	}
	return c.updateRecord(func(record *localstate.PushRecord) {
		record.SettleUpdates(func(update localstate.RefUpdate) bool { return slices.ContainsFunc(obsolete, update.IsSame) })
	})
}

func (c *refCheck) updateRecord(modify func(*localstate.PushRecord)) error {
	return c.store.UpdatePushRecord(func(record *localstate.PushRecord) {
		modify(record)
		c.record = *record
		c.record.Updates = slices.Clone(record.Updates)
	})
}

// markLostRetracts marks the recorded retracts that a restore has undone: their edits are missing, or live again.
func (d *Detector) markLostRetracts(ctx context.Context, retracts []localstate.Retract) error {
	for _, retract := range retracts {
		// A retract is atomic, so one of its links stands for all.
		edits := retract.Voided[len(retract.Voided)-1]
		link, err := FindLink(ctx, d.repo, d.server, edits, edits.Paths[0])
		if err == nil && !link.Void {
			err = d.store.UpdatePushRecord(func(record *localstate.PushRecord) {
				if index := slices.IndexFunc(record.Retracts, retract.IsSame); index >= 0 {
					record.Retracts[index].IsLost = true
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// FindLink returns the link of edits in the chain of path, or the zero value.
func FindLink(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, edits api.VoidedEdits, path string) (api.Link, error) {
	chain, isStale, err := branches.FetchChain(ctx, repo, server, edits.Scope, path)
	if api.GetCode(err) != "" && !connection.IsOffline(err) {
		return api.Link{}, nil // The scope or the file is lost too.
	}
	if index := slices.IndexFunc(chain.Links, func(link api.Link) bool { return link.Revision == edits.Revision }); index >= 0 {
		return chain.Links[index], connection.RequireCurrent(isStale, err)
	}
	return api.Link{}, connection.RequireCurrent(isStale, err)
}
