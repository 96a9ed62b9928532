package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

func TestAPurgedVersionChecksOutAsAPlaceholder(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "b")
	alice.edit(harbor, "leaked")
	alice.RunGit("push", "origin", "HEAD:refs/heads/old")
	alice.edit(harbor, "replacement")
	id := client.HashObject([]byte("leaked")).OID
	_, err := s.NewClient("admin", "a").Purge(t.Context(), api.PurgeRequest{ObjectIDs: []string{id}, Reason: "under embargo"})
	require.NoError(t, err)

	bob.RunGit("switch", "--create", "review")
	output := bob.runCausal("merge", "old")

	testcluster.RequireContainsAll(t, output, harbor+" is a placeholder", "purged from the server by admin", "under embargo")
	require.Contains(t, bob.ReadFile(harbor), id)
	bob.expectChanges()
	carol := s.joinWithCloneOptions("carol", "--branch", "old")
	require.Contains(t, carol.ReadFile(harbor), id)
	carol.expectChanges()
}
