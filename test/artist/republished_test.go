package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusAndSubmitNameTheRetractOfASquashedVersion(t *testing.T) {
	t.Parallel()
	for name, finishSquash := range map[string]func(artist){
		"uncommitted": func(artist) {},
		"committed":   func(bob artist) { bob.RunGit("commit", "-m", "Squash") },
		"edited in a later commit": func(bob artist) {
			bob.RunGit("commit", "-m", "Squash")
			bob.runCausal("edit", harbor)
			bob.CommitFile(harbor, "harbor v2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCarryStudio(t)
			s.alice.runCausal("lock", docks)
			s.alice.RunGit("rm", docks)
			s.alice.runCausal("submit", "-m", "Delete the docks")
			s.bob.RunGit("pull", "--squash", "origin", "props")
			finishSquash(s.bob)
			s.join("admin", "a").runCausal("retract", "--branch", "props", "--reason", "abandoned")

			const expected = "retracted by admin:\n  " + docks + " (deleted) and " + harbor + ", by alice on branch props"
			require.Contains(t, s.bob.runCausal("status"), expected)
			s.bob.runCausal("lock", harbor, docks)
			require.Contains(t, s.bob.runCausal("status"), expected)

			require.Contains(t, s.bob.runCausal("submit", "-m", "Land the props"),
				"Files published again that alice edited on branch props, retracted by admin: 2 ("+docks+", "+harbor+")")
			require.NotContains(t, s.bob.runCausal("status"), "retracted")
		})
	}
}

func TestANewEditAfterARetractIsNotReportedAsRetracted(t *testing.T) {
	s := newCarryStudio(t)
	s.alice.runCausal("retract", harbor)
	s.bob.runCausal("lock", harbor)
	s.bob.WriteFile(harbor, "hotfix")

	require.NotContains(t, s.bob.runCausal("status"), "retracted")
	require.NotContains(t, s.bob.runCausal("submit", "-m", "Fix the harbor"), "retracted")
}
