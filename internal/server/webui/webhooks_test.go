package webui

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestOnlyAdminsSeeTheStateOfWebhooks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	receiver := httptest.NewServer(http.NotFoundHandler())
	defer receiver.Close()
	admin := s.NewClient("admin", "b")
	added, err := admin.AddWebhook(t.Context(), api.AddWebhookRequest{URL: receiver.URL + "/hook?token=hunter2"})
	require.NoError(t, err)
	s.lockPaths("alice", "main", mapPath)

	var body string
	testcluster.WaitUntil(t, "the page has the failure", func() bool {
		body = s.requireStatus(http.StatusOK, "admin", "webhooks", nil, nil)
		return strings.Contains(body, "status 404")
	})
	testcluster.RequireContainsAll(t, body, receiver.URL+"/hook", ">failing<", `href="webhooks"`)
	require.NotRegexp(t, "hunter2|whsec_", body)
	s.requireStatus(http.StatusForbidden, "bob", "webhooks", nil, nil)
	require.NotContains(t, s.requireStatus(http.StatusOK, "bob", "locks", nil, nil), `href="webhooks"`)
	_, err = admin.RemoveWebhook(t.Context(), added.ID)
	require.NoError(t, err)
}
