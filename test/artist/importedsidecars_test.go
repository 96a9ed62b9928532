package artist_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// importSidecarHistory imports a history in which sidecars were edited without a lock, as before an upgrade.
// changeProps and changeMain each start from a harbor with the settings 0 and 1024.
func importSidecarHistory(t *testing.T, changeProps, changeMain func(source artist)) *studio {
	cluster := testcluster.GetShared(t)
	testcluster.BuildProgram(t, "git-causal")
	s := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	source := artist{cluster.NewUserShell("admin"), t}
	source.RunGit("init")
	source.CommitFile(".gitattributes", testcluster.Attributes)
	source.CommitFile(harbor, "harbor v0")
	source.commitSettings(0, 1024)
	source.RunGit("switch", "--create", "props")
	changeProps(source)
	source.RunGit("switch", "main")
	changeMain(source)
	source.Run("env", "CAUSAL_SERVER="+cluster.GetReplica("a").URL, "CAUSAL_TOKEN="+cluster.Tokens["admin"],
		"causald", "import", s.Name, ".")
	return s
}

func (a artist) commitSettings(readable, maxSize int) {
	a.CommitFile(harborMeta, formatSettings(harborGUID, readable, maxSize))
}

func editHarborThenSettings(source artist) {
	source.CommitFile(harbor, "harbor v1")
	source.commitSettings(1, 1024)
}

func moveHarborWithSettings(source artist) {
	source.RunGit("mv", harbor, bay)
	source.RunGit("mv", harborMeta, bayMeta)
	source.RunGit("commit", "--message=Move the harbor")
}

func editNotes(source artist) { source.CommitFile(notes, "notes") }

func editMaxSize(source artist) { source.commitSettings(0, 512) }

func TestStockMergeOfASidecarEditWithoutALinkIsRefusedWithACure(t *testing.T) {
	t.Parallel()
	s := importSidecarHistory(t, editHarborThenSettings, editNotes)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("merge", "--no-edit", "origin/props")

	bob.RunExpectingFailure("by a merge that does not keep its latest version", "git", "push")

	bob.runCure(bob.runCausal("merge", "--theirs", harborMeta))
	s.expectPushed("main", harborMeta, formatSettings(harborGUID, 1, 1024))
}

func TestEveryChoiceAboutASidecarThatWasEditedWithoutALockCanBeSubmitted(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string][2]func(artist){
		"after its asset":       {editHarborThenSettings, editNotes},
		"on both branches":      {editHarborThenSettings, editMaxSize},
		"while its asset moved": {moveHarborWithSettings, editMaxSize},
	} {
		for branch, source := range map[string]string{"main": "props", "props": "main"} {
			for cureIndex, chosen := range []string{branch, source} {
				t.Run(name+", merged into "+branch+", keeping "+chosen, func(t *testing.T) {
					t.Parallel()
					s := importSidecarHistory(t, changes[0], changes[1])
					bob := s.joinWithClone("bob", "a")
					bob.RunGit("switch", branch)
					expectedFiles := bob.RunGit("ls-tree", "-r", "origin/"+chosen, "Maps")

					question := bob.expectRefusal(exitLocalEdits, "merge", source)
					bob.runCure(bob.Run("sh", "-c", listCures(question)[cureIndex]))

					require.Equal(t, bob.GetRevision("HEAD"), s.getTip(branch))
					require.Equal(t, expectedFiles, bob.RunGit("ls-tree", "-r", "HEAD", "Maps"))
				})
			}
		}
	}
}

func TestSyncAsksBeforeItLeavesTheSidecarOfAMovedAssetBehind(t *testing.T) {
	t.Parallel()
	s := importSidecarHistory(t, moveHarborWithSettings, editMaxSize)
	bob := s.joinWithClone("bob", "a")

	question := bob.expectRefusal(exitBehind, "lock", "--take", harbor)

	require.Contains(t, strings.Join(listCures(question), "\n"), "git causal merge props")
	require.NoFileExists(t, bob.GetPath(bayMeta))
	s.expectLocks()
}

func TestMergedRevisionsSupplyOnlyTheHeadsOfTheOtherFilesOfAGroup(t *testing.T) {
	t.Parallel()
	s := importSidecarHistory(t, editHarborThenSettings, editNotes)
	lock := func(path string, mergedRevisions ...string) error {
		_, err := s.NewClient("bob", "a").Lock(t.Context(), api.LockRequest{
			Branch: "main", BaseRevision: s.getTip("main"), MergedRevisions: mergedRevisions, Paths: []string{path},
		})
		return err
	}
	propsTip := s.getTip("props")

	require.Equal(t, api.CodeBehind, api.GetCode(lock(harborMeta)))
	require.Equal(t, api.CodeBehind, api.GetCode(lock(harbor, propsTip)))
	require.Equal(t, api.CodeInvalid, api.GetCode(lock(harborMeta, "")))
	require.Equal(t, api.CodeTooLarge, api.GetCode(lock(harborMeta, propsTip, propsTip, propsTip, propsTip)))
	require.NoError(t, lock(harborMeta, propsTip))
}
