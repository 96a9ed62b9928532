package artist_test

import (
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
