package webui

import (
	"net/http"
	"net/url"
	"regexp"
	"testing"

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
		require.Equal(t, Root+s.Name+"/locks?done=released&user=bob", response.Header.Get("Location"))
	}
	response, _ = s.fetchPage("", cluster.GetReplica("a").URL+Root+"sign-in", nil, nil) //nolint:bodyclose // fetchPage closes it.
	require.Equal(t, Root, response.Header.Get("Location"))
}
