package submit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/plan/submit"
)

var harbor, crate = api.Lock{ID: "1", Path: "Harbor.umap"}, api.Lock{ID: "2", Path: "Crate.uasset"}

func TestDecideRelease(t *testing.T) {
	onlyHarbor := []api.Lock{harbor}
	for name, scenario := range map[string]struct {
		// other is a second lock, beside harbor, which is published.
		other                         submit.Candidate
		keepsLocks, mayChangeHeldFile bool
		expected                      submit.Release
	}{
		"both are published":   {other: submit.Candidate{IsPublished: true}, expected: submit.Release{Locks: []api.Lock{harbor, crate}, IsInPush: true}},
		"one is unedited":      {expected: submit.Release{Locks: onlyHarbor, IsInPush: true}},
		"the user keeps locks": {other: submit.Candidate{IsPublished: true}, keepsLocks: true},
		"one was saved after its commit": {
			other: submit.Candidate{IsPublished: true, HasUncommittedChange: true}, expected: submit.Release{Locks: onlyHarbor, HasUncommittedChange: true},
		},
		"one has a stashed edit": {other: submit.Candidate{IsPublished: true, HasStashedEdit: true}, expected: submit.Release{Locks: onlyHarbor}},
		"another working copy holds one": {
			other: submit.Candidate{IsHeldElsewhere: true, IsPublished: true, HasUncommittedChange: true}, mayChangeHeldFile: true,
			expected: submit.Release{Locks: onlyHarbor},
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.other.Lock = crate
			candidates := []submit.Candidate{{Lock: harbor, IsPublished: true}, scenario.other}
			require.Equal(t, scenario.expected, submit.DecideRelease(candidates, scenario.keepsLocks, scenario.mayChangeHeldFile))
		})
	}
}

func TestPushReleasesNothingOnceALockIsKept(t *testing.T) {
	plan := submit.Release{Locks: []api.Lock{harbor, crate}, IsInPush: true}
	messages := []string{api.ReleasedPrefix + "2", api.VersionPrefix + "7"}
	require.Empty(t, plan.Keep(func(api.Lock) bool { return false }))
	require.EqualValues(t, 7, plan.FindReleasedVersion(messages))
	require.Zero(t, plan.FindReleasedVersion([]string{api.ReleasedPrefix + "1", api.VersionPrefix + "7"}))

	require.Equal(t, []api.Lock{crate}, plan.Keep(func(lock api.Lock) bool { return lock.ID == crate.ID }))

	require.Equal(t, submit.Release{Locks: []api.Lock{harbor}}, plan)
	require.Zero(t, plan.FindReleasedVersion([]string{api.ReleasedPrefix + "1", api.VersionPrefix + "7"}))
}
