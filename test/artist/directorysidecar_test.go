package artist_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	lampTexture   = "Assets/Lamps/Lamp.bin"
	directoryGUID = "00112233445566778899aabbccddeeff"
	parentGUID    = "ffeeddccbbaa99887766554433221100"
)

// submitLampDirectory adds a directory and an asset, each with a sidecar.
func (a artist) submitLampDirectory() string {
	return a.submitFiles(map[string]string{
		"Assets/Lamps.meta": formatMeta(directoryGUID, ""),
		lampTexture:         "\x00v0", lampTexture + ".meta": formatMeta(lampGUID, ""),
	})
}

func (a artist) moveLampDirectory(destination string) {
	a.RunGit("mv", "Assets/Lamps", destination)
	a.RunGit("mv", "Assets/Lamps.meta", destination+".meta")
}

func TestCarryTakesTheSidecarsOfNewDirectoriesAndRepeatsNoGUID(t *testing.T) {
	const moved = "Assets/Set/Lamps/Lamp.bin"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	mainTip := alice.submitLampDirectory()
	bob := studio.joinWithClone("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", lampTexture, harbor)
	alice.WriteFile("Assets/Set/notes.txt", "not carried")
	alice.moveLampDirectory("Assets/Set/Lamps")
	alice.submitFiles(map[string]string{"Assets/Set.meta": formatMeta(parentGUID, ""), harbor: "harbor v1"})

	bob.runCausal("lock", "--take", lampTexture)
	bob.expectFile("Assets/Set.meta", formatMeta(parentGUID, ""))
	bob.runCausal("unlock", "--all")
	bob.expectAbsent("Assets/Set.meta")

	bob.WriteFile("Assets/Set.meta", "untracked")
	bob.runCausal("lock", "--take", lampTexture)
	bob.expectFile("Assets/Set.meta", "untracked")
	bob.runCausal("unlock", "--all")
	bob.RunGit("clean", "--force")

	bob.runCausal("lock", "--take", lampTexture)
	bob.runCausal("lock", "--sync", harbor)
	bob.submitFiles(map[string]string{moved: "\x00v1"})
	studio.expectChangedPaths(mainTip, lampTexture, lampTexture+".meta", moved, moved+".meta", "Assets/Set.meta")
}

func TestDuplicateOfAnEditedAssetIsNoMove(t *testing.T) {
	const duplicate = "Assets/Lamps/Old.bin"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	mainTip := alice.submitLampDirectory()
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", lampTexture)
	alice.submitFiles(map[string]string{
		lampTexture: "\x00v1", duplicate: "\x00v0", duplicate + ".meta": formatMeta(scriptGUID, ""),
	})

	require.NotContains(t, bob.runCausal("lock", "--sync", lampTexture), duplicate)
	bob.expectFile(lampTexture, "\x00v1")
	bob.runCausal("restore", "--overwrite", mainTip, lampTexture)

	bob.expectFile(lampTexture, "\x00v0")
	bob.expectAbsent(duplicate)
}

func TestRestoreOfAnEditedFileLeavesItsBackupCopy(t *testing.T) {
	const original, backup = "Art/Hero.bin", "Art/Hero_old.bin"
	alice := newStudio(t).join("alice", "a")
	first := alice.submitFiles(map[string]string{original: "\x00v0"})
	alice.edit(original, "\x00v1")
	alice.runCausal("lock", original)
	alice.submitFiles(map[string]string{original: "\x00v2", backup: "\x00v1"})

	alice.runCure(alice.RunExpectingFailure("lacks 2 later edits", "git", "causal", "restore", first, original))

	alice.expectFile(original, "\x00v0")
	alice.expectFile(backup, "\x00v1")
}

func TestRescueOfAWholeDirectoryMoveTakesTheDirectorysSidecar(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	alice.submitLampDirectory()
	bob := studio.join("bob", "b")
	alice.RunGit("switch", "-c", "props")
	alice.edit(lampTexture, "\x00v1")

	for index, test := range []struct{ isCommitted, hasNewFile bool }{{false, false}, {true, false}, {true, true}} {
		destination := fmt.Sprint("Assets/Lights", index)
		bob.moveLampDirectory(destination)
		if test.hasNewFile {
			bob.WriteFile(destination+"/notes.txt", "stays")
		}
		if test.isCommitted {
			bob.RunGit("add", "--all")
			bob.RunGit("commit", "-m", "Move the lamps")
		}

		require.NotContains(t, bob.runCausal("rescue"), "Assets/Lamps.meta\n  your version")

		bob.expectFile(lampTexture, "\x00v0")
		bob.expectChanges()
		if test.hasNewFile {
			bob.expectFile(destination+".meta", formatMeta(directoryGUID, ""))
			bob.expectAbsent("Assets/Lamps.meta")
		} else {
			require.Equal(t, bob.GetRevision("origin/main"), bob.GetRevision("HEAD"))
		}
	}
}
