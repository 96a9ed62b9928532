package artist_test

import (
	"math/rand/v2"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
)

func TestSmallEditOfALargeAssetIsSentAndFetchedAsADelta(t *testing.T) {
	const size = 16 << 20
	s := newStudio(t)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	address, err := url.Parse(s.GetURL("a"))
	require.NoError(t, err)
	var link netem.Link
	proxy, err := netem.Listen("127.0.0.1:0", address.Host, &link, &link)
	require.NoError(t, err)
	defer proxy.Close()
	address.Host = proxy.GetAddress()
	joinThroughProxy := func(user string) artist {
		a := artist{s.cluster.NewUserShell(user), t}
		proxied := *address
		proxied.User = url.UserPassword(user, s.cluster.NewClientConfig("a", s.Name, user).Token)
		a.runCausal("clone", proxied.String(), "game")
		return a.enter("game")
	}
	countBytes := func(a artist, arguments ...string) int {
		before := link.GetSentBytes()
		a.runCausal(arguments...)
		return int(link.GetSentBytes() - before)
	}
	alice := joinThroughProxy("alice")
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, string(content))
	require.Greater(t, countBytes(alice, "submit", "-m", "Import the harbor", harbor), size)
	bob := joinThroughProxy("bob")

	inserted := make([]byte, size/100)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(inserted)
	edited := string(content[:size/2]) + string(inserted) + string(content[size/2:])
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, edited)
	require.Less(t, countBytes(alice, "submit", "-m", "Add a pier", harbor), size/50)
	require.Less(t, countBytes(bob, "lock", "--sync", harbor), size/50)
	require.True(t, bob.ReadFile(harbor) == edited, "the synced file differs")
}

func TestCloneCopiesLargeFilesItselfAndGitAgrees(t *testing.T) {
	s := newStudio(t)
	content := strings.Repeat("harbor v1", 1<<20)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, content)
	alice.edit(crate, content+"crate")
	for directory, arguments := range map[string][]string{"full": nil, "sparse": {"--dir", "Maps"}} {
		bob := artist{s.cluster.NewUserShell("bob"), t}
		bob.runCausal(append([]string{"clone", s.GetURL("a"), directory}, arguments...)...)
		bob = bob.enter(directory)
		require.True(t, bob.ReadFile(harbor) == content, "the cloned file differs")
		bob.expectFile(docks, "docks v0")
		bob.expectChanges()
		_, err := os.Stat(bob.GetPath(crate))
		require.Equal(t, directory == "full", err == nil)
	}
}
