package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	addedTexture = "Art/Rust.bin"
	unityHeader  = "%YAML 1.1\n%TAG !u! tag:unity3d.com,2011:\n"
)

// joinBobAskingAboutRelated is joinWithClone with the product's default, which the tests' configuration replaces.
func (s *studio) joinBobAskingAboutRelated() artist {
	joined := s.joinWithClone("bob", "b")
	joined.RunGit("config", "--global", "--unset", "causal.related")
	return joined
}

// submitRelatedFiles makes a branch on which harbor, in an unknown format, has two related files: addedTexture and
// docks. crate is related only to addedTexture. It returns the tip of main.
func (s *studio) submitRelatedFiles() string {
	alice := s.join("alice", "a")
	mainTip := alice.GetRevision("HEAD")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", crate)
	alice.submitFiles(map[string]string{crate: "v1", addedTexture: "texels\x00", "Scripts/Door.cs": "class Door {}"})
	alice.runCausal("lock", harbor, docks)
	alice.submitFiles(map[string]string{harbor: "opaque v1", docks: buildAsset("v1")})
	return mainTip
}

func TestSyncOfAnUnknownFormatAsksAboutRelatedFiles(t *testing.T) {
	t.Parallel()
	for index, expected := range [][]string{{harbor, docks, addedTexture, crate}, {harbor}} {
		t.Run([]string{"with", "without"}[index], func(t *testing.T) {
			studio := newStudio(t)
			mainTip := studio.submitRelatedFiles()
			bob := studio.joinBobAskingAboutRelated()

			refusal := bob.expectRefusal(exitBehind, "lock", "--sync", harbor)

			testcluster.RequireContainsAll(t, refusal, "cannot tell", "\n  "+addedTexture+"\n", "\n  "+docks+"\n")
			require.NotContains(t, refusal, crate)
			require.NotContains(t, refusal, "Door.cs")
			require.Contains(t, bob.expectRefusal(exitBehind, "lock", "--take", harbor), "--take --with-related "+harbor)
			require.Equal(t, mainTip, bob.GetRevision("HEAD"))
			studio.expectLocks()

			require.NotContains(t, bob.Run("sh", "-c", listCures(refusal)[index]), "Door.cs")
			bob.submitFiles(map[string]string{harbor: "opaque v2"})
			studio.expectChangedPaths(mainTip, expected...)
		})
	}
}

func TestChoiceOfRelatedFilesSurvivesAnotherSyncAndAnotherSubmit(t *testing.T) {
	t.Parallel()
	for flag, expected := range map[string][]string{"--with-related": {harbor, docks, addedTexture, crate}, "--without-related": {harbor}} {
		t.Run(flag, func(t *testing.T) {
			studio := newStudio(t)
			studio.submitRelatedFiles()
			bob := studio.joinBobAskingAboutRelated()
			carol := studio.join("carol", "c")
			carol.submitFiles(map[string]string{pier: "pier v0"})
			bob.runCausal("lock", flag, harbor)
			carol.edit(pier, "pier v1")

			bob.runCausal("lock", "--sync", pier)
			bob.WriteFile(pier, "pier v2")
			bob.runCausal("submit", "-m", "Edit the pier", pier)
			carol.RunGit("pull", "--quiet")
			carol.expectFile(harbor, "harbor v0")

			bob.submitFiles(map[string]string{harbor: "opaque v2"})
			studio.expectChangedPaths(carol.GetRevision("HEAD"), expected...)
		})
	}
}

func TestEditedFileKeepsItsRelatedFilesAfterItsLockIsReleased(t *testing.T) {
	studio := newStudio(t)
	studio.submitRelatedFiles()
	bob := studio.joinBobAskingAboutRelated()
	bob.runCausal("lock", "--with-related", harbor)
	bob.WriteFile(harbor, "opaque v2")
	bob.RunGit("lfs", "unlock", "--force", harbor)
	bob.WriteFile(notes, seededNotes+"bob\n")
	bob.runCausal("status")
	bob.runCausal("submit", "-m", "Edit the notes", notes)
	mainTip := studio.join("carol", "c").GetRevision("HEAD")

	bob.runCausal("lock", harbor)
	bob.runCausal("submit", "-m", "Edit the harbor")

	studio.expectChangedPaths(mainTip, harbor, docks, addedTexture, crate)
}

func TestSyncOfAMovedFileAsksAboutFilesThatChangedWithItsEarlierPaths(t *testing.T) {
	t.Parallel()
	const added, firstDestination, lastDestination = "Maps/New.umap", "Maps/Port.umap", "Maps/Quay.umap"
	for _, source := range []string{harbor, added} {
		t.Run(source, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.joinBobAskingAboutRelated()
			alice.RunGit("switch", "-c", "props")
			alice.runCausal("lock", source, docks)
			alice.submitFiles(map[string]string{source: "opaque v1", docks: buildAsset("v1")})
			for _, move := range [][]string{{source, firstDestination}, {firstDestination, lastDestination}} {
				alice.runCausal("lock", move[0])
				alice.RunGit("mv", move[0], move[1])
				alice.runCausal("submit", "-m", "Move the map")
			}
			alice.edit(lastDestination, "opaque v2")

			refusal := bob.expectRefusal(exitBehind, "lock", "--take", lastDestination)

			testcluster.RequireContainsAll(t, refusal, "cannot tell", "\n  "+docks+"\n")
		})
	}
}

