package artist_test

import "testing"

func TestSquashPublishesAFileThatWasTakenFromItsSource(t *testing.T) {
	s := newCarryStudio(t)
	s.startBranch("carol", "lighting", "main").edit(crate, "crate v1")
	s.bob.runCausal("lock", "--sync", harbor, crate)
	s.bob.WriteFile(harbor, "harbor v2")

	s.bob.runCausal("merge", "--squash", "props")
	s.bob.runCausal("lock", crate)
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v1")
	s.expectPushed("main", docks, "docks v1")
	s.expectPushed("main", crate, "crate v0")
	s.bob.expectFile(harbor, "harbor v2")
	s.bob.expectFile(crate, "crate v1")
	s.bob.runCausal("submit", "-m", "Edit the harbor")
	s.expectPushed("main", harbor, "harbor v2")
}

func TestSquashWithATextConflictPublishesAMoveThatWasTakenFromItsSource(t *testing.T) {
	s := newCarryStudio(t)
	s.alice.CommitFile(notes, "props\n")
	s.alice.submitMove(harbor, port)
	s.bob.CommitFile(notes, "main\n")
	s.bob.runCausal("lock", "--take", harbor)

	refusal := s.bob.expectRefusal(exitLocalEdits, "merge", "--squash", "props")
	s.bob.WriteFile(notes, "resolved\n")
	s.bob.runCure(refusal)

	s.expectPushed("main", port, "harbor v1")
	s.expectChangedPaths(s.bob.GetRevision("HEAD^"), docks, harbor, port, notes)
}

func TestMergePublishesAFileThatWasTakenFromItsSource(t *testing.T) {
	s := newCarryStudio(t)
	s.bob.runCausal("lock", "--sync", harbor)

	s.bob.runCausal("merge", "props")
	s.bob.runCausal("submit")

	s.expectPushed("main", harbor, "harbor v1")
}
