package webui

import (
	"net/http"
	"net/url"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestConfirmationSurvivesASignInAndARepetition(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	lockID := s.lockPaths("bob", "main", mapPath)[0].ID
	_, page := s.fetchPage("admin", s.getPageURL("a", "release?id="+lockID), nil, nil) //nolint:bodyclose // fetchPage closes it.
	requestID := regexp.MustCompile(`name="request" value="(\w+)"`).FindStringSubmatch(page)
	require.NotNil(t, requestID)
	form := url.Values{"id": {lockID}, "reason": {"on leave"}, "request": requestID[1:], "filter": {"user=bob"}}

	response, page := s.fetchPage("", s.getPageURL("a", "release"), form, nil) //nolint:bodyclose // fetchPage closes it.
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
	require.Regexp(t, `name="next" value="[^"]*/release\?[^"]*id=`+lockID, page)
	for range 2 {
		response, _ = s.fetchPage("admin", s.getPageURL("a", "release"), form, nil) //nolint:bodyclose // fetchPage closes it.
		require.Equal(t, Root+s.Name+"/locks?user=bob", response.Header.Get("Location"))
	}
	response, _ = s.fetchPage("", cluster.GetReplica("a").URL+Root+"sign-in", nil, nil) //nolint:bodyclose // fetchPage closes it.
	require.Equal(t, Root, response.Header.Get("Location"))
}

func TestRetractPageShowsBothHalvesOfAMoveAndItsNoticeAppearsOnce(t *testing.T) {
	t.Parallel()
	const destination = "Content/Maps/Port.umap"
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	bob := s.resetBranch("bob", "rename", "main")
	s.lockPaths("bob", "rename", mapPath)
	bob.RunGit("mv", mapPath, destination)
	bob.RunGit("commit", "-m", "Rename the harbor")
	bob.RunGit("push", "-o", "unlock")

	b := s.signIn("admin", s.getPageURL("a", "chain?scope=default&path="+mapPath))
	b.requireTextContains("#lane-selection", "Other branches can be behind")
	b.requireText(".move", "Moved to "+destination)
	b.navigate(http.StatusOK, click("tbody .action"))
	b.requireText("li li", mapPath+" | "+destination)

	s.lockPaths("bob", "rename", destination)
	bob.CommitFile(destination, "an edit that the page has not shown")
	bob.RunGit("push", "-o", "unlock")
	b.navigate(http.StatusConflict, typeInto("reason", "Wrong name"), click("#confirm"))
	require.Equal(t, "Wrong name", b.evaluateScript(`document.querySelector("[name=reason]").value`))

	b.navigate(http.StatusOK, chromedp.Navigate(s.getPageURL("a", "chain?scope=default&path="+destination)))
	b.navigate(http.StatusOK, click("tbody .action"))
	b.navigate(http.StatusOK, typeInto("reason", "Wrong edit"), click("#confirm"))
	b.requireText("[role=status], h1", "The edits were retracted. | "+destination)
	b.navigate(http.StatusOK, chromedp.Reload())
	b.requireText("[role=status], h1", destination)
}

func TestChainPageSaysWhyAFileHasNoChain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	for path, expected := range map[string]string{
		"Maps/Typo.umap": "has no such file", "typo.txt": "has no such file", "README.md": "is mergeable", mapPath: "has no edit in this scope yet",
	} {
		require.Contains(t, s.requireStatus(http.StatusOK, "bob", "chain?scope=default&path="+path, nil, nil), expected, path)
	}
}
