package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdateKeepsAnAssetAndItsSidecarTogetherOutsideTheCone(t *testing.T) {
	const asset, sidecar = "Props/Own.umap", "Props/Own.umap.meta"
	runForEachCommand(t, func(s *studio, updatedPath string) {
		expected := map[string]string{asset: "own v1", sidecar: formatSettings(otherGUID, 0, 1024)}
		bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
		bob.WriteFile(asset, expected[asset])
		bob.WriteFile(sidecar, expected[sidecar])
		bob.runCausal("submit", "-m", "Add a prop")
		alice := s.join("alice", "a")
		expected[updatedPath] += "changed\n"
		alice.runCausal("lock", asset)
		alice.WriteFile(updatedPath, expected[updatedPath])
		alice.runCausal("submit", "-m", "Change the prop")
		alice.runCausal("unlock", "--all")
		alice.edit(harbor, "harbor v1")

		bob.runCausal("lock", "--sync", harbor)

		require.Equal(s.t, expected, map[string]string{asset: bob.ReadFile(asset), sidecar: bob.ReadFile(sidecar)})
		require.Empty(s.t, bob.RunGit("status", "--porcelain"))
		bob.runCausal("lock", asset)
		bob.WriteFile(asset, "own v3")
		bob.WriteFile(sidecar, formatSettings(otherGUID, 1, 32))
		bob.runCausal("submit", "-m", "Edit the prop")
		s.expectPushed("main", asset, "own v3")
		s.expectPushed("main", sidecar, formatSettings(otherGUID, 1, 32))
	}, asset, sidecar)
}

func TestUpdateAppliesAttributesFromOutsideTheConeToAKeptAsset(t *testing.T) {
	const sound = "Audio/Own.wav"
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile("Audio/.gitattributes", "*.wav"+lfsAttributes)
	alice.RunGit("push")
	bob := s.joinWithCloneOptions("bob", "--dir", "Maps")
	bob.WriteFile(sound, "own v1")
	bob.WriteFile(sound+".meta", formatSettings(otherGUID, 0, 1024))
	bob.runCausal("submit", "-m", "Add a sound")
	alice.RunGit("pull")
	alice.edit(sound, "own v2")
	alice.edit(harbor, "harbor v1")

	bob.runCausal("lock", "--sync", harbor)

	bob.expectFile(sound, "own v2")
	require.Empty(t, bob.RunGit("status", "--porcelain"))
}