func TestSyncOfTwoFilesAsksWhetherOneNeedsTheOther(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.joinBobAskingAboutRelated()
	mainTip := bob.GetRevision("HEAD")
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", harbor, docks)
	alice.submitFiles(map[string]string{harbor: "opaque v1", docks: "opaque v2"})

	bob.runCure(bob.expectRefusal(exitBehind, "lock", "--sync", harbor, docks))

	bob.submitFiles(map[string]string{harbor: "opaque v3"})
	studio.expectChangedPaths(mainTip, harbor, docks)
}

func TestCarryOfAMapTakesItsExternalActorsAndCoChangedReferences(t *testing.T) {
	const added, deleted = "__ExternalActors__/Maps/Harbor/0/AB/K0.uasset", "__ExternalActors__/Maps/Harbor/1/CD/K1.uasset"
	const lamp, unrelated = "Props/Lamp.uasset", "__ExternalActors__/Maps/Docks/0/AB/K2.uasset"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	mainTip := alice.submitFiles(map[string]string{deleted: buildAsset("old actor"), lamp: buildAsset("lamp v0")})
	bob := studio.joinBobAskingAboutRelated()
	alice.RunGit("switch", "-c", "props")
	alice.edit(crate, buildAsset("crate v1"))
	alice.runCausal("lock", harbor, lamp, deleted)
	alice.submitFiles(map[string]string{
		harbor: buildAsset("v1", "/Game/"+strings.TrimSuffix(crate, ".uasset")), lamp: buildAsset("lamp v1"),
		added: buildAsset("new actor", "/Game/Props/Lamp"), deleted: "", unrelated: buildAsset("other actor"),
	})

	refusal := bob.expectRefusal(exitBehind, "lock", "--sync", harbor)

	require.Contains(t, refusal, harbor+" needs "+deleted)
	bob.runCure(refusal)
	bob.submitFiles(map[string]string{harbor: buildAsset("v2")})
	studio.expectChangedPaths(mainTip, harbor, added, deleted, lamp)
}

func TestCarryFollowsABinaryGUIDAndAChangedSidecar(t *testing.T) {
	const scene, data, lightmap, sprites = "Dock.unity", "Dock/Data.asset", "Dock/Light.exr", "Sprites.png"
	const dataGUID, spritesGUID = "1a2b3c4d5e6f708192a3b4c5d6e7f801", "2a2b3c4d5e6f708192a3b4c5d6e7f802"
	const binaryLampGUID = "\x10\x32\x54\x76\x98\xba\xdc\xfe\x10\x32\x54\x76\x98\xba\xdc\xfe"
	// The header of a SerializedFile of version 17 and 64 bytes.
	const binaryHeader = "\x00\x00\x00\x08\x00\x00\x00\x40\x00\x00\x00\x11\x00\x00\x00\x20"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	mainTip := alice.submitFiles(map[string]string{
		".gitattributes": alice.ReadFile(".gitattributes") + "*.unity lockable\n",
		scene:            unityHeader, sprites: "\x89PNG\r\n\x1a\n\x00", sprites + ".meta": formatMeta(spritesGUID, ""),
	})
	bob := studio.joinBobAskingAboutRelated()
	alice.RunGit("switch", "-c", "bake")
	alice.runCausal("lock", scene, sprites)
	alice.submitFiles(map[string]string{
		scene: unityHeader + "{guid: " + dataGUID + "}, {guid: " + spritesGUID + "}\n",
		data:  binaryHeader + strings.Repeat("\x00", 32) + binaryLampGUID, data + ".meta": formatMeta(dataGUID, ""),
		lightmap: "v/1\x01\x00", lightmap + ".meta": formatMeta(lampGUID, ""),
		sprites + ".meta": formatMeta(spritesGUID, "spriteMode: 2\n"), "Dock/Unused.exr": "v/1\x01\x00\x00",
	})

	bob.edit(scene, unityHeader+"m_Fog: 1\n")

	studio.expectChangedPaths(mainTip, scene, data, data+".meta", lightmap, lightmap+".meta", sprites+".meta")
}

func TestCarryFollowsTheUIDInTheHeaderOfAGodotScene(t *testing.T) {
	const level, door, unused = "level.tscn", "door.tscn", "unused.tscn"
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	mainTip := alice.submitFiles(map[string]string{
		".gitattributes": alice.ReadFile(".gitattributes") + "*.tscn lockable\n", level: "[gd_scene format=3]\n",
	})
	bob := studio.joinBobAskingAboutRelated()
	alice.RunGit("switch", "-c", "props")
	alice.runCausal("lock", level)
	alice.submitFiles(map[string]string{
		level: "[gd_scene format=3]\nnext = \"uid://bw86lhn5p1ovq\"\n",
		door:  "[gd_scene format=3 uid=\"uid://bw86lhn5p1ovq\"]\n", unused: "[gd_scene format=3 uid=\"uid://cw86lhn5p1ovq\"]\n",
	})

	bob.edit(level, "[gd_scene format=3]\nfog = true\n")

	studio.expectChangedPaths(mainTip, level, door)
}
