package artist_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvisedRetractOfManyFilesVoidsNoOther(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	var paths []string
	for index := range 12 {
		paths = append(paths, fmt.Sprintf("Region%d/AssetWithALongNameSoThatTheCommandIsLong%d.umap", index%2, index))
	}
	submitAll := func(content string, paths ...string) {
		for _, path := range paths {
			alice.WriteFile(path, content+path)
		}
		alice.runCausal(append([]string{"submit", "-m", content}, paths...)...)
	}
	submitAll("main ", paths...)
	bob := s.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal(append([]string{"lock", harbor}, paths...)...)
	submitAll("props ", append([]string{harbor}, paths...)...)

	commands := listCures(bob.expectRefusal(exitBehind, append([]string{"lock"}, paths...)...))
	index := slices.IndexFunc(commands, func(command string) bool { return strings.HasPrefix(command, "git causal retract ") })
	require.GreaterOrEqual(t, index, 0)
	alice.Run("sh", "-c", commands[index])

	bob.runCausal(append([]string{"lock"}, paths...)...)
	bob.expectRefusal(exitBehind, "lock", harbor)
}
