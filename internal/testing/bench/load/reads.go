package load

import (
	"fmt"
	"math/rand/v2"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/record"
)

// planFetch draws a client that lists all branches and fetches the last commit of one.
func (d *Driver) planFetch(random *rand.Rand) task {
	branch := d.workingBranches[random.IntN(len(d.workingBranches))]
	office, user := random.IntN(len(d.Offices)), d.Users[random.IntN(len(d.Users))]
	return func(metrics *metrics, scheduled record.Time) error {
		acknowledgedIndex, _ := branch.findRevision(branch.GetTip().ID)
		_, err := d.Retry(office, func(office int) error {
			endpoint := d.Offices[office].Endpoint
			tip, isStale, err := endpoint.FindTip(user, "refs/heads/", branch.Name)
			if err != nil {
				return err
			}
			index, previous := branch.findRevision(tip)
			if index < 0 || (index < acknowledgedIndex && !isStale) {
				return fmt.Errorf("replica %s advertises tip number %d (%s) after number %d was acknowledged",
					d.Offices[office].Name, index, tip, acknowledgedIndex)
			}
			if previous == oid.Zero {
				return nil
			}
			_, err = endpoint.FetchPack(user, tip, previous)
			return err
		})
		if err != nil {
			return fmt.Errorf("fetch %s: %w", branch.Name, err)
		}
		metrics.addDuration(kindFetch, office, d.Record.GetTime()-scheduled)
		return nil
	}
}

// planList draws a client that lists all locks, which must include the standing ones.
func (d *Driver) planList(random *rand.Rand) task {
	office, user := random.IntN(len(d.Offices)), d.Users[random.IntN(len(d.Users))]
	return func(metrics *metrics, scheduled record.Time) error {
		_, err := d.Retry(office, func(office int) error {
			count, isStale, err := d.Offices[office].Endpoint.CountLocks(user, d.StandingUser.Name)
			if err == nil && !isStale && count != len(d.standingGrants) {
				return fmt.Errorf("replica %s lists %d of the %d standing locks", d.Offices[office].Name, count, len(d.standingGrants))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("list locks: %w", err)
		}
		metrics.addDuration(kindList, office, d.Record.GetTime()-scheduled)
		return nil
	}
}
