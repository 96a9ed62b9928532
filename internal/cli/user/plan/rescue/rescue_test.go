package rescue

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

func TestSelectTakesNamedFilesAndEditsThatCannotLand(t *testing.T) {
	clone := Clone{
		Reports: []filestate.FileReport{
			{Path: "committed", Change: changeset.ChangeUnpushed, NeedsRescue: true},
			{Path: "uncommitted", Change: changeset.ChangeUncommitted, NeedsRescue: true},
			{Path: "both", Change: changeset.ChangeUncommitted, IsSafeToPush: true, HasStaleCommit: true},
			{Path: "safe", Change: changeset.ChangeUncommitted, IsSafeToPush: true},
		},
		IsUnpushed: map[filekey.Key]bool{"committed": true, "both": true, "untracked": true},
	}
	for name, test := range map[string]struct {
		named, ignored, editedConflicts        string
		expectedCommitted, expectedUncommitted string
		needsAbort                             bool
	}{
		"no argument":                {"", "", "", "committed", "uncommitted", true},
		"safe file":                  {"safe", "", "", "", "safe", false},
		"edit on a commit":           {"both", "", "", "both", "both", true},
		"edit that an abort removes": {"both", "", "both", "both", "both", false},
		"ignored file":               {"ignored", "ignored", "", "", "ignored", false},
		"file that a commit removed": {"untracked", "untracked", "", "untracked", "", false},
	} {
		clone.IgnoredPaths, clone.EditedConflicts = strings.Fields(test.ignored), strings.Fields(test.editedConflicts)
		selection := Select(clone, strings.Fields(test.named), func(path string) bool { return test.named == "" || path == test.named })
		require.Equal(t, test.expectedCommitted, strings.Join(selection.Committed.ListPaths(), " "), name)
		require.Equal(t, test.expectedUncommitted, strings.Join(selection.Uncommitted.ListPaths(), " "), name)
		require.Equal(t, test.needsAbort, selection.NeedsAbort, name)
	}
}

func TestChooseMethodRewritesNothingDuringAnOperation(t *testing.T) {
	files := changeset.LocalFiles{}
	files.Add("a")
	for name, test := range map[string]struct {
		selection             Selection
		canCommit, isOnBranch bool
		expected              Method
	}{
		"on a branch":               {Selection{Uncommitted: files}, true, true, MethodRewrite},
		"edit in a rebase":          {Selection{Uncommitted: files}, false, false, MethodInPlace},
		"stale commit in a rebase":  {Selection{Uncommitted: files, NeedsAbort: true}, false, false, MethodAfterOperation},
		"nothing in a rebase":       {Selection{}, false, false, MethodAfterOperation},
		"edit after a stash pop":    {Selection{Uncommitted: files, NeedsAbort: true}, false, true, MethodInPlace},
		"commit after a stash pop":  {Selection{Committed: files}, false, true, MethodAfterResolution},
		"nothing after a stash pop": {Selection{}, false, true, MethodNone},
	} {
		require.Equal(t, test.expected, test.selection.ChooseMethod(test.canCommit, test.isOnBranch), name)
	}
}

func TestDropSetTakesAMoveWhole(t *testing.T) {
	set := NewDropSet(nil, [][]string{{"old", "new"}})
	require.True(t, set.AddPaths([]string{"NEW"}))
	require.True(t, set.Files.HasPath("old"))
	require.False(t, set.AddPaths([]string{"old"}))
}

func TestDropSetTakesAnAssetWithItsChangedSidecars(t *testing.T) {
	var differences []trees.Difference
	for _, path := range []string{"old.png", "old.png.meta", "new.png", "new.png.import", "other.png", "other.png.meta"} {
		differences = append(differences, trees.Difference{Old: trees.File{Path: path}, New: trees.File{Path: path}})
	}
	connectedPaths := []string{"old.png", "old.png.meta", "new.png", "new.png.import"}
	for _, path := range connectedPaths {
		set := NewDropSet(differences, [][]string{{"old.png", "new.png"}})
		require.True(t, set.AddPaths([]string{path}))
		require.ElementsMatch(t, connectedPaths, set.Files.ListPaths(), path)
	}
}

