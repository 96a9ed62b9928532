package artistpage_test

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestPageWarnsOnlyOfTrueConflictsAfterAReconnectionAndPutsAllFilesBack(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	s := studio{cluster.NewRepository(), t, cluster}
	s.Seed(map[string]string{harbor: "harbor v0", docks: "docks v0", market: "market v0"})
	alice, bob := s.cloneAs("alice", "a"), openPage(t, s.cloneAs("bob", "a"), "Maps")
	submitEdit(alice, harbor, "harbor by alice")
	bob.click(selectRow(harbor), "Update and lock")
	bob.waitForText("#results", "Harbor.umap is yours")
	bob.WriteFile(harbor, "harbor by bob")
	for _, path := range []string{docks, market} {
		submitEdit(alice, path, "by alice")
		bob.saveFile(path, "by bob")
		bob.waitForText(selectOwnRow(path), "Conflicts with alice's edit")
	}
	bob.RunGit("commit", "--message=Edit two maps", docks, market)
	bob.waitForText(selectOwnRow(market), "goes with your next submit")

	cluster.GetReplica("a").Kill()
	bob.waitForText("#connection", "Offline")
	cluster.Restart("a")

	bob.waitForText("#results .warning", "Market.umap")
	require.NotContains(t, bob.evaluateScript(`[...document.querySelectorAll("#results .warning")].map(card => card.innerText).join()`), "Harbor")

	// The button names one file, and the rescue takes both.
	bob.click(`#warnings [data-key="file:`+docks+`"]`, "Set mine aside")
	bob.waitForText("#results", "You can put back Docks.umap and Market.umap")
	bob.click("#results", "Put mine back")
	bob.click("#results", "Discard that work")
	bob.click("dialog", "Continue")
	bob.waitForText("#results", "Your version is back")
	require.Equal(t, []string{"by bob", "by bob", "harbor by bob"}, []string{bob.ReadFile(docks), bob.ReadFile(market), bob.ReadFile(harbor)})
}

func TestChoicesAfterAWaitHaveTheirOwnLabelsAndARefusedRetractIsNoSuccess(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.cloneAs("alice", "a"), openPage(t, s.cloneAs("bob", "c"), "Maps")
	bob.RunGit("config", "causal.related", "ask")
	alice.RunGit("switch", "--create", "props")
	alice.RunGit("causal", "lock", harbor)
	bob.click(selectRow(harbor), "Wait in line")
	bob.waitForText("#own-files", "In line")
	alice.WriteFile(harbor, "harbor by alice")
	alice.WriteFile("Maps/Pier.umap", "pier by alice")
	alice.RunGit("causal", "submit", "-m", "Add a pier")

	bob.waitForText("#results button", "Take them and all that they may need")
	bob.click("#results", "Do without them")
	bob.waitForText("#results", "Harbor.umap is yours")
	require.NoFileExists(t, bob.GetPath("Maps/Pier.umap"))

	bob.click("#results", "  alice or an admin runs")
	bob.click("dialog", "Continue")
	bob.waitForText("#results .danger", "That did not work")
}

func TestSecondClickOfADoubleClickIsIgnored(t *testing.T) {
	s := newStudio(t)
	bob := openPage(t, s.cloneAs("bob", "c"), "Maps")
	bob.click(selectRow(harbor), "Lock")
	bob.waitForText(selectRow(harbor), "Unlock")

	requestCount := bob.evaluateScript(`{
		const originalFetch = window.fetch;
		let requestCount = 0;
		window.fetch = (...parameters) => (requestCount++, originalFetch(...parameters));
		document.querySelector(%s).dispatchEvent(new MouseEvent("click", {bubbles: true, detail: 2}));
		String(requestCount)}`, selectRow(harbor)+" button")

	require.Equal(t, "0", requestCount)
}

func TestPageKeepsTheChangesListedWhileTheTokenIsRefused(t *testing.T) {
	s := newStudio(t)
	bob := openPage(t, s.cloneAs("bob", "c"), "Maps")
	bob.RunGit("causal", "lock", harbor)
	bob.WriteFile(harbor, "harbor by bob")
	bob.waitForText(selectOwnRow(harbor), "Edited")

	bob.RunGit("config", "http.extraHeader", "Authorization: Basic "+base64.StdEncoding.EncodeToString([]byte("bob:revoked")))
	bob.WriteFile(harbor, "later harbor by bob")

	bob.waitForText("#warnings", "Sign in again, in a terminal")
	bob.waitForText(selectOwnRow(harbor), "Lock unknown")
	bob.waitForText(selectOwnRow(harbor), "Edited")
	require.Empty(t, bob.readButtonLabels(`#warnings [data-key="status"]`))

	bob.RunGit("config", "--unset", "http.extraHeader")
	bob.waitForText(selectOwnRow(harbor), "Yours")
}
