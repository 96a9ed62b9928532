package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStockMergeThatKeepsBothDestinationsOfAnAssetIsRefused(t *testing.T) {
	const quay = "Maps/Quay.umap"
	t.Parallel()
	for choice, expectedPaths := range map[string][]string{"--ours": {docks, harbor, port}, "--theirs": {docks, quay}} {
		t.Run(choice, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release")
			alice.submitMove(harbor, quay)
			alice.edit(quay, "quay v1")
			alice.RunGit("switch", "main")
			alice.submitMove(harbor, port)
			alice.edit(harbor, "another asset")
			alice.RunExpectingFailure("CONFLICT (modify/delete)", "git", "merge", "--no-edit", "release")
			alice.RunGit("add", harbor)
			alice.RunGit("commit", "--no-edit")
			alice.RunGit("lfs", "lock", quay)

			alice.RunExpectingFailure("git causal merge", "git", "push")

			require.Contains(t, alice.expectRefusal(exitLocalEdits, "merge"), choice+" "+quay)
			alice.runCure(alice.runCausal("merge", choice, quay))
			s.expectPushedPaths("main", "*.umap", expectedPaths...)
		})
	}
}

// The merge into props has no evidence of the move, so the retract of its source leaves the destination.
func TestSyncAsksBeforeItLeavesAnAssetAtTwoPaths(t *testing.T) {
	const quay = "Maps/Quay.umap"
	t.Parallel()
	for cureIndex, name := range []string{"merge", "keep both"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			alice.Run("sh", "-c", "git switch -c release && git push -u -o scope=release origin release")
			alice.submitMove(harbor, quay)
			alice.edit(quay, "quay v1")
			alice.edit(harbor, "another asset")
			alice.Run("sh", "-c", "git switch -c props origin/main && git push -u -o scope=default origin props")
			alice.runCure(alice.runCausal("merge", "release"))
			alice.runCausal("retract", harbor)
			head := bob.GetRevision("HEAD")

			refusal := bob.expectRefusal(exitBehind, "lock", "--take", quay)

			require.Contains(t, refusal, "one asset at "+quay+" and "+harbor)
			require.Equal(t, head, bob.GetRevision("HEAD"))
			s.expectLocks()
			if command := listCures(refusal)[cureIndex]; name == "merge" {
				bob.RunExpectingFailure("--theirs "+quay, "sh", "-c", command)
				bob.runCure(bob.runCausal("merge", "props", "--theirs", quay))
				bob.runCausal("lock", quay)
				bob.expectFile(harbor, "another asset")
			} else {
				bob.Run("sh", "-c", command)
				bob.expectFile(harbor, "harbor v0")
			}
			bob.expectFile(quay, "quay v1")
			s.expectLocks(quay + ":bob")
		})
	}
}