func TestListRefusedPathsOmitsWhatALockOrAChoiceCures(t *testing.T) {
	head := &api.Link{}
	for name, test := range map[string]struct {
		refusal               api.Refusal
		isRefused, hasDiscard bool
	}{
		"free lock":           {api.Refusal{Code: api.CodeNoLock, Path: "other"}, false, false},
		"held, not selected":  {api.Refusal{Code: api.CodeHeld, Path: "other"}, false, false},
		"held, selected":      {api.Refusal{Code: api.CodeHeld, Path: "selected"}, true, false},
		"held and behind":     {api.Refusal{Code: api.CodeHeld, Path: "other", MissingLink: head}, true, false},
		"behind":              {api.Refusal{Code: api.CodeBehind, Path: "other"}, true, false},
		"discard":             {api.Refusal{Code: api.CodeNoLock, Path: "other", MissingLink: head}, true, false},
		"discard by a choice": {api.Refusal{Code: api.CodeDiscardsEdit, Path: "undecided"}, false, true},
	} {
		paths, hasDiscard := ListRefusedPaths([]*api.Refusal{&test.refusal}, []string{"undecided"}, func(path string) bool { return path == "selected" })
		require.Equal(t, test.isRefused, len(paths) == 1, name)
		require.Equal(t, test.hasDiscard, hasDiscard, name)
	}
}

// newFile returns an absent file for content 0.
func newFile(content byte) trees.File {
	if content == 0 {
		return trees.File{Path: "a"}
	}
	return trees.File{Path: "a", Mode: object.ModeFile, ID: oid.ID{content}}
}

func TestDivisionSavesTheUsersLatestVersionLast(t *testing.T) {
	const ours, theirs, resolved = 1, 2, 3
	for name, test := range map[string]struct {
		working                     byte
		hasMarkers                  bool
		planned                     *trees.File
		expectedKept, expectedSaved byte
		expectedSuperseded          []trees.File
	}{
		"unresolved":          {ours, false, nil, ours, theirs, nil},
		"chain prefers other": {ours, false, new(newFile(theirs)), theirs, ours, nil},
		"saved since":         {resolved, false, nil, ours, resolved, []trees.File{newFile(theirs)}},
		"conflict markers":    {resolved, true, nil, ours, theirs, []trees.File{newFile(resolved)}},
		"deleted since":       {0, false, nil, ours, theirs, []trees.File{newFile(0)}},
	} {
		var division Division
		division.AddFile(ConflictedFile{
			LocalVersions: snapshot.LocalVersions{Committed: newFile(ours), Working: newFile(test.working)},
			Unmerged:      &snapshot.UnmergedFile{Ours: newFile(ours), Theirs: newFile(theirs)}, Planned: test.planned, HasMarkers: test.hasMarkers,
		})
		expected := Division{Kept: []trees.File{newFile(test.expectedKept)}, Saved: []trees.File{newFile(test.expectedSaved)}, Superseded: test.expectedSuperseded}
		require.Equal(t, expected, division, name)
	}
}

func TestDivisionLosesNoContentThatOnlyTheDiskOrTheIndexHas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		files := rapid.Map(rapid.ByteMax(5), newFile)
		file := ConflictedFile{
			LocalVersions: snapshot.LocalVersions{Committed: files.Draw(t, "committed"), Staged: files.Draw(t, "staged"), Working: files.Draw(t, "working")},
			Picked:        rapid.Ptr(files, true).Draw(t, "picked"), Planned: rapid.Ptr(files, true).Draw(t, "planned"), HasMarkers: rapid.Bool().Draw(t, "markers"),
		}
		recoverable := []trees.File{newFile(0), file.Committed}
		if rapid.Bool().Draw(t, "unmerged") {
			file.Unmerged = &snapshot.UnmergedFile{Ours: files.Draw(t, "ours"), Theirs: files.Draw(t, "theirs")}
			recoverable = append(recoverable, file.Unmerged.Ours, file.Unmerged.Theirs)
		}
		var division Division
		division.AddFile(file)
		require.Subset(t, slices.Concat(recoverable, division.Kept, division.Saved, division.Superseded, division.Staged), []trees.File{file.Working, file.Staged})
	})
}
