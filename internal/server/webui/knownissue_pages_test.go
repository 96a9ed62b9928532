package webui

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

const mapDirectoryPage = "files?path=Content/Maps"

func startSharedStudio(t *testing.T) *studio {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	return newStudio(t, cluster, cluster.NewRepository())
}

// With a fix, carol also sees "Free".
func TestKnownIssueFilesPageShowsANewerEditToAUserWithoutAClone(t *testing.T) {
	s := startSharedStudio(t)
	s.pushEdit("bob", "main", "main")
	require.Contains(t, s.requireStatus(http.StatusOK, "bob", mapDirectoryPage, nil, nil), "Free")

	page := s.requireStatus(http.StatusOK, "carol", mapDirectoryPage, nil, nil)

	testcluster.FailIfFixed(t, !strings.Contains(page, "Newer edit of a file with the same lock"), page)
}

// With a fix, the page says that the branch has a retracted edit.
func TestKnownIssueFilesPageReportsARetractedEditAsANewerEditOnTheTrunk(t *testing.T) {
	s := startSharedStudio(t)
	s.pushEdit("bob", "main", "main")
	s.pushEdit("bob", "props", "main")
	_, err := s.NewClient("bob", "a").Retract(t.Context(), api.RetractRequest{Branch: "props", Path: mapPath})
	require.NoError(t, err)

	page := s.requireStatus(http.StatusOK, "bob", mapDirectoryPage+"&branch=props", nil, nil)

	testcluster.FailIfFixed(t, !strings.Contains(page, "Newer edit on <bdi>main</bdi>"), page)
}

// With a fix, the diagram also has a lane for the requested branch, which is 1 edit behind.
func TestKnownIssueChainPageOmitsTheRequestedBranch(t *testing.T) {
	s := startSharedStudio(t)
	s.resetBranch("bob", "audio", "main")
	s.pushEdit("bob", "main", "main")

	page := s.requireStatus(http.StatusOK, "bob", "chain?branch=audio&path="+mapPath, nil, nil)

	require.Contains(t, page, "<title>main</title>")
	testcluster.FailIfFixed(t, strings.Contains(page, "<title>audio</title>"), page)
}

// tokenOwner is a new user with one token, so that no other test depends on their tokens.
type tokenOwner struct {
	*studio
	name  string
	token api.Token
}

func createTokenOwner(t *testing.T) *tokenOwner {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	name, admin := "owner-"+s.Name, s.NewClient("admin", "a")
	_, err := admin.CreateUser(t.Context(), api.CreateUserRequest{Name: name})
	require.NoError(t, err)
	// Without a role, the user's tokens would appear in the audit logs of all repositories.
	require.NoError(t, admin.SetRole(t.Context(), name, api.RoleRead))
	token, err := admin.CreateToken(t.Context(), name, api.CreateTokenRequest{Label: "old laptop"})
	require.NoError(t, err)
	return &tokenOwner{studio: s, name: name, token: token}
}

// requireAccountPage posts form unless it is nil. It sends no credentials if secret is empty.
func (o *tokenOwner) requireAccountPage(expectedStatus int, secret, pageName string, form url.Values) string {
	o.t.Helper()
	header := http.Header{}
	if secret != "" {
		header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(o.name+":"+secret)))
	}
	pageURL := o.cluster.GetReplica("a").URL + accountRoot + pageName
	response, page := o.fetchPage("", pageURL, form, header) //nolint:bodyclose // fetchPage closes it.
	require.Equal(o.t, expectedStatus, response.StatusCode, page)
	return page
}

// With a fix, the sign-in page says that nothing was changed, as it does for a release.
func TestKnownIssueRevokeAfterASignOutIsDroppedWithoutANotice(t *testing.T) {
	owner := createTokenOwner(t)

	page := owner.requireAccountPage(http.StatusUnauthorized, "", "revoke", url.Values{"id": {owner.token.ID}})

	testcluster.FailIfFixed(t, strings.Contains(strings.ToLower(page), "nothing was changed"), page)
	owner.requireAccountPage(http.StatusOK, owner.token.Secret, "tokens", nil)
}

// With a fix, the first request gets a confirmation that names the new token, and both tokens still work.
func TestKnownIssueRevokeEndsADerivedTokenWithoutAConfirmation(t *testing.T) {
	owner := createTokenOwner(t)
	page := owner.requireAccountPage(http.StatusOK, owner.token.Secret, "tokens", url.Values{"label": {"new laptop"}, "access": {"write"}})
	match := regexp.MustCompile(`id="secret">([^<]+)<`).FindStringSubmatch(page)
	require.NotNil(t, match, page)
	owner.requireAccountPage(http.StatusOK, match[1], "tokens", nil)

	owner.requireAccountPage(http.StatusSeeOther, owner.token.Secret, "revoke", url.Values{"id": {owner.token.ID}})

	user, _, err := owner.NewClient("admin", "a").GetUserAccount(t.Context(), owner.name)
	require.NoError(t, err)
	testcluster.FailIfFixed(t, len(user.Tokens) > 0, user.Tokens)
}

// A reload repeats the POST. With a fix, the user then has one token with that label.
func TestKnownIssueReloadCreatesASecondToken(t *testing.T) {
	owner := createTokenOwner(t)
	form := url.Values{"label": {"new laptop"}}
	owner.requireAccountPage(http.StatusOK, owner.token.Secret, "tokens", form)

	page := owner.requireAccountPage(http.StatusOK, owner.token.Secret, "tokens", form)

	testcluster.FailIfFixed(t, strings.Count(page, "<bdi>new laptop</bdi>") != 2, page)
}
