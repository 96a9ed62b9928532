package artist_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	rockPath, stonePath, moverPath = "Art/Rock.uasset", "Art/Stone.mat", "Scripts/Mover.cs"
	sidecarSuffix                  = ".meta"
)

// formatSimilarSidecar returns a Unity sidecar that Git takes for a rename of any other one.
func formatSimilarSidecar(name string, maxSize int) string {
	settings := strings.Repeat("  setting: 0\n", 10)
	return fmt.Sprintf("fileFormatVersion: 2\nguid: %032x\nImporter:\n%s  maxSize: %d\n%[2]s", name, settings, maxSize)
}

// seedUnityProject submits three assets and the directory Art. The GUID of each sidecar derives from its owner's path.
func seedUnityProject(s *studio) artist {
	alice := s.joinWithClone("alice", "a")
	files := map[string]string{"Art.meta": formatSimilarSidecar("Art", 1)}
	for _, path := range []string{rockPath, stonePath, moverPath} {
		files[path], files[path+sidecarSuffix] = path+" v0\n", formatSimilarSidecar(path, 1)
	}
	alice.submitFiles(files)
	return alice
}

// renameOnDisk renames source, followed by each of suffixes, as an editor does.
func (a artist) renameOnDisk(source, destination string, suffixes ...string) {
	a.t.Helper()
	require.NoError(a.t, os.MkdirAll(filepath.Dir(a.GetPath(destination)), 0o700))
	for _, suffix := range suffixes {
		require.NoError(a.t, os.Rename(a.GetPath(source+suffix), a.GetPath(destination+suffix)))
	}
}

func TestSubmitAsksBeforeAnAssetLosesOrSharesItsGUID(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change func(alice artist)
		// expectedText is empty for ordinary work.
		expectedText string
	}{
		"another GUID": {func(alice artist) {
			alice.WriteFile(rockPath+sidecarSuffix, formatSimilarSidecar("other", 1))
		}, "loses the GUID"},
		"deleted sidecar": {func(alice artist) { alice.RunGit("rm", stonePath+sidecarSuffix) }, "loses the GUID"},
		"move without the sidecar": {func(alice artist) {
			alice.RunGit("mv", stonePath, "Art/Pebble.mat")
			alice.RunGit("rm", stonePath+sidecarSuffix)
		}, "has moved without the GUID"},
		"move that leaves the sidecar": {func(alice artist) { alice.RunGit("mv", stonePath, "Art/Pebble.mat") }, "has moved without the GUID"},
		"another GUID of a directory": {func(alice artist) {
			alice.WriteFile("Art.meta", formatSimilarSidecar("other", 1))
		}, "loses the GUID"},
		"move to two paths": {func(alice artist) {
			alice.renameOnDisk(stonePath, "Art/Pebble.mat", "", sidecarSuffix)
			alice.WriteFile("Art/Gravel.mat", "gravel\n")
			alice.WriteFile("Art/Gravel.mat.meta", formatSimilarSidecar(stonePath, 2))
		}, "One GUID is in several"},
		"settings": {func(alice artist) { alice.WriteFile(rockPath+sidecarSuffix, formatSimilarSidecar(rockPath, 2)) }, ""},
		"delete":   {func(alice artist) { alice.RunGit("rm", stonePath, stonePath+sidecarSuffix) }, ""},
		"new asset at a path": {func(alice artist) {
			alice.WriteFile(stonePath, "another material\n")
			alice.WriteFile(stonePath+sidecarSuffix, formatSimilarSidecar("other", 1))
		}, ""},
		"duplicate at the path of a moved asset": {func(alice artist) {
			alice.renameOnDisk(stonePath, "Art/Pebble.mat", "", sidecarSuffix)
			alice.WriteFile(stonePath, stonePath+" v0\n")
			alice.WriteFile(stonePath+sidecarSuffix, formatSimilarSidecar("other", 1))
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := seedUnityProject(s)
			oldTip := alice.GetRevision("origin/main")
			alice.runCausal("lock", "Art")
			test.change(alice)

			if test.expectedText == "" {
				alice.runCausal("submit", "-m", "Change the assets")
			} else {
				refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Change the assets")
				require.Contains(t, refusal, test.expectedText)
				require.Equal(t, oldTip, alice.GetRevision("origin/main"))
				require.Contains(t, alice.runCausal("--json", "status"), `"safe_to_push":false`)
				cures := listCures(refusal)
				alice.Run("sh", "-c", cures[len(cures)-1])
			}

			require.NotEqual(t, oldTip, alice.GetRevision("origin/main"))
		})
	}
}

