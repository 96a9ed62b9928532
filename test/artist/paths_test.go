package artist_test

import (
	"testing"
)

const (
	bracketCrate = "Props/Crate[1].uasset"
	// plainCrate is what bracketCrate matches if it is taken for a pattern.
	plainCrate = "Props/Crate1.uasset"
)

// addFiles submits new files whose content is "v0".
func (a artist) addFiles(paths ...string) {
	a.t.Helper()
	for _, path := range paths {
		a.WriteFile(path, "v0")
	}
	a.runCausal("submit", "-m", "Add files")
}

// expectSelection checks that alice's argument locks and unlocks only expectedPath.
func (s *studio) expectSelection(alice artist, argument, expectedPath string) {
	s.t.Helper()
	alice.runCausal("lock", argument)
	s.expectLocks(expectedPath + ":alice")
	alice.runCausal("unlock", argument)
	s.expectLocks()
}

func TestGlobCharactersInAnExistingDirectoryAreLiteral(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.addFiles("Old [ab]/Pier.umap", "Old a/Pier.umap")

	for _, testCase := range []struct{ directory, argument, expected string }{
		{"Old [ab]", "*.umap", "Old [ab]/Pier.umap"},
		{"Old [ab]", "New.umap", "Old [ab]/New.umap"},
		{".", "old [AB]/p*", "Old [ab]/Pier.umap"},
		{".", "Old [ac]/*", "Old a/Pier.umap"},
	} {
		studio.expectSelection(alice.enter(testCase.directory), testCase.argument, testCase.expected)
	}
}

func TestAbsentFileWithGlobCharactersSelectsNoOtherFile(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "b")
	alice.addFiles(plainCrate)
	bob.RunGit("pull")
	alice.addFiles(bracketCrate)

	bob.runCausal("lock", "--sync", bracketCrate)
	studio.expectLocks(bracketCrate + ":bob")
	bob.expectFile(bracketCrate, "v0")

	bob.runCausal("lock", plainCrate)
	bob.Run("rm", bracketCrate)
	bob.runCausal("submit", "--keep-locks", "-m", "Delete a crate", bracketCrate)
	bob.runCausal("unlock", bracketCrate)
	studio.expectLocks(plainCrate + ":bob")
}

func TestRestoreCommandOfARescueOverwritesNoOtherFile(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.addFiles(bracketCrate, plainCrate)
	studio.join("bob", "b").edit(bracketCrate, "bob's crate")
	alice.runCausal("lock", plainCrate)
	alice.WriteFile(plainCrate, "uncommitted")
	alice.WriteFile(bracketCrate, "alice's crate")

	inMaps := alice.enter("Maps")
	commands := listCures(inMaps.runCausal("rescue"))
	inMaps.runCure(inMaps.RunExpectingFailure("by bob", "sh", "-c", commands[len(commands)-1]))

	alice.expectFile(bracketCrate, "alice's crate")
	alice.expectFile(plainCrate, "uncommitted")
}

func TestPrintedCommandsWorkInASubdirectory(t *testing.T) {
	const dashedMap = "-wip/Pier.umap"
	studio := newStudio(t)
	bob := studio.join("bob", "b")
	bob.addFiles(dashedMap)
	alice := studio.join("alice", "a")
	inMaps := alice.enter("Maps")
	bob.edit("./"+dashedMap, "v1")

	inMaps.runCure(inMaps.expectRefusal(exitBehind, "lock", "../"+dashedMap))
	studio.expectLocks(dashedMap + ":alice")

	bob.WriteFile(notes, "bob\n"+seededNotes)
	bob.runCausal("submit", "-m", "Add a first line")
	alice.WriteFile(notes, seededNotes+"alice\n")
	inMaps.runCure(inMaps.expectRefusal(exitLocalEdits, "merge"))
	alice.expectFile(notes, "bob\n"+seededNotes+"alice\n")

	alice.RunGit("sparse-checkout", "set", "--cone", "Maps")
	inMaps.runCure(inMaps.runCausal("lock", crate))
	alice.expectFile(crate, "crate v0")
}
