package artist_test

import "testing"

// installSlowIndexPack fills directory $0 with Git's programs, of which index-pack starts a second late.
const installSlowIndexPack = `programs=$(git --exec-path) && ln -s "$programs"/git-* "$0" &&
printf '#!/bin/sh\n[ "$1" != index-pack ] || sleep 1\nexec "%s" "$@"\n' "$(command -v git)" >"$0/git" && chmod +x "$0/git"`

func TestFetchPreparesOfflineSwitchesAlthoughGitStoresThePackLate(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.join("bob", "a")
	bob.RunGit("switch", "-c", "props")
	bob.edit(harbor, "harbor v1")
	programDirectory := t.TempDir()
	alice.Run("sh", "-c", installSlowIndexPack, programDirectory)

	alice.RunGit("--exec-path="+programDirectory, "fetch")

	alice.goOffline()
	alice.RunGit("switch", "props")
	alice.expectFile(harbor, "harbor v1")
}
