package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFiltersThatMatchASidecarSelectTheLockOfItsAsset(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.runCausal("lock", "Maps/*.meta", docks)

	for _, filter := range []string{harborMeta, "maps/HARBOR.umap.META", "Maps/*.meta"} {
		listed := bob.runCausal("locks", filter)
		require.Contains(t, listed, harbor, filter)
		require.NotContains(t, listed, docks, filter)
	}
	alice.runCausal("unlock", "Maps/*.meta")

	s.expectLocks(docks + ":alice")
}

func TestLockOfAMergeableSidecarAdvisesNoAttribute(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.submitFiles(map[string]string{"Maps.meta": formatSettings(otherGUID, 0, 0)})

	refusal := alice.expectRefusal(exitRefused, "lock", "Maps.meta")

	require.Contains(t, refusal, "needs no lock")
	require.NotContains(t, refusal, "*.meta lockable")
}

func TestLandOfASidecarChoosesItsAsset(t *testing.T) {
	s, alice, bob := joinWithSettings(t)
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor)
	alice.writeSettings(1, 512)
	alice.edit(harbor, "harbor v2")
	bob.RunGit("fetch")
	bob.RunGit("cherry-pick", "-x", "origin/props")

	bob.runCausal("submit", "--land", harborMeta)

	s.expectPushed("main", harbor, "harbor v2")
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 512))
}
