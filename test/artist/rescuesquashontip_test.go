package artist_test

import "testing"

func TestRescueSquashesAMergeOnTheTipThatSharesItsHistory(t *testing.T) {
	const oldPath, newPath = "Props/Lamp.uasset", "Lamps/Lamp.uasset"
	studio := newStudio(t)
	alice, bob, carol := studio.join("alice", "a"), studio.join("bob", "b"), studio.join("carol", "c")
	carol.RunGit("switch", "-c", "release")
	carol.RunGit("push", "--set-upstream", "-o", "scope=release", "origin", "release")
	carol.WriteFile(oldPath, "lamp v0")
	carol.runCausal("submit", "-m", "Add the lamp")
	bob.runCausal("merge", "release")
	bob.runCausal("submit")
	bob.edit(harbor, "harbor v1 on main")
	carol.runCausal("lock", oldPath)
	carol.RunGit("rm", "--quiet", oldPath)
	carol.WriteFile(newPath, "lamp v0")
	carol.runCausal("submit", "-m", "Move the lamp")
	carol.edit(harbor, "harbor v1 on release")
	alice.RunGit("fetch")
	alice.RunGit("merge", "--no-ff", "--no-edit", "origin/release")
	alice.CommitFile(notes, "alice's notes")

	alice.runCausal("rescue", harbor)

	alice.expectFile(harbor, "harbor v1 on main")
	alice.expectFile(notes, "alice's notes")
	alice.expectFile(newPath, "lamp v0")
	alice.expectAbsent(oldPath)
}
