package artist_test

import "testing"

func TestImportedBranchWithALaterSidecarEditLocksItsAsset(t *testing.T) {
	t.Parallel()
	s := importSidecarHistory(t, func(source artist) {
		source.WriteFile(harbor, "harbor v1")
		source.RunGit("add", harbor)
		source.commitSettings(1, 1024)
		source.commitSettings(2, 1024)
	}, editNotes)
	bob := s.joinWithClone("bob", "a")
	bob.RunGit("switch", "props")

	bob.edit(harbor, "harbor v2")

	s.expectPushed("props", harborMeta, formatSettings(harborGUID, 2, 1024))
}
