package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// takeDeleteOfHarbor returns bob on main, with a carry of alice's delete of the harbor and one of her edit of the docks.
func takeDeleteOfHarbor(t *testing.T) carryStudio {
	s := newCarryStudio(t)
	s.alice.runCausal("lock", harbor)
	s.alice.RunGit("rm", "--quiet", harbor)
	s.alice.runCausal("submit", "-m", "Delete the harbor")
	s.bob.runCausal("lock", "--take", harbor, docks)
	return s
}

func TestCarriedDeleteStaysWhileItsAssetIsAtAnotherPath(t *testing.T) {
	const newPath = "Old/Port.umap"
	unlock := func(s carryStudio) { s.bob.runCausal("unlock", harbor) }
	releaseByForce := func(s carryStudio) { s.join("admin", "a").runCausal("unlock", "--force", "--reason", "needed", harbor) }
	for name, test := range map[string]struct {
		destination string
		dropCarries func(carryStudio)
	}{
		"unlock":                   {newPath, unlock},
		"unlock at a carried path": {docks, unlock},
		"unlock after a commit": {newPath, func(s carryStudio) {
			s.bob.RunGit("add", newPath)
			s.bob.RunGit("commit", "--message", "Keep the harbor")
			unlock(s)
		}},
		"sync of another file": {newPath, func(s carryStudio) {
			releaseByForce(s)
			s.alice.edit(crate, "crate v1")
			s.bob.runCausal("lock", "--sync", crate)
		}},
		"submit of another file": {newPath, func(s carryStudio) {
			releaseByForce(s)
			s.bob.CommitFile(notes, "bob\n")
			s.bob.runCausal("submit")
			s.expectPushed("main", harbor, "harbor v0")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := takeDeleteOfHarbor(t)
			s.bob.WriteFile(test.destination, "harbor v0")

			test.dropCarries(s)

			s.bob.expectAbsent(harbor)
			s.bob.runCausal("submit", "-m", "Keep the harbor")
			s.expectPushed("main", test.destination, "harbor v0")
			require.Empty(t, s.bob.RunGit("ls-tree", s.getTip("main"), harbor))
		})
	}
}

func TestUnlockDropsACarriedDeleteBesideUnrelatedChanges(t *testing.T) {
	s := takeDeleteOfHarbor(t)
	s.bob.WriteFile("Old/Port.umap", "port v0")
	s.bob.WriteFile(docks, "docks v2")

	require.Contains(t, s.bob.runCausal("unlock", harbor), "Dropped")

	s.bob.expectFile(harbor, "harbor v0")
}
