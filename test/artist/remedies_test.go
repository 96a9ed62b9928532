package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestRemediesInJSONRunWithoutAShell(t *testing.T) {
	const path = "Maps/Bob's && map.umap"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitFiles(map[string]string{path: "v1"})
	bob := studio.join("bob", "b")
	alice.edit(path, "v2")
	runFirstRemedy := func(expectedCode api.Code, arguments ...string) {
		var refusal api.Refusal
		bob.readJSON(&refusal, arguments...)
		require.Equal(t, expectedCode, refusal.Code, refusal.Message)
		require.NotEmpty(t, refusal.Remedies, refusal.Message)
		for _, command := range refusal.Remedies[0].Commands {
			bob.Run(command[0], command[1:]...)
		}
	}
	runFirstRemedy(api.CodeBehind, "lock", path)
	bob.expectFile(path, "v2")
	bob.WriteFile(path, "v3")
	runFirstRemedy("local_edits", "unlock", path)
	studio.expectPushed("main", path, "v3")

	bob.CommitFile(path, "v4")
	require.NotContains(t, bob.expectRefusal(exitRefused, "submit"), api.RemediesPrefix)
	runFirstRemedy(api.CodeNoLock, "submit")
	studio.expectLocks(path + ":bob")
}

func TestGitShowsTheHelpOfItsSubcommand(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	require.Equal(t, alice.runCausal("-h"), alice.runCausal("--help"))
}
