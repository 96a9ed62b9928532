package artist_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

func TestBranchThatSharesNewCommitsWithAReleaseInOnePushNeedsAChoice(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isReleasePushed bool
		cureIndex       int
		expectedScope   string
	}{
		"hotfix of a new release":    {false, 0, "release/2"},
		"hotfix of a pushed release": {true, 1, "release/2"},
		"source of a new release":    {false, 1, api.DefaultScope},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			admin := s.join("admin", "a")
			admin.runCausal("scope", "patterns", "add", "release/*")
			admin.RunGit("switch", "-c", "release/2")
			if test.isReleasePushed {
				admin.RunGit("push", "origin", "release/2")
			}
			admin.CommitFile("version.txt", "2.0\n")
			admin.RunGit("branch", "hotfix")
			releaseTip := admin.CommitFile("version.txt", "2.1\n")
			admin.RunGit("switch", "hotfix")
			hotfixTip := admin.CommitFile("fix.txt", "fix\n")

			refusal := admin.RunExpectingFailure("ambiguous", "git", "push", "origin", "hotfix", "release/2")
			admin.Run("sh", "-c", listCures(refusal)[test.cureIndex])
			admin.RunGit("push", "origin", "hotfix", "release/2")

			hotfix, _, err := s.NewClient("admin", "a").GetBranch(t.Context(), "hotfix")
			require.NoError(t, err)
			require.Equal(t, api.Branch{Name: "hotfix", Scope: test.expectedScope, Tip: hotfixTip}, hotfix)
			require.Equal(t, releaseTip, s.getTip("release/2"))
		})
	}
}

func TestRepeatedPushThatCreatedAScopeSucceedsAfterALaterPush(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	laterTip := bob.CommitFile(notes, "later\n")
	s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			body, _ := io.ReadAll(request.Body)
			first := request.Clone(request.Context())
			first.Body, request.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			replica.ServeHTTP(httptest.NewRecorder(), first)
			_, err := bob.TryRun("git", "push", "origin", "HEAD:refs/heads/release")
			assert.NoError(t, err)
		}
		replica.ServeHTTP(writer, request)
	})

	alice.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")

	require.Equal(t, laterTip, s.getTip("release"))
	release, _, err := s.NewClient("admin", "a").GetBranch(t.Context(), "release")
	require.NoError(t, err)
	require.Equal(t, "release", release.Scope)
}

func TestPushThatNamesAScopeIsRefusedIfAnotherUserCreatedTheBranchInAnother(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"same tip": "HEAD~", "later tip": "HEAD"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.join("alice", "a"), s.join("bob", "a")
			bob.CommitFile(notes, "later\n")
			s.routeThroughProxy(alice, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
				if strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
					_, err := bob.TryRun("git", "push", "origin", source+":refs/heads/release")
					assert.NoError(t, err)
				}
				replica.ServeHTTP(writer, request)
			})

			alice.RunExpectingFailure("has moved", "git", "push", "-o", "scope=release", "origin", "main:refs/heads/release")
		})
	}
}
