package artist_test

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockThroughARedirectGetsTheServersAnswer(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusMovedPermanently, http.StatusFound} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.join("alice", "a"), s.join("bob", "a")
			newURL := s.cluster.GetReplica("a").URL
			oldServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				http.Redirect(writer, request, newURL+request.RequestURI, status)
			}))
			defer oldServer.Close()
			credentials := "://bob:" + s.cluster.Tokens["bob"] + "@"
			bob.RunGit("remote", "set-url", "origin", strings.Replace(oldServer.URL, "://", credentials, 1)+"/"+s.Name+".git")
			alice.runCausal("lock", harbor)

			bob.expectRefusal(exitHeld, "lock", harbor)
			bob.runCausal("lock", docks)

			s.expectLocks(harbor+":alice", docks+":bob")
		})
	}
}

func TestLockListIsNotTakenForAGrant(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.runCausal("lock", harbor)
	s.routeThroughProxy(bob, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/locks") {
			request.Method = http.MethodGet
		}
		replica.ServeHTTP(writer, request)
	})

	for _, path := range []string{harbor, docks} {
		require.NotContains(t, bob.expectRefusal(exitOutcomeUnknown, "lock", path), "Locked")
	}
}
