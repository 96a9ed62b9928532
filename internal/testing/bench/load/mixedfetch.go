package load

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/record"
)

// minObjectsPerCommit counts a commit and its root tree.
const minObjectsPerCommit = 2

// fetchedTip is one fetch of the trunk. The driver may learn of its tip only later.
type fetchedTip struct {
	tip oid.ID
	// acknowledgedIndex is the trunk's newest known tip before the fetch, and knownIndex the one that the
	// client had. Both count the tips since the generated one, so knownIndex may be negative.
	acknowledgedIndex, knownIndex int
	objectCount                   int
	isStale                       bool
}

// planFetch draws a client that lists all branches and fetches the trunk, of which it lacks up to maxFetchLag commits.
func (m *mixedTraffic) planFetch(random *rand.Rand) task {
	driver, generated := m.driver, m.driver.Repository.TrunkRevisions
	artist, lag := m.pickArtist(random), 1+random.IntN(min(maxFetchLag, len(generated)-1))
	return func(metrics *metrics, scheduled record.Time) error {
		revisions := m.trunk.branch.listRevisions()
		fetch := fetchedTip{acknowledgedIndex: len(revisions) - 1, knownIndex: len(revisions) - 1 - lag}
		var known oid.ID
		if fetch.knownIndex >= 0 {
			known = revisions[fetch.knownIndex]
		} else {
			known = generated[len(generated)-1+fetch.knownIndex]
		}
		_, err := driver.Retry(artist.office, func(office int) (err error) {
			endpoint := driver.Offices[office].Endpoint
			if fetch.tip, fetch.isStale, err = endpoint.FindTip(
				artist.user,
				"refs/heads/",
				api.DefaultBranch,
			); err != nil {
				return err
			}
			fetch.objectCount, err = endpoint.FetchPack(artist.user, fetch.tip, known)
			return err
		})
		if err != nil {
			return fmt.Errorf("fetch the trunk from %d commits behind: %w", lag, err)
		}
		metrics.addDuration(kindFetch, artist.office, driver.Record.GetTime()-scheduled)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.fetches = append(m.fetches, fetch)
		return nil
	}
}

// checkFetchedTips compares the fetches with the trunk's complete history.
func (m *mixedTraffic) checkFetchedTips() {
	for _, fetch := range m.fetches {
		index, _ := m.trunk.branch.findRevision(fetch.tip)
		if index < 0 && fetch.isStale && slices.Contains(m.trunk.provisionalTips, fetch.tip) {
			continue
		}
		if index < 0 || (index < fetch.acknowledgedIndex && !fetch.isStale) {
			m.driver.Record.AddViolation("a fetch got the trunk's tip number %d (%s) after number %d was acknowledged",
				index, fetch.tip, fetch.acknowledgedIndex)
		} else if commitCount := index - fetch.knownIndex; fetch.objectCount < minObjectsPerCommit*commitCount {
			m.driver.Record.AddViolation("a fetch of %d commits got only %d objects", commitCount, fetch.objectCount)
		}
	}
}
