package artist_test

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/cmdmodel"
)

const (
	quotedPath       = "Maps/Bob's R&D 100%.umap"
	windowsGitAgent  = "GIT_USER_AGENT=git/2.47.1.windows.1"
	windowsLFSAgent  = "git-lfs/3.6.0 (GitHub; windows amd64; go 1.23.3)"
	posixQuotedStart = `'Maps/Bob'"'"'s`
)

// cmdAdvicePattern matches a command that is not labeled as one for other shells only.
var cmdAdvicePattern = regexp.MustCompile(`(?m)(?:in cmd.exe[^:]*|^(?:remote: )?(?: *next|[A-Z][^:\n]*)):  +(git .*?) *$`)

// runCureInCmd runs the first command that output prints, split as cmd.exe does.
func (a artist) runCureInCmd(output string) {
	a.t.Helper()
	match := cmdAdvicePattern.FindStringSubmatch(output)
	require.NotNil(a.t, match, output)
	commands, err := cmdmodel.SplitLine(match[1], nil)
	require.NoError(a.t, err, output)
	for _, command := range commands {
		a.Run(command[0], command[1:]...)
	}
}

func TestAdviceLocksTheNamedFileInCmd(t *testing.T) {
	t.Parallel()
	for name, getAdvice := range map[string]func(artist) string{
		"status": func(bob artist) string { return bob.withEnvironment("GIT_CAUSAL_SHELL=cmd").runCausal("status") },
		"submit": func(bob artist) string {
			return bob.withEnvironment("GIT_CAUSAL_SHELL=windows", windowsGitAgent).RunExpectingFailure("lock", "git", "causal", "submit")
		},
		"stock push": func(bob artist) string {
			return bob.withEnvironment(windowsGitAgent).RunExpectingFailure("lock", "git", "push")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.join("alice", "a")
			alice.CommitFile(quotedPath, "v0")
			alice.runCausal("submit")
			bob := s.join("bob", "a")
			bob.CommitFile(quotedPath, "v1")

			advice := getAdvice(bob)

			require.LessOrEqual(t, strings.Count(advice, "in cmd.exe"), 1, advice)
			bob.runCureInCmd(advice)
			s.expectLocks(quotedPath + ":bob")
		})
	}
}

func TestJSONHasPOSIXCommandsInEveryShell(t *testing.T) {
	bob := newStudio(t).join("bob", "a")
	bob.CommitFile(quotedPath, "v0")
	bob.runCausal("submit")
	bob.CommitFile(quotedPath, "v1")
	var status struct {
		Files []struct {
			NextCommand string `json:"next_command"`
		}
	}

	bob.withEnvironment("GIT_CAUSAL_SHELL=cmd").readJSON(&status, "status")

	require.Contains(t, status.Files[0].NextCommand, posixQuotedStart)
}

func TestRefusedLockOfGitLFSForWindowsHasAdviceForCmd(t *testing.T) {
	s := newStudio(t)
	alice := s.join("alice", "a")
	alice.CommitFile(quotedPath, "v0")
	alice.runCausal("submit")
	bob := s.join("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(quotedPath, "v1")
	body := `{"path": "` + quotedPath + `", "ref": {"name": "refs/heads/main"}, "base_revision": "` + bob.GetRevision("HEAD") + `"}`
	request, err := http.NewRequest(http.MethodPost, s.GetURL("a")+"/info/lfs/locks", strings.NewReader(body))
	require.NoError(t, err)
	request.SetBasicAuth("bob", s.cluster.Tokens["bob"])
	request.Header.Set("User-Agent", windowsLFSAgent)

	response, err := http.DefaultClient.Do(request)

	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var refusal api.Refusal
	require.NoError(t, json.Unmarshal(content, &refusal))
	bob.runCureInCmd(refusal.Message)
	bob.expectFile(quotedPath, "v1")
}
