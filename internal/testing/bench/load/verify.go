package load

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
)

// verifyConcurrency is the number of reads in flight at one replica. Each takes a round trip.
const verifyConcurrency = 400

// VerifyReplicas compares the live locks, chains and working branches of every
// replica with the record, and releases orphaned locks. No run may be active,
// and every replica must be running; one that is still catching up is awaited.
func (d *Driver) VerifyReplicas(ctx context.Context) (record.Violations, error) {
	editedFiles := slices.DeleteFunc(d.Record.ListFiles(), func(file *record.File) bool { return len(file.GetEdits()) == 0 })
	orphans := make([][]api.Lock, len(d.Offices))
	err := RunConcurrently(ctx, len(d.Offices), len(d.Offices), func(ctx context.Context, office int) (err error) {
		if orphans[office], err = d.verifyReplica(ctx, office, editedFiles); err != nil {
			return fmt.Errorf("verify replica %s: %w", d.Offices[office].Name, err)
		}
		return nil
	})
	if err != nil {
		return record.Violations{}, err
	}
	for _, lock := range orphans[0] {
		owner := d.Users[slices.IndexFunc(d.Users, func(user *protocol.User) bool { return user.Name == lock.Owner.Name })]
		if err := d.Offices[0].Locks.Release(owner, lock.ID, d.NewRequestID()); err != nil {
			return record.Violations{}, fmt.Errorf("release the orphaned lock of %s: %w", lock.Path, err)
		}
	}
	return d.Record.TakeViolations(), nil
}

// readCurrent repeats read until a replica answers with a majority behind it.
func readCurrent[T any](ctx context.Context, read func() (T, bool, error)) (value T, err error) {
	err = WaitUntil(ctx, protocol.RetryTimeout, func() (err error) {
		var isStale bool
		if value, isStale, err = read(); isStale {
			return ErrStale
		}
		return err
	})
	return value, err
}

func (d *Driver) verifyReplica(ctx context.Context, office int, editedFiles []*record.File) (orphans []api.Lock, err error) {
	name, apiClient := d.Offices[office].Name, d.NewClient(office, d.StandingUser)
	scopes, err := readCurrent(ctx, func() (api.ScopeList, bool, error) { return apiClient.ListScopes(ctx) })
	if err != nil {
		return nil, err
	}
	locksByScope := make([][]api.Lock, len(scopes.Scopes))
	err = RunConcurrently(ctx, len(scopes.Scopes), setupConcurrency, func(ctx context.Context, index int) (err error) {
		filter := client.LockFilter{Scope: scopes.Scopes[index].Name}
		locksByScope[index], err = readCurrent(ctx, func() ([]api.Lock, bool, error) { return apiClient.ListLocks(ctx, filter) })
		return err
	})
	if err != nil {
		return nil, err
	}
	orphans = d.Record.CheckLiveLocks(name, slices.Concat(locksByScope...))

	err = RunConcurrently(ctx, len(editedFiles), verifyConcurrency, func(ctx context.Context, index int) error {
		file := editedFiles[index]
		query := client.ChainQuery{Scope: file.Scope, Path: file.Path}
		chain, err := readCurrent(ctx, func() (api.Chain, bool, error) { return apiClient.GetChain(ctx, query) })
		if err == nil {
			d.Record.CheckChain(name, file, chain.Links)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	branches := slices.Collect(maps.Values(d.branchesByName))
	return orphans, RunConcurrently(ctx, len(branches), verifyConcurrency, func(ctx context.Context, index int) error {
		branch := branches[index]
		actual, err := readCurrent(ctx, func() (api.Branch, bool, error) { return apiClient.GetBranch(ctx, branch.Name) })
		if expected := branch.GetTip().ID.String(); err == nil && actual.Tip != expected {
			d.Record.AddViolation("replica %s has branch %s at %s; the last acknowledged push was %s", name, branch.Name, actual.Tip, expected)
		}
		return err
	})
}
