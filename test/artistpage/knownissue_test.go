package artistpage_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const notesPath = "Maps/notes.txt"

func (a artist) readButtonLabels(selector string) string {
	return a.evaluateScript(`[...document.querySelectorAll(%s + " button")].map(button => button.textContent).join()`, selector)
}

func TestKnownIssuePageCannotPutBackATextFileOrADismissedVersion(t *testing.T) {
	s := newStudio(t)
	bob := openPage(t, s.cloneAs("bob", "c"), "Maps")
	setAside := func(path string) {
		bob.WriteFile(path, "by bob")
		bob.click(selectOwnRow(path), "Set aside")
		bob.click("dialog", "Continue")
		bob.waitForText("#results", "Your version is set aside")
	}
	dismiss := func() {
		bob.click("#results", "Dismiss")
		bob.waitForAbsence("#results .card")
	}

	setAside(notesPath)
	labels := bob.readButtonLabels("#results")
	testcluster.FailIfFixed(t, strings.Contains(labels, "Put mine back"), labels)
	dismiss()

	bob.RunGit("causal", "lock", harbor)
	setAside(harbor)
	require.Contains(t, bob.readButtonLabels("#results"), "Put mine back")
	dismiss()
	labels = bob.readButtonLabels("body")
	testcluster.FailIfFixed(t, strings.Contains(labels, "Put mine back"), labels)
}

func TestKnownIssueGetLatestOffersOnlyToCommitAnUnchosenTextFile(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.cloneAs("alice", "a"), openPage(t, s.cloneAs("bob", "c"), "Maps")
	alice.CommitFile(notesPath, "by alice")
	alice.RunGit("push")
	bob.WriteFile(notesPath, "by bob")
	bob.click(selectOwnRow(notesPath), "")

	bob.click("#update", "Get latest")
	bob.waitForText("#results", "Could not get the latest")

	labels := bob.readButtonLabels("#results")
	testcluster.FailIfFixed(t, labels != "Commit them and merge again,Dismiss", labels)
}
