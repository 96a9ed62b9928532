package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditOfAnUnseenVersionNeedsOverwrite(t *testing.T) {
	t.Parallel()
	const save = "mkdir -p Props && rm -f " + crate + " && printf unrelated >" + crate
	for name, command := range map[string]string{
		"placeholder":           save,
		"placeholder staged":    save + " && git add --all",
		"placeholder committed": save + " && git commit --all -m Save",
		"placeholder stashed":   save + " && git stash && git stash pop",
		"sparse":                save,
		"sparse committed":      save + " && git add --sparse --all && git commit -m Save",
		"sparse added later":    save + " && git sparse-checkout add Props",
	} {
		for adviceIndex, expected := range []string{"crate v1 edited", "unrelated"} {
			t.Run(fmt.Sprint(name, " advice ", adviceIndex), func(t *testing.T) {
				studio := newStudio(t)
				alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
				alice.edit(crate, "crate v1")
				if strings.HasPrefix(name, "sparse") {
					bob.enter("..").runCausal("clone", "--dir", "Maps", studio.GetURL("a"), "sparse")
					bob = bob.enter("../sparse")
				} else {
					bob.runCausal("setup")
					bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
				}
				bob.RunGit("lfs", "lock", crate)
				bob.Run("sh", "-c", command)

				require.Contains(t, bob.runCausal("status"), "lacks the file's content")
				refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Add a crate")
				bob.Run("sh", "-c", listCures(refusal)[adviceIndex])

				if adviceIndex == 0 {
					studio.expectPushed(bob.RunGit("branch", "--list", "--format=%(refname:short)", "rescue/*"), crate, "unrelated")
					if strings.HasPrefix(name, "sparse") {
						bob.RunGit("sparse-checkout", "add", "Props")
					}
					bob.edit(crate, bob.ReadFile(crate)+" edited")
				}
				studio.expectPushed("main", crate, expected)
			})
		}
	}
}

func TestLockReplacesAPlaceholderInAFullClone(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	bob.runCausal("setup")
	alice.edit(harbor, "harbor v1")
	bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")

	bob.runCausal("lock", harbor)

	bob.expectFile(harbor, "harbor v1")
	bob.edit(harbor, "harbor v2")
}
