package webui

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestTheRetractFormRefusesABlankReason(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	s.pushEdit("alice", "props", "main")

	form := url.Values{"path": {mapPath}, "reason": {"  "}}
	require.Contains(t, s.requireStatus(http.StatusUnprocessableEntity, "alice", "retract", form, nil), "blank")
	form.Set("reason", "wrong map")
	s.requireStatus(http.StatusSeeOther, "alice", "retract", form, nil)
}

func TestAPagePastTheEndShowsTheLastPage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	s.pushEdit("alice", "props", "main")
	var paths, lockIDs []string
	for index := range 2*rowsPerPage + 50 {
		paths = append(paths, fmt.Sprintf("%03d.uasset", index))
	}
	for _, lock := range s.lockPaths("alice", "main", paths...)[:rowsPerPage+20] {
		lockIDs = append(lockIDs, lock.ID)
	}
	release := api.ReleaseRequest{LockIDs: lockIDs, Force: true, Reason: "cleanup"}
	_, err := s.NewClient("admin", "a").Release(t.Context(), release)
	require.NoError(t, err)

	for pageName, expected := range map[string]string{
		"unlanded?page=2":                    "1–1 of 1",
		"chain?page=7&path=" + mapPath:       "1–2 of 2",
		"locks?page=3":                       "101–130 of 130",
		"locks?order=newest&page=201":        "101–130 of 130",
		"locks?page=99999999999999999999999": "101–130 of 130",
		"locks?page=2&user=bob":              "No live lock matches",
	} {
		require.Contains(t, s.requireStatus(http.StatusOK, "bob", pageName, nil, nil), expected, pageName)
	}
	for _, pageName := range []string{"audit?skip=500", "audit?skip=99999999", "audit?before=1"} {
		body := s.requireStatus(http.StatusOK, "bob", pageName, nil, nil)
		require.Equal(t, rowsPerPage, strings.Count(body, "<time "), pageName)
		require.Contains(t, body, "set role", "%s must have the repository's first entries", pageName)
		require.NotContains(t, body, `rel="next"`, pageName)
	}
}

func TestAFilesPagesAreNotFoundBeforeTheFirstPush(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := &studio{t: t, cluster: cluster, Repository: cluster.NewRepository()}
	for _, pageName := range []string{"chain", "retract"} {
		s.requireStatus(http.StatusNotFound, "alice", pageName+"?path="+mapPath, nil, nil)
	}
}