func TestSubmitAfterAStashPopAcrossAMoveKeepsTheGUID(t *testing.T) {
	const newPath = "Stones/Rock.uasset"
	s := newStudio(t)
	alice := seedUnityProject(s)
	bob := s.joinWithClone("bob", "a")
	bob.runCausal("edit", rockPath)
	bob.WriteFile(rockPath+sidecarSuffix, formatSimilarSidecar("other", 1))
	bob.RunGit("stash")
	alice.runCausal("lock", rockPath)
	alice.renameOnDisk(rockPath, newPath, "", sidecarSuffix)
	alice.runCausal("submit", "-m", "Move the rock")
	bob.runCausal("lock", "--sync", newPath)
	bob.RunGit("stash", "pop")
	bob.WriteFile(notes, "new notes\n")

	bob.runCure(bob.expectRefusal(exitLocalEdits, "submit", "-m", "Continue the stashed work"))

	s.expectPushed("main", newPath+sidecarSuffix, formatSimilarSidecar(rockPath, 1))
	s.expectPushed("main", notes, "new notes\n")
}

func TestDirectoryMoveWithMergeableAssetsIsSubmittedWhole(t *testing.T) {
	t.Parallel()
	for name, submit := range map[string]func(alice artist){
		"all changes": func(alice artist) {
			require.NotContains(alice.t, alice.runCausal("--json", "status"), `"safe_to_push":false`)
			alice.runCausal("submit", "-m", "Rename the directory")
		},
		"the new directory": func(alice artist) {
			alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Rename the directory", "Graphics"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			alice := seedUnityProject(newStudio(t))
			alice.runCausal("lock", "Art")
			alice.renameOnDisk("Art", "Graphics", "", sidecarSuffix)

			submit(alice)

			alice.expectChanges()
			require.Equal(t, alice.GetRevision("HEAD"), alice.GetRevision("origin/main"))
		})
	}
}

func TestSubmitOfAnAssetAsksForItsIgnoredSidecar(t *testing.T) {
	const newPath = "Stones/Rock.uasset"
	s := newStudio(t)
	alice := seedUnityProject(s)
	alice.WriteFile(".git/info/exclude", "*.meta\n*.import\n")
	alice.runCausal("lock", rockPath)
	alice.renameOnDisk(rockPath, newPath, "", sidecarSuffix)
	// The project tracks no such file.
	alice.WriteFile(newPath+".import", "uid=\"uid://rock\"\n")

	require.Contains(t, alice.runCausal("status"), "Git ignores "+newPath+sidecarSuffix+",")
	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Move the rock"))

	s.expectPushed("main", newPath+sidecarSuffix, formatSimilarSidecar(rockPath, 1))
	require.Empty(t, alice.RunGit("ls-files", "*.import"))
}

// replaceMoverAndRenameIt returns the clone of bob, who has committed a rename of the script that alice has deleted beside a new one.
func replaceMoverAndRenameIt(s *studio) artist {
	alice := seedUnityProject(s)
	bob := s.joinWithClone("bob", "a")
	alice.submitFiles(map[string]string{
		moverPath: "", moverPath + sidecarSuffix: "", "Scripts/Pump.cs": "class Pump {}\n", "Scripts/Pump.cs.meta": formatSimilarSidecar("Pump", 1),
	})
	bob.renameOnDisk(moverPath, "Scripts/Walker.cs", "", sidecarSuffix)
	bob.RunGit("add", "--all")
	bob.RunGit("commit", "--message=Rename the script")
	return bob
}

func TestMergeGivesARenamedAssetNoGUIDOfANewOne(t *testing.T) {
	s := newStudio(t)
	bob := replaceMoverAndRenameIt(s)

	bob.runCure(bob.expectRefusal(exitLocalEdits, "merge"))

	s.expectPushed("main", "Scripts/Walker.cs.meta", formatSimilarSidecar(moverPath, 1))
	s.expectPushed("main", "Scripts/Pump.cs.meta", formatSimilarSidecar("Pump", 1))
}

func TestSubmitAsksAboutAGUIDThatAStockMergeHasRepeated(t *testing.T) {
	bob := replaceMoverAndRenameIt(newStudio(t))
	bob.RunExpectingFailure("CONFLICT", "git", "pull", "--no-rebase")
	bob.RunGit("add", "--all")
	bob.RunGit("commit", "--no-edit")

	require.Contains(t, bob.expectRefusal(exitLocalEdits, "submit"), "One GUID is in several")
}

func TestMergeAppliesASidecarsEditOnlyToTheAssetWithItsGUID(t *testing.T) {
	s := newStudio(t)
	alice := seedUnityProject(s)
	bob := s.joinWithClone("bob", "a")
	alice.renameOnDisk(stonePath, "Art/Pebble.mat", "", sidecarSuffix)
	const addedSettings = "  added: 1\n  further: 1\n  settings: 1\n  of: 1\n  the: 1\n  moved: 1\n  asset: 1\n"
	alice.submitFiles(map[string]string{
		"Art/Pebble.mat.meta": formatSimilarSidecar(stonePath, 1) + addedSettings,
		"Art/Glow.mat":        "glow\n", "Art/Glow.mat.meta": formatSimilarSidecar("Glow", 1),
	})

	bob.submitFiles(map[string]string{stonePath + sidecarSuffix: formatSimilarSidecar(stonePath, 2)})

	s.expectPushed("main", "Art/Glow.mat.meta", formatSimilarSidecar("Glow", 1))
	s.expectPushed("main", "Art/Pebble.mat.meta", formatSimilarSidecar(stonePath, 2)+addedSettings)
}
