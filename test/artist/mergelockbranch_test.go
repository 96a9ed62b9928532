package artist_test

import "testing"

func TestMergeLocksAChosenFileWhoseHeadOnlyTheWorkingCopyHas(t *testing.T) {
	studio := newStudio(t)
	admin := studio.joinWithClone("admin", "a")
	addScene(admin)
	admin.RunGit("push", "origin", "main:props")
	bob, carol := studio.joinWithClone("bob", "b"), studio.joinWithClone("carol", "a")
	bob.RunGit("switch", "props")
	carol.RunGit("switch", "props")
	carol.CommitFile(notes, "carol's notes\n")
	bob.WriteFile(town, formatScene("bob", "8"))
	bob.runCausal("submit", "-m", "Edit the town")
	makeScenesLockable(admin)

	carol.runCure(carol.runCausal("merge", "props", "--theirs", town))

	studio.expectPushed("props", town, formatScene("bob", "8"))
	studio.expectPushed("props", notes, "carol's notes\n")
}
