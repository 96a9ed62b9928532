package ui

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/notice"
)

var absentFile, firstVersion, secondVersion = fileSignature{}, fileSignature{true, 1, 1}, fileSignature{true, 1, 2}

// newFakeFiles returns a working copy with signatures on disk, and with only the file "committed" in HEAD.
func newFakeFiles(signatures signaturesByPath) workingFiles {
	return workingFiles{
		readSignature: func(path string) fileSignature { return signatures[path] },
		isCommitted:   func(path string) bool { return path == "committed" },
	}
}

func newUncommittedReport(path string, signature fileSignature) fileReport {
	return fileReport{FileReport: filestate.FileReport{Path: path, Change: changeset.ChangeUncommitted}, signature: signature}
}

func TestWarningOrDeleteNeedsTheSameFileBeforeAndAfterTheStatus(t *testing.T) {
	for name, test := range map[string]struct {
		isSafe, isDeleted, expectsUnstable bool
		before                             signaturesByPath
		after                              fileSignature
	}{
		"safe edit, saved again":         {isSafe: true, before: signaturesByPath{"a": firstVersion}, after: secondVersion},
		"safe edit, first seen":          {isSafe: true, after: firstVersion},
		"new file, renamed meanwhile":    {isSafe: true, before: signaturesByPath{"a": firstVersion}, after: absentFile, expectsUnstable: true},
		"warning, same file":             {before: signaturesByPath{"a": firstVersion}, after: firstVersion},
		"warning, first seen":            {after: firstVersion, expectsUnstable: true},
		"warning, rewritten meanwhile":   {before: signaturesByPath{"a": firstVersion}, after: secondVersion, expectsUnstable: true},
		"delete, absent before":          {isDeleted: true, before: signaturesByPath{"a": absentFile}, after: absentFile},
		"delete, first seen":             {isSafe: true, isDeleted: true, after: absentFile, expectsUnstable: true},
		"delete, renamed away and back":  {isDeleted: true, before: signaturesByPath{"a": firstVersion}, after: firstVersion, expectsUnstable: true},
		"delete, present before the run": {isDeleted: true, before: signaturesByPath{"a": firstVersion}, after: absentFile, expectsUnstable: true},
	} {
		report := newUncommittedReport("a", absentFile)
		report.IsSafeToPush, report.IsDeleted = test.isSafe, test.isDeleted
		result := statusResult{Files: []fileReport{report}}
		require.Equal(t, test.expectsUnstable, result.markUnstableReports(newFakeFiles(signaturesByPath{"a": test.after}), test.before), name)
		require.Equal(t, signaturesByPath{"a": test.after}, result.signatures, name)
	}
}

func TestUnstableReportIsReplacedByTheShownOne(t *testing.T) {
	shown, stable := newUncommittedReport("shown", firstVersion), newUncommittedReport("stable", firstVersion)
	unchanged := fileReport{FileReport: filestate.FileReport{Path: "shown", Change: changeset.ChangeNone}}
	result := statusResult{Files: []fileReport{newUncommittedReport("shown", absentFile), newUncommittedReport("other", absentFile), stable}}
	result.Notices = []notice.Notice{{Message: "An interrupted switch"}}
	require.True(t, result.markUnstableReports(newFakeFiles(signaturesByPath{"stable": firstVersion}), signaturesByPath{"stable": firstVersion}))
	require.True(t, result.replaceUnstableReports([]fileReport{shown, unchanged}))
	require.Equal(t, []fileReport{shown, stable}, result.Files)
	require.Empty(t, result.Notices)
}

func TestReportIsWithdrawnWhenItsFileAppearsOrItsNewFileDisappears(t *testing.T) {
	locked := newUncommittedReport("locked", absentFile)
	locked.State, locked.IsDeleted = filestate.StateLocked, true
	committed, deleted := newUncommittedReport("committed", firstVersion), newUncommittedReport("deleted", absentFile)
	state := pageState{
		Saves:  []fileReport{newUncommittedReport("temporary", firstVersion), committed},
		Status: &statusResult{Files: []fileReport{deleted, newUncommittedReport("rewritten", absentFile), locked}},
	}
	state.Status.Notices = []notice.Notice{{Message: "An interrupted switch"}}
	files := newFakeFiles(signaturesByPath{"rewritten": secondVersion, "locked": secondVersion})

	require.True(t, state.withdrawOutdatedReports(files, func(path string) bool { return path == "temporary" || path == "committed" }))
	require.Equal(t, []fileReport{committed}, state.Saves)
	require.Len(t, state.Status.Notices, 1)

	require.True(t, state.withdrawOutdatedReports(files, filestate.MatchEveryPath))
	require.Len(t, state.Status.Files, 2)
	require.Equal(t, deleted, state.Status.Files[0])
	require.Equal(t, filestate.FileReport{
		Path: "locked", Change: changeset.ChangeNone, State: filestate.StateLocked, IsSafeToEdit: true, IsSafeToPush: true,
	}, state.Status.Files[1].FileReport)
	require.Empty(t, state.Status.Notices)
	require.False(t, state.withdrawOutdatedReports(files, filestate.MatchEveryPath))
}
